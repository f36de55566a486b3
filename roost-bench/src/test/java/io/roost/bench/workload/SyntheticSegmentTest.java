package io.roost.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.roaringbitmap.BitSetUtil;
import org.roaringbitmap.RoaringBitmap;

class SyntheticSegmentTest {
  static LongStream getSeeds() {
    return LongStream.range(0, 150);
  }

  private static IdSpace createIdSpace(SplittableRandom random) {
    long idCount = random.nextLong(1 << 16, 1 << 20);
    long maxFirstId = (1L << 32) - idCount;
    long[] firstIds = {0, random.nextLong(maxFirstId), maxFirstId};
    return new IdSpace(firstIds[random.nextInt(firstIds.length)], idCount);
  }

  private static SyntheticSegment createSegment(
      SplittableRandom random, IdSpace idSpace, int index) {
    long cardinality = Math.max(1, (idSpace.idCount() * 4 / 5) >> random.nextInt(12));
    Shape[] shapes = Shape.values();
    Shape shape = shapes[random.nextInt(shapes.length)];
    return new SyntheticSegment(index, "s" + index, shape, cardinality, idSpace, random.nextLong());
  }

  private static RoaringBitmap collectIds(SyntheticSegment segment, long version) {
    var ids = new RoaringBitmap();
    segment.visitChunks(
        version,
        new ChunkVisitor() {
          private int previousKey = -1;

          @Override
          public void visitValues(int key, char[] values, int valueCount) {
            assertThat(Arrays.copyOf(values, valueCount)).isSorted();
            long[] words = new long[WORDS_PER_CHUNK];
            for (int index = 0; index < valueCount; index++) {
              words[values[index] >>> 6] ^= 1L << values[index];
            }
            visitWords(key, words);
          }

          @Override
          public void visitWords(int key, long[] words) {
            assertThat(key).isGreaterThan(previousKey);
            previousKey = key;
            RoaringBitmap chunk = BitSetUtil.bitmapOf(words);
            assertThat(chunk.isEmpty()).isFalse();
            ids.or(RoaringBitmap.addOffset(chunk, (long) key << 16));
          }
        });
    return ids;
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSeeds")
  void generatedContentAgreesWithTheOracle(long seed) {
    var random = new SplittableRandom(seed);
    IdSpace idSpace = createIdSpace(random);
    SyntheticSegment segment = createSegment(random, idSpace, 0);
    RoaringBitmap initial = collectIds(segment, 1);
    RoaringBitmap later = collectIds(segment, 7);

    assertThat(initial.getLongCardinality()).isEqualTo(segment.getCardinality());
    assertThat(later.getLongCardinality()).isEqualTo(segment.getCardinality(7));
    long[] changedIds =
        RoaringBitmap.xor(initial, later).stream().mapToLong(Integer::toUnsignedLong).toArray();
    assertThat(changedIds).isNotEmpty().isEqualTo(segment.getChangedIds(7));
    for (int sample = 0; sample < 300; sample++) {
      int rank = random.nextInt(initial.getCardinality());
      long member = segment.getMember(rank);
      assertThat((int) member).isEqualTo(initial.select(rank));
      long changedId = changedIds[sample % changedIds.length];
      for (long id :
          new long[] {member, member + 1, idSpace.getIdAt(random.nextDouble()), changedId}) {
        assertThat(segment.contains(1, id)).isEqualTo(initial.contains((int) id));
        assertThat(segment.contains(7, id)).isEqualTo(later.contains((int) id));
      }
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSeeds")
  void changeLeadsFromOneVersionToTheNext(long seed) {
    var random = new SplittableRandom(seed);
    SyntheticSegment segment = createSegment(random, createIdSpace(random), 0);
    long version = random.nextLong(2, 40);
    RoaringBitmap ids = collectIds(segment, version - 1);

    Change change = segment.getChange(version);

    assertThat(change.getIds()).isNotEmpty();
    assertThat(Arrays.stream(change.addedIds()).allMatch(id -> ids.checkedAdd((int) id))).isTrue();
    assertThat(Arrays.stream(change.removedIds()).allMatch(id -> ids.checkedRemove((int) id)))
        .isTrue();
    assertThat(RoaringBitmap.xorCardinality(ids, collectIds(segment, version))).isZero();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("getSeeds")
  void countOracleAgreesWithRoaringBitmap(long seed) {
    var random = new SplittableRandom(seed);
    IdSpace idSpace = createIdSpace(random);
    SyntheticSegment first = createSegment(random, idSpace, 0);
    SyntheticSegment second = createSegment(random, idSpace, 1);
    SyntheticSegment excluded = createSegment(random, idSpace, 2);
    long[] versions = random.longs(3, 1, 4).toArray();
    RoaringBitmap expected = collectIds(first, versions[0]);
    expected.and(collectIds(second, versions[1]));
    expected.andNot(collectIds(excluded, versions[2]));

    Query query = Query.createExclusion(first, second, excluded);

    assertThat(new CountOracle().computeCount(query, versions))
        .isEqualTo(expected.getLongCardinality());

    RoaringBitmap union =
        RoaringBitmap.or(collectIds(first, versions[0]), collectIds(second, versions[1]));
    union.andNot(collectIds(excluded, versions[2]));
    Query unionQuery = Query.createUnion(List.of(first, second), List.of(excluded));
    assertThat(new CountOracle().computeCount(unionQuery, versions))
        .isEqualTo(union.getLongCardinality());
    for (long id : random.longs(300, 0, first.getCardinality()).map(first::getMember).toArray()) {
      assertThat(unionQuery.contains(versions, id)).isEqualTo(union.contains((int) id));
    }
  }
}
