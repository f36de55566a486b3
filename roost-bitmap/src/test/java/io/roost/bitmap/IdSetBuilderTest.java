package io.roost.bitmap;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class IdSetBuilderTest {
  private final SplittableRandom random = TestSets.createRandom();
  private final IdSetBuilder builder = new IdSetBuilder();

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 64, 65, 1024, 1025, 4096, 4097, 65536, 200_000})
  void collectsUnsortedRepeatedIds(int count) throws IOException {
    int[] ids = random.ints(count + 2, -count - 1, 0).toArray();
    builder.addAll(ids, 1, count);
    builder.add(Integer.MIN_VALUE);
    RoaringBitmap expected = RoaringBitmap.bitmapOf(Integer.MIN_VALUE);
    expected.addN(ids, 1, count);
    TestSets.assertSameIds(builder.build(), expected);
  }

  @ParameterizedTest
  @ValueSource(ints = {65, 256, 1024, 4095, 4096, 4097})
  void sortsDistinctIdsThatFillTheirList(int count) throws IOException {
    for (int stride : new int[] {1, 15}) {
      int[] ids = new int[count];
      Arrays.setAll(ids, index -> (count - index) * stride);
      var listBuilder = new IdSetBuilder();
      listBuilder.addAll(ids, 0, count);
      TestSets.assertSameIds(listBuilder.build(), RoaringBitmap.bitmapOf(ids));
    }
  }

  @Test
  void collectsConcurrentBatches() throws Exception {
    var expected = new RoaringBitmap();
    var tasks = new ArrayList<Callable<Object>>();
    for (int i = 0; i < 400; i++) {
      int[] batch =
          random.ints(random.nextInt(10_000)).map(id -> id >> random.nextInt(6, 16)).toArray();
      expected.add(batch);
      tasks.add(Executors.callable(() -> builder.addAll(batch, 0, batch.length)));
    }
    try (var executor = Executors.newFixedThreadPool(8)) {
      for (Future<Object> result : executor.invokeAll(tasks)) {
        result.get();
      }
    }
    TestSets.assertSameIds(builder.build(), expected);
  }

  @RepeatedTest(20)
  void addsAndRemovesSets() throws IOException {
    RoaringBitmap base = TestSets.generateSet(random, TestSets.EDGE_KEYS);
    RoaringBitmap added = TestSets.generateSet(random, TestSets.EDGE_KEYS);
    RoaringBitmap removed = TestSets.generateSet(random, TestSets.EDGE_KEYS);
    builder.addAll(TestSets.encodeObject(base));
    builder.addAll(TestSets.encodeObject(added));
    builder.removeAll(TestSets.encodeObject(removed));
    TestSets.assertSameIds(
        builder.build(), RoaringBitmap.andNot(RoaringBitmap.or(base, added), removed));
  }

  @Test
  void rejectsChangesAfterBuild() throws IOException {
    IdSet ids = builder.build();
    assertThatIllegalStateException().isThrownBy(() -> builder.add(1));
    assertThatIllegalStateException().isThrownBy(() -> builder.addAll(new int[] {1}, 0, 1));
    TestSets.assertSameIds(ids, new RoaringBitmap());
  }
}
