package io.roost.bitmap;

import static io.roost.bitmap.LittleEndian.U16;
import static io.roost.bitmap.LittleEndian.U32;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.code_intelligence.jazzer.mutation.annotation.NotNull;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;
import org.roaringbitmap.RoaringBitmap;

/** Replays the seed inputs. With JAZZER_FUZZ=1, fuzzes the one selected method for a minute. */
class BitmapFuzzTest {
  @MethodSource("createPortableSeeds")
  @FuzzTest(maxDuration = "1m")
  void importsLikeRoaringOrRejects(byte @NotNull [] bytes) throws IOException {
    SegmentObject object;
    try {
      object = SegmentObject.encode(RoaringDecoder.open(() -> new ByteArrayInputStream(bytes)));
    } catch (CorruptDataException e) {
      assertThat(e.getMessage()).startsWith("invalid Roaring bitmap at byte");
      return;
    }
    var expected = new RoaringBitmap();
    expected.deserialize(ByteBuffer.wrap(bytes));
    // Adjacent runs are valid input, but RoaringBitmap compares run containers run by run.
    expected.removeRunCompression();
    TestSets.assertSameIds(object, expected);
  }

  /** Derives the descriptor from the input, so that mutations get past the checksum. */
  @MethodSource("createDirectorySeeds")
  @FuzzTest(maxDuration = "1m")
  void parsesConsistentDirectoryOrRejects(byte @NotNull [] bytes) {
    PageDirectory directory;
    try {
      directory = PageDirectory.parse(deriveDescriptor(bytes), MemorySegment.ofArray(bytes));
    } catch (CorruptDataException e) {
      return;
    }
    for (int i = 0; i < directory.getPageCount(); i++) {
      assertThat(directory.findPage(directory.getFirstKey(i))).isEqualTo(i);
      assertThat(directory.findPage(directory.getLastKey(i))).isEqualTo(i);
      assertThat(directory.getLength(i)).isBetween(16, Page.MAX_LENGTH);
    }
  }

  /** A cache probes pages that may be overwritten meanwhile, so any bytes must be survivable. */
  @MethodSource("createPageSeeds")
  @FuzzTest(maxDuration = "1m")
  void probeTerminatesOnArbitraryPage(byte @NotNull [] bytes) {
    var page = MemorySegment.ofArray(bytes);
    for (int id : new int[] {0, 5, 70_000, 200_000, Integer.MIN_VALUE, -1}) {
      try {
        if (Page.contains(page, 0, id)) {
          assertThat(Page.findChunk(page, 0, id >>> 16)).isLessThan(Page.getChunkCount(page, 0));
        }
      } catch (IndexOutOfBoundsException expected) {
        // An arbitrary offset may lie outside the segment.
      }
    }
  }

  static Stream<byte[]> createPortableSeeds() {
    return createSeedSets().map(TestSets::serializePortable);
  }

  static Stream<byte[]> createDirectorySeeds() {
    return Stream.concat(createSeedSets(), Stream.of(RoaringBitmap.bitmapOfRange(0, 1L << 29)))
        .map(TestSets::encodeObject)
        .map(object -> {
          ObjectDescriptor descriptor = object.getDescriptor();
          return object
              .getBytes()
              .asSlice(descriptor.directoryOffset(), descriptor.directoryLength())
              .toArray(JAVA_BYTE);
        });
  }

  static Stream<byte[]> createPageSeeds() {
    return createSeedSets()
        .map(set -> TestSets.encodeObject(set).getBytes().asSlice(8).toArray(JAVA_BYTE));
  }

  private static Stream<RoaringBitmap> createSeedSets() {
    return Stream.of(
        new RoaringBitmap(),
        RoaringBitmap.bitmapOf(0, 5, 9, 70_000, Integer.MIN_VALUE, -1),
        RoaringBitmap.bitmapOfRange(3, 100),
        RoaringBitmap.bitmapOfRange(3, 300_000));
  }

  private static ObjectDescriptor deriveDescriptor(byte[] bytes) {
    var memory = MemorySegment.ofArray(bytes);
    int firstKey = bytes.length >= 24 ? memory.get(U16, 8) : 0;
    int lastKey = 0;
    int endOffset = 8;
    long cardinality = 0;
    for (long entry = 8; entry + 16 <= bytes.length; entry += 16) {
      lastKey = memory.get(U16, entry + 2);
      endOffset = memory.get(U32, entry + 4);
      cardinality += memory.get(U32, entry + 12);
    }
    return new ObjectDescriptor(
        endOffset + bytes.length + 16,
        endOffset,
        bytes.length,
        Checksums.computeChecksum(memory),
        cardinality,
        firstKey,
        lastKey);
  }
}
