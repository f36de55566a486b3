package io.roost.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.SegmentVersion;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class BatchLoadTest {
  /** Smaller than the large object, so that many answers must come from the fetched bytes. */
  private final CacheFixture fixture = new CacheFixture(4 << 20, 1 << 20);

  @ParameterizedTest(name = "seed {0}")
  @ValueSource(longs = {1, 2, 3, 4})
  void agreesWithRoaringBitmapOnOwnedAndForeignPartitions(long seed) {
    var random = new SplittableRandom(seed);
    fixture.assignFleet((int) seed);
    fixture.refusesPrefetch = seed == 3;
    for (int round = 0; round < 25; round++) {
      RoaringBitmap members = CacheFixture.createMixedSet(random);
      if (round == 0) {
        members.add(IntStream.range(0, 4_000_000).map(i -> i * 1000 + i % 7).toArray());
      }
      int[] memberIds = members.toArray();
      SegmentVersion version = fixture.addObject("s" + round, 1, memberIds);
      for (int batch = 0; batch < 4; batch++) {
        int[] ids =
            LongStream.generate(() ->
                    random.nextInt(4) == 0
                        ? random.nextInt()
                        : memberIds[random.nextInt(memberIds.length)] + random.nextLong(2))
                .limit(1L << random.nextInt(round == 0 ? 6 : 0, 14))
                .map(id -> id & 0xFFFF_FFFFL)
                .sorted()
                .mapToInt(id -> (int) id)
                .toArray();
        boolean[] expected = new boolean[ids.length];
        IntStream.range(0, ids.length).forEach(i -> expected[i] = members.contains(ids[i]));
        assertThat(loadAll(version, ids).resultNow())
            .as("seed %d, round %d", seed, round)
            .isEqualTo(expected);
        fixture.runMaintenance();
      }
    }
  }

  @Test
  void readsAdjacentPagesTogether() {
    SegmentVersion version = addLargeObject();
    assertThat(loadAll(version, listMultiples(400_000)).resultNow()).containsOnly(true);
    assertThat(fixture.readBytes / fixture.readCount).isGreaterThan(128 << 10);
  }

  @Test
  void readsOnlyThePagesOfDistantIds() {
    SegmentVersion version = addLargeObject();
    assertThat(loadAll(version, listMultiples(200_000_000)).resultNow()).containsOnly(true);
    assertThat(fixture.readBytes - fixture.cache.getStatistics().prefetchedBytes())
        .isLessThan(version.object().length() / 2);
  }

  @Test
  void waitingBatchesShareReads() {
    int singleReadCount = countReadsOfBatches(1);
    assertThat(countReadsOfBatches(16)).isLessThan(3 * singleReadCount);
  }

  @Test
  void smallBatchPassesLargeOnes() {
    SegmentVersion template = addLargeObject();
    fixture.refusesPrefetch = true;
    List<SegmentVersion> versions =
        IntStream.range(0, 40).mapToObj(i -> fixture.copyObject("s" + i, 1, template)).toList();
    versions.forEach(version -> fixture.checkId(version, 0));
    Queue<Runnable> reads = new ArrayDeque<>();
    fixture.readExecutor = reads::add;
    List<CompletableFuture<boolean[]>> large =
        versions.stream().map(version -> loadAll(version, listMultiples(400_000))).toList();
    var small = loadAll(versions.getLast(), new int[] {2_000_000_000});
    while (!small.isDone()) {
      reads.remove().run();
      fixture.runTasks();
    }

    assertThat(large).filteredOn(CompletableFuture::isDone).hasSizeLessThan(5);
  }

  /** Each batch needs a twelfth of the pages of 64 objects, which are too many to read at once. */
  private static int countReadsOfBatches(int batchCount) {
    var fixture = new CacheFixture(4 << 20, 4 << 20);
    fixture.refusesPrefetch = true;
    SegmentVersion template = fixture.addObject("large", 1, listMultiples(1000));
    List<SegmentVersion> versions =
        IntStream.range(0, 64).mapToObj(i -> fixture.copyObject("s" + i, 1, template)).toList();
    int idCount = fixture.parseDirectory(template).getPageCount() / 12;
    var random = new SplittableRandom(1);
    List<CompletableFuture<boolean[]>> results = new ArrayList<>();
    for (int batch = 0; batch < batchCount; batch++) {
      for (SegmentVersion version : versions) {
        int[] ids = random.ints(idCount, 0, 4_000_000).sorted().map(i -> i * 1000).toArray();
        results.add(fixture.cache.loadAll(version, ids));
      }
    }
    fixture.runTasks();
    results.forEach(result -> assertThat(result.resultNow()).containsOnly(true));
    return fixture.readCount;
  }

  @Test
  void failsOnACorruptPageOrAStoreFailure() {
    SegmentVersion version = addLargeObject();
    fixture.readError = ErrorCode.STORE_UNAVAILABLE;
    assertThat(getErrorCode(loadAll(version, listMultiples(400_000))))
        .isEqualTo(ErrorCode.STORE_UNAVAILABLE);

    fixture.readError = null;
    fixture.objects.get(version.getObjectKey())[version.object().length() / 2] ^= 1;
    assertThat(getErrorCode(loadAll(version, listMultiples(400_000))))
        .isEqualTo(ErrorCode.CORRUPT_DATA);
  }

  @ParameterizedTest(name = "directory cached: {0}")
  @ValueSource(booleans = {false, true})
  void sharedReadDoesNotRetainCancelledRequests(boolean isDirectoryCached) {
    SegmentVersion version = addLargeObject();
    fixture.refusesPrefetch = true;
    if (isDirectoryCached) {
      assertThat(fixture.checkId(version, 2_000_000_000)).isTrue();
    }
    List<Runnable> delayedReads = new ArrayList<>();
    fixture.readExecutor = delayedReads::add;
    var check = fixture.cache.load(version, 1000);
    List<WeakReference<?>> cancelled = startAndCancelRequests(version);
    var batch = loadAll(version, new int[] {1000, 1001});
    fixture.runMaintenance();
    System.gc();

    assertThat(cancelled).allMatch(reference -> reference.refersTo(null));
    fixture.readExecutor = Runnable::run;
    delayedReads.forEach(Runnable::run);
    fixture.runTasks();
    assertThat(check.resultNow()).isTrue();
    assertThat(batch.resultNow()).containsExactly(true, false);
  }

  @Test
  void cancelledRequestsStillCacheASmallObject() {
    SegmentVersion version = fixture.addObject("small", 1, new int[] {1000});
    List<Runnable> delayedReads = new ArrayList<>();
    fixture.readExecutor = delayedReads::add;
    var _ = startAndCancelRequests(version);
    fixture.runMaintenance();
    delayedReads.forEach(Runnable::run);
    fixture.runTasks();

    assertThat(fixture.cache.probe(version, 1000)).isEqualTo(SegmentCache.PRESENT);
  }

  /** Returns references to the ids of a batch and to the future of a check. */
  private List<WeakReference<?>> startAndCancelRequests(SegmentVersion version) {
    int[] ids = {1000, 2000};
    var batch = fixture.cache.loadAll(version, ids);
    var check = fixture.cache.load(version, 1000);
    fixture.runTasks();
    batch.cancel(false);
    check.cancel(false);
    return List.of(new WeakReference<>(ids), new WeakReference<>(check));
  }

  private SegmentVersion addLargeObject() {
    return fixture.addObject("large", 1, listMultiples(1000));
  }

  private static int[] listMultiples(long stride) {
    return LongStream.range(0, 4_000_000_000L / stride).mapToInt(i -> (int) (i * stride)).toArray();
  }

  private static ErrorCode getErrorCode(CompletableFuture<?> result) {
    return RoostException.from(result.exceptionNow()).getCode();
  }

  private CompletableFuture<boolean[]> loadAll(SegmentVersion version, int[] ids) {
    CompletableFuture<boolean[]> result = fixture.cache.loadAll(version, ids);
    fixture.runTasks();
    return result;
  }
}
