package io.roost.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.placement.SegmentRule;
import io.roost.storage.SegmentVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.roaringbitmap.RoaringBitmap;

/** Every cache operation, in random order, while reads complete out of order or fail. */
class CacheInterleavingTest {
  private static final List<RoaringBitmap> SETS =
      IntStream.range(0, 12).mapToObj(CacheInterleavingTest::createSet).toList();
  private static final List<ErrorCode> READ_ERRORS =
      List.of(ErrorCode.CORRUPT_DATA, ErrorCode.OVERLOADED, ErrorCode.VERSION_EXPIRED);

  private final List<Runnable> pendingReads = new ArrayList<>();
  private final List<CompletableFuture<?>> requests = new ArrayList<>();
  private SplittableRandom random;
  private CacheFixture fixture;

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("cache.seedCount", 8));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void everyRequestEndsWithTheRightAnswerOrAnInjectedFailure(int seed) {
    random = new SplittableRandom(seed);
    fixture = new CacheFixture(256L << random.nextInt(10, 16), 1L << random.nextInt(12, 21));
    fixture.readExecutor = pendingReads::add;
    List<SegmentVersion> versions =
        IntStream.range(0, SETS.size())
            .mapToObj(i -> fixture.addObject("s" + i % 3, i + 1, SETS.get(i).toArray()))
            .toList();
    for (int step = 0; step < 10_000; step++) {
      int index = random.nextInt(1 + random.nextInt(versions.size()));
      applyOperation(versions.get(index), SETS.get(index));
    }
    fixture.runTasks();
    for (int step = 0; step < 1000 || !pendingReads.isEmpty(); step++) {
      completeRead();
      fixture.runMaintenance();
    }

    for (CompletableFuture<?> request : requests) {
      assertThat(request.isDone()).isTrue();
      if (request.isCompletedExceptionally()) {
        assertThat(request.exceptionNow()).hasMessage("injected failure");
      }
    }
    for (int i = 0; i < 3; i++) {
      fixture.cache.onDelete("s" + i);
    }
    fixture.runTasks();
    assertThat(fixture.cache.getStatistics().cachedBytes()).isZero();
    assertThat(fixture.cache.getStatistics().metadataBytes()).isZero();
  }

  private void applyOperation(SegmentVersion version, RoaringBitmap expected) {
    SegmentCache cache = fixture.cache;
    int id =
        random.nextInt(4) == 0
            ? random.nextInt()
            : expected.select(random.nextInt(expected.getCardinality()));
    switch (random.nextInt(16)) {
      case 0, 1, 2 -> fixture.runTasks();
      case 3, 4, 5, 6, 7 -> completeRead();
      case 8 -> cache.runMaintenance();
      case 9 -> applyRareOperation(version, expected);
      default -> {
        byte value = cache.probe(version, id);
        CompletableFuture<Boolean> answer =
            value == SegmentCache.NOT_CACHED
                ? cache.load(version, id)
                : CompletableFuture.completedFuture(value == SegmentCache.PRESENT);
        requests.add(
            answer.thenAccept(isMember ->
                assertThat(isMember)
                    .as("id %d in %s", id, version)
                    .isEqualTo(expected.contains(id))));
      }
    }
  }

  private void applyRareOperation(SegmentVersion version, RoaringBitmap expected) {
    SegmentCache cache = fixture.cache;
    switch (random.nextInt(13)) {
      case 0 -> cache.onDelete(version.segment());
      case 1, 2 -> cache.onNewVersion(version);
      case 3, 4 -> requests.add(cache.getDirectory(version));
      case 5, 6 -> {
        var rule = new SegmentRule(random.nextBoolean(), random.nextInt(1, 3));
        var _ =
            fixture.assignFleet(
                random.nextInt(1, 9), Map.of(version.segment(), rule), random.nextInt(3) / 10f);
      }
      case 7 -> requests.add(cache.drainLoad().thenCompose(_ -> cache.measureProgress(null)));
      case 8 -> {
        int[] ids = random.longs(20, 0, 1L << 32).sorted().mapToInt(id -> (int) id).toArray();
        requests.add(
            cache
                .loadAll(version, ids)
                .thenAccept(members ->
                    assertThat(IntStream.range(0, ids.length))
                        .allMatch(i -> members[i] == expected.contains(ids[i]))));
      }
      case 9 -> {
        CompletableFuture<Boolean> answer = cache.load(version, expected.first());
        fixture.runTasks();
        answer.cancel(false);
      }
      case 10 -> cache.setMemoryLimit(1L << random.nextInt(16, 26));
      default -> requests.add(fixture.applyRate(version, random.nextFloat(100)));
    }
  }

  private void completeRead() {
    if (!pendingReads.isEmpty()) {
      fixture.readError =
          random.nextInt(8) == 0 ? READ_ERRORS.get(random.nextInt(READ_ERRORS.size())) : null;
      pendingReads.remove(random.nextInt(pendingReads.size())).run();
    }
  }

  /** Every other set is large enough to have several partitions. */
  private static RoaringBitmap createSet(int index) {
    var random = new SplittableRandom(index);
    RoaringBitmap ids = CacheFixture.createMixedSet(random);
    for (int chunk = 0; chunk < index % 2 * 600; chunk++) {
      int firstId = random.nextInt() << 16;
      int stride = random.nextInt(12, 20);
      for (int value = 0; value <= 0xFFFF; value += stride) {
        ids.add(firstId + value);
      }
    }
    return ids;
  }
}
