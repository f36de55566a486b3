package io.roost.storage.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.roost.bitmap.ObjectDescriptor;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.SegmentVersion;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

/** Inputs get a valid header and checksum, so that they reach the field parsers. */
class MetadataFuzzTest {
  /** Returns the fields of one valid record of each kind. */
  static Stream<byte[]> createSeeds() {
    SegmentVersion data =
        new SegmentVersion("a", 1, 0, 7, new ObjectDescriptor(99, 40, 24, 5, 1, 0, 0));
    VersionRecord record =
        new VersionRecord("a", 1, data, "load", Instant.EPOCH, "file", Map.of("name", "value"));
    CatalogEntry entry = new CatalogEntry("a", 1, data, 3);
    ChangeLog log = new ChangeLog(0, 0, List.of(new ChangeLog.Change(entry, 1)));
    byte[] snapshot = encodeSnapshot(List.of(entry, new CatalogEntry("b", 2, null, 4)));
    return Stream.of(
            record.encode(),
            Pointer.createInitial("a").withVersion(record).encode(),
            new HeadGuard(1, 2, 3, 4, 5, 6).encode(),
            new CatalogHead(0, 1, 0, new SnapshotReference(0, 0, 0, 0, 2), log).encode(),
            Arrays.copyOfRange(snapshot, Integer.BYTES, snapshot.length))
        .map(bytes -> Arrays.copyOfRange(bytes, Integer.BYTES + 1, bytes.length - Integer.BYTES));
  }

  @MethodSource("createSeeds")
  @FuzzTest(maxDuration = "60s")
  void decodersReturnARoundTrippingValueOrCorruptData(byte[] fields) {
    for (int version = 1; version <= Format.POINTER.getMaxVersion(); version++) {
      checkRoundTrip(
          sealRecord(Format.POINTER, version, fields),
          bytes -> Pointer.decode("a", bytes),
          Pointer::encode);
    }
    checkRoundTrip(sealRecord(Format.GUARD, 1, fields), HeadGuard::decode, HeadGuard::encode);
    checkRoundTrip(sealRecord(Format.HEAD, 1, fields), CatalogHead::decode, CatalogHead::encode);
    checkRoundTrip(
        sealRecord(Format.HISTORY, 1, fields),
        bytes -> VersionRecord.decode(VersionRecord.getKey("a", 1), bytes),
        VersionRecord::encode);
    String hint =
        Base64.getUrlEncoder().withoutPadding().encodeToString(sealRecord(Format.HINT, 1, fields));
    AnnouncementHint.decodeKey(AnnouncementHint.getKeyPrefix(1) + hint)
        .ifPresent(entry ->
            assertThat(AnnouncementHint.decodeKey(AnnouncementHint.encodeKey(entry, 1)))
                .contains(entry));
    byte[] block = sealRecord(Format.SNAPSHOT_BLOCK, 1, fields);
    byte[] snapshot =
        ByteBuffer.allocate(Integer.BYTES + block.length)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(block.length)
            .put(block)
            .array();
    checkRoundTrip(snapshot, MetadataFuzzTest::decodeSnapshot, MetadataFuzzTest::encodeSnapshot);
  }

  @Test
  void newerFormatVersionIsNotReportedAsCorruption() {
    assertThatThrownBy(() -> CatalogHead.decode(sealRecord(Format.HEAD, 2, new byte[0])))
        .hasMessageContaining("format version 2")
        .isInstanceOfSatisfying(
            RoostException.class,
            error -> assertThat(error.getCode()).isEqualTo(ErrorCode.INTERNAL));
  }

  private static <T> void checkRoundTrip(
      byte[] bytes, Function<byte[], T> decoder, Function<T, byte[]> encoder) {
    T value;
    try {
      value = decoder.apply(bytes);
    } catch (RoostException error) {
      assertThat(error.getCode()).isEqualTo(ErrorCode.CORRUPT_DATA);
      return;
    }
    assertThat(decoder.apply(encoder.apply(value))).isEqualTo(value);
  }

  private static List<CatalogEntry> decodeSnapshot(byte[] bytes) {
    List<CatalogEntry> entries = new ArrayList<>();
    try {
      new SnapshotDecoder(new SnapshotReference(0, 0, 0, 0, 2), entries::add)
          .decode(new ByteArrayInputStream(bytes));
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return entries;
  }

  private static byte[] encodeSnapshot(List<CatalogEntry> entries) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    SnapshotEncoder encoder = new SnapshotEncoder(0, output::writeBytes);
    entries.forEach(encoder::addEntry);
    encoder.finish();
    return output.toByteArray();
  }

  private static byte[] sealRecord(Format format, int formatVersion, byte[] fields) {
    ByteBuffer buffer =
        ByteBuffer.allocate(fields.length + 9)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(format.getMagic())
            .put((byte) formatVersion)
            .put(fields);
    return buffer.putInt(RecordEncoder.computeChecksum(buffer.array(), buffer.position())).array();
  }
}
