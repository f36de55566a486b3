package io.roost.bitmap;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.roost.bitmap.TestSets.Shape;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;

class ObjectFormatTest {
  private final SplittableRandom random = TestSets.createRandom();

  @Test
  void writesTheExampleOfTheFormatDocument() {
    var object = SegmentObject.encode(IdSet.of(1, 5, 65546, 65547, 65548, 65549));
    assertThat(HexFormat.of().formatHex(object.getBytes().toArray(JAVA_BYTE)))
        .isEqualToIgnoringWhitespace(
            """
            52534547 01000000
            0200 0100 20000000
            0000 0100 1400
            0100 0300 1900
            0100 0500
            0100 0a00 0300
            0000
            52444952 01000000
            0000 0100 28000000 2bcb33ec 06000000
            28000000 18000000 3ef9313b 52534547
            """);
  }

  @RepeatedTest(10)
  void decodesTheEncodedIds() throws IOException {
    RoaringBitmap set = TestSets.generateMixedSet(random);
    TestSets.assertSameIds(TestSets.encodeObject(set), set);
  }

  @RepeatedTest(10)
  void writesEqualBytesFromWordsAndValues() {
    RoaringBitmap set = TestSets.generateMixedSet(random);
    var fromValues = SegmentObject.encode(TestSets.convertToIdSet(set, false));
    assertThat(fromValues.getBytes().mismatch(TestSets.encodeObject(set).getBytes())).isEqualTo(-1);
  }

  @RepeatedTest(5)
  void containsAgreesWithRoaring() {
    RoaringBitmap set = TestSets.generateMixedSet(random);
    SegmentObject object = TestSets.encodeObject(set);
    IntStream probes =
        IntStream.concat(
            set.stream().flatMap(id -> IntStream.of(id - 1, id, id + 1, id + 65536)),
            random.ints(100_000));
    assertThat(probes.filter(id -> object.contains(id) != set.contains(id)).limit(10)).isEmpty();
  }

  @RepeatedTest(10)
  void rebuildsIdenticalPagesFromTheirIds() {
    SegmentObject object = TestSets.encodeObject(TestSets.generateMixedSet(random));
    PageDirectory directory = object.getDirectory();
    var rebuilt = MemorySegment.ofArray(new byte[Page.MAX_LENGTH]);
    for (int i = 0; i < directory.getPageCount(); i++) {
      MemorySegment page =
          object.getBytes().asSlice(directory.getOffset(i), directory.getLength(i));
      int[] ids = new int[directory.getCardinality(i)];
      assertThat(Page.decodeIds(page, 0, ids)).isEqualTo(ids.length);
      int length = Page.encode(ids, ids.length, rebuilt);
      assertThat(rebuilt.asSlice(0, length).mismatch(page)).isEqualTo(-1);
      assertThat(Page.getLength(page, 0)).isEqualTo(length);
    }
  }

  @RepeatedTest(20)
  void cutsPagesLikeRecursiveHalving() {
    RoaringBitmap set = TestSets.generateMixedSet(random);
    var lengthByKey = new TreeMap<Integer, Integer>();
    for (var pointer = set.getContainerPointer();
        pointer.getContainer() != null;
        pointer.advance()) {
      long[] words = new long[Chunks.WORD_COUNT];
      pointer.getContainer().copyBitmapTo(words, 0);
      int length =
          Math.min(Math.min(2 * pointer.getCardinality(), 8192), 2 + 4 * Chunks.countRuns(words));
      lengthByKey.put((int) pointer.key(), 6 + length);
    }
    var expected = new ArrayList<List<Integer>>();
    splitRange(lengthByKey, 0, 65536, expected);

    PageDirectory directory = TestSets.encodeObject(set).getDirectory();
    assertThat(
            IntStream.range(0, directory.getPageCount())
                .mapToObj(i -> List.of(directory.getFirstKey(i), directory.getLastKey(i))))
        .containsExactlyElementsOf(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "SINGLE_VALUE,ARRAY",
    "LARGEST_ARRAY,ARRAY",
    "SMALLEST_BITMAP,BITMAP",
    "SHORT_RUNS,RUN",
    "FULL,RUN"
  })
  void choosesTheShortestContainer(Shape shape, ContainerType expected) {
    SegmentObject object = TestSets.encodeObject(TestSets.generateChunk(random, shape, 7));
    assertThat(Page.getType(object.getBytes(), object.getDirectory().getOffset(0), 0))
        .isEqualTo(expected);
  }

  @Test
  void storesEdgeIds() throws IOException {
    int[] ids = {-1, 0, 65535, 65536, Integer.MIN_VALUE, 0};
    var object = SegmentObject.encode(IdSet.of(ids));
    TestSets.assertSameIds(object, RoaringBitmap.bitmapOf(ids));
    assertThat(IntStream.of(ids)).allMatch(object::contains);
    assertThat(IntStream.of(-2, 1, 65537, Integer.MAX_VALUE)).noneMatch(object::contains);
  }

  @Test
  void storesTheEmptySet() throws IOException {
    var object = SegmentObject.encode(IdSet.of());
    TestSets.assertSameIds(object, new RoaringBitmap());
    assertThat(object.getDescriptor().length()).isEqualTo(32);
    assertThat(object.contains(0)).isFalse();
  }

  @Test
  void storesTheFullSet() throws IOException {
    RoaringBitmap set = RoaringBitmap.bitmapOfRange(0, 1L << 32);
    SegmentObject object = TestSets.encodeObject(set);
    TestSets.assertSameIds(object, set);
    assertThat(IntStream.of(0, 65535, 65536, Integer.MIN_VALUE, -1)).allMatch(object::contains);
  }

  @Test
  void storesOneIdInEveryChunkInEightBytesEach() {
    int[] ids = IntStream.range(0, 65536).map(key -> (key << 16) | key).toArray();
    var object = SegmentObject.encode(IdSet.of(ids));
    assertThat(object.getDescriptor().length()).isEqualTo(8 * 65536 + 16 * 24 + 32);
    assertThat(IntStream.of(ids)).allMatch(object::contains);
  }

  @Test
  void rejectsInvalidChunks() throws IOException {
    var encoder = new ObjectEncoder(OutputStream.nullOutputStream());
    encoder.writeValues(5, new char[] {1}, 1);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> encoder.writeValues(5, new char[] {2}, 1))
        .withMessageContaining("key is 5");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> encoder.writeWords(65536, new long[1024]))
        .withMessageContaining("key is 65536");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> encoder.writeValues(6, new char[] {2, 2}, 2))
        .withMessageContaining("2 follows 2");
    assertThat(encoder.finish().cardinality()).isEqualTo(1);
    assertThatIllegalStateException().isThrownBy(encoder::finish);
  }

  private static void splitRange(
      SortedMap<Integer, Integer> lengthByKey, int start, int width, List<List<Integer>> pages) {
    SortedMap<Integer, Integer> range = lengthByKey.subMap(start, start + width);
    if (8 + range.values().stream().mapToInt(Integer::intValue).sum() > Page.MAX_LENGTH) {
      splitRange(range, start, width / 2, pages);
      splitRange(range, start + width / 2, width / 2, pages);
    } else if (!range.isEmpty()) {
      pages.add(List.of(range.firstKey(), range.lastKey()));
    }
  }
}
