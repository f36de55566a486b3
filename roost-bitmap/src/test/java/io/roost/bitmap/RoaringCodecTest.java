package io.roost.bitmap;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.Container;
import org.roaringbitmap.RoaringBitmap;
import org.roaringbitmap.RunContainer;

class RoaringCodecTest {
  private final SplittableRandom random = TestSets.createRandom();

  @RepeatedTest(10)
  void importsWhatRoaringWrites() throws IOException {
    for (RoaringBitmap set : generateSets()) {
      set.removeRunCompression();
      assertImport(set);
      set.runOptimize();
      assertImport(set);
    }
  }

  @Test
  void importsTheFullSet() throws IOException {
    assertImport(RoaringBitmap.bitmapOfRange(0, 1L << 32));
  }

  @RepeatedTest(10)
  void exportsTheBytesThatRoaringWritesWithRunsOnlyForFullChunks() throws IOException {
    var sets = new ArrayList<>(generateSets());
    for (long chunkCount = 1; chunkCount <= 10; chunkCount++) {
      sets.add(RoaringBitmap.bitmapOfRange(chunkCount % 2, chunkCount << 16));
    }
    for (RoaringBitmap set : sets) {
      var output = new ByteArrayOutputStream();
      RoaringEncoder.encode(TestSets.convertToIdSet(set, random.nextBoolean()), output);
      set.removeRunCompression();
      var expected = new RoaringBitmap();
      for (var chunk = set.getContainerPointer(); chunk.getContainer() != null; chunk.advance()) {
        Container container = chunk.getContainer();
        expected.append(chunk.key(), container.isFull() ? RunContainer.full() : container);
      }
      assertThat(output.toByteArray()).isEqualTo(TestSets.serializePortable(expected));
    }
  }

  @Test
  void refusesToExportChunksThatDifferFromTheHeader() throws IOException {
    int[] cardinalityByKey = new int[Chunks.KEY_COUNT];
    cardinalityByKey[3] = 2;
    var encoder = new RoaringEncoder(OutputStream.nullOutputStream(), cardinalityByKey);
    assertThatIllegalStateException()
        .isThrownBy(() -> encoder.writeValues(3, new char[] {1}, 1))
        .withMessageContaining("chunk 3 has 1 ids");
    assertThatIllegalStateException()
        .isThrownBy(encoder::finish)
        .withMessageContaining("chunk 3 has 0 ids");
  }

  @Test
  void rejectsEveryTruncation() {
    RoaringBitmap set = RoaringBitmap.bitmapOfRange(10, 300_000);
    set.add(-1);
    byte[] bytes = TestSets.serializePortable(set);
    for (int length = 0; length < bytes.length; length++) {
      assertRejection(Arrays.copyOf(bytes, length), "truncated");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "01000000 00000000, cookie is 0x00000001",
    "3a300000 01000100, container count is 65537",
    "3a300000 00000000 00, continues after the last container",
    "3a300000 02000000 01000000 01000000 18000000 1a000000 0000 0000, key 1 follows key 1",
    "3a300000 01000000 00000000 11000000 0000, offset 17",
    "3a300000 01000000 00000100 10000000 0500 0500, value 5 follows value 5",
    "3b300000 01 00000100 0100 ffff0100, run 65535..65536",
    "3b300000 01 00000300 0200 00000100 01000100, run 1..2",
    "3b300000 01 00000500 0100 00000100, holds 2 values"
  })
  void rejectsMalformedInput(String hex, String reason) {
    assertRejection(HexFormat.of().parseHex(hex.replace(" ", "")), reason);
  }

  @Test
  void rejectsBitmapWithWrongCardinality() {
    byte[] bytes =
        TestSets.serializePortable(
            TestSets.generateChunk(random, TestSets.Shape.SMALLEST_BITMAP, 0));
    bytes[100] ^= 1;
    assertRejection(bytes, "header gives 4097");
  }

  @Test
  void rejectsSourceThatChangesCardinality() throws IOException {
    RoaringBitmap set = RoaringBitmap.bitmapOf(1);
    IdSet ids = openSerialized(set);
    set.add(2);
    assertThatExceptionOfType(CorruptDataException.class)
        .isThrownBy(() -> SegmentObject.encode(ids))
        .withMessageContaining("changed from 1 to 2 ids");
  }

  private List<RoaringBitmap> generateSets() {
    return List.of(
        new RoaringBitmap(),
        TestSets.generateSet(random, 0, 1, 2),
        TestSets.generateSet(random, 0, 1, 2, 65535),
        TestSets.generateMixedSet(random));
  }

  private static IdSet openSerialized(RoaringBitmap set) throws IOException {
    return RoaringDecoder.open(() -> new ByteArrayInputStream(TestSets.serializePortable(set)));
  }

  private static void assertImport(RoaringBitmap set) throws IOException {
    TestSets.assertSameIds(openSerialized(set), set);
  }

  private static void assertRejection(byte[] bytes, String reason) {
    assertThatExceptionOfType(CorruptDataException.class)
        .isThrownBy(() ->
            RoaringDecoder.decode(
                new ByteArrayInputStream(bytes), TestSets.createSink(new RoaringBitmap())))
        .withMessageContaining(reason);
  }
}
