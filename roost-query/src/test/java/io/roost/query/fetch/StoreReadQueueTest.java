package io.roost.query.fetch;

import static io.roost.cache.load.RangeFetcher.Priority.CHECK;
import static io.roost.cache.load.RangeFetcher.Priority.PREFETCH;
import static io.roost.cache.load.RangeFetcher.Priority.SCAN;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.query.fetch.ThrottledFleet.Reader;
import io.roost.query.fetch.ThrottledFleet.Workload;
import java.util.ArrayList;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StoreReadQueueTest {
  private static final int SEED_COUNT = Integer.getInteger("roost.queue.seeds", 3);

  /** A reader refuses cached checks once its last poll is this old. */
  private static final long MAX_POLL_AGE_NANOS = 1_900_000_000;

  /** Polls take 5 of each reader's 28 reads/s. */
  @ParameterizedTest
  @CsvSource({
    "1, 100, 1",
    "1, 5000, 1",
    "1, 5000, 10",
    "1, 1000, 256",
    "3, 100, 3",
    "24, 300, 3",
    "24, 300, 30",
    "24, 300, 256",
    "200, 60, 256"
  })
  void readersShareALimitWithoutStarvingPolls(int readerCount, int missRate, int prefixCount) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var fleet = new ThrottledFleet(seed);
      List<Workload> misses = new ArrayList<>();
      for (int i = 0; i < readerCount; i++) {
        misses.add(
            fleet.addReader().addWorkload(missRate, fleet.createKeys(prefixCount), CHECK, 1));
      }
      fleet.runSeconds(2);
      fleet.rateLimit = 28 * readerCount;
      fleet.runSeconds(5);
      misses.forEach(workload -> workload.completedCount = 0);
      fleet.requestCount = 0;
      fleet.throttledCount = 0;
      fleet.runSeconds(30);

      IntSummaryStatistics counts =
          misses.stream().mapToInt(workload -> workload.completedCount).summaryStatistics();
      for (Reader reader : fleet.readers) {
        assertThat(reader.maxPollAgeNanos).as("seed %d", seed).isLessThan(MAX_POLL_AGE_NANOS);
      }
      assertThat(counts.getAverage()).as("seed %d", seed).isGreaterThan(0.95 * 23 * 30);
      assertThat(counts.getMin()).as("seed %d", seed).isGreaterThan(3 * 30);
      assertThat(fleet.throttledCount).as("seed %d", seed).isLessThan(fleet.requestCount / 7);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"members/planner", "pointers/vip"})
  void oneThrottledKeyFailsNoDataRead(String leaseKey) {
    var fleet = new ThrottledFleet(0);
    Reader reader = fleet.addReader();
    reader.addLeaseReads(leaseKey);
    Workload misses = reader.addWorkload(5, fleet.createKeys(256), CHECK, 1);
    fleet.runSeconds(60);
    assertThat(misses.completedCount).isGreaterThan(misses.offeredCount * 98 / 100);

    fleet.rateLimitsByKey.put(leaseKey, 0.001);
    misses.offeredCount = 0;
    misses.completedCount = 0;
    fleet.runSeconds(60);

    assertThat(fleet.throttledCount).isBetween(149L, 151L);
    assertThat(misses.completedCount).isGreaterThan(misses.offeredCount * 98 / 100);
  }

  @Test
  void prefetchOfOtherReadersFailsNoMissThatFitsInTheLimit() {
    for (int seed = 0; seed < 4; seed++) {
      var fleet = new ThrottledFleet(seed);
      fleet.rateLimit = 2400;
      List<Workload> misses = new ArrayList<>();
      List<Workload> prefetches = new ArrayList<>();
      for (int i = 0; i < 24; i++) {
        Reader reader = fleet.addReader();
        misses.add(reader.addWorkload(50, fleet.createKeys(256), CHECK, 1));
        prefetches.add(reader.addWorkload(300, fleet.createKeys(256), PREFETCH, 0.3));
        fleet.runSeconds(i % 8 == 7 ? 1 : 0);
      }
      fleet.runSeconds(4);
      int initialCount = countUnfinishedReads(misses);
      fleet.runSeconds(10);

      // About 70 reads are in flight at each count.
      assertThat(countUnfinishedReads(misses) - initialCount).as("seed %d", seed).isLessThan(50);
      assertThat(prefetches.stream().mapToInt(workload -> workload.completedCount).sum())
          .isGreaterThan(20_000);
    }
  }

  @Test
  void randomThrottlingRefusesNoRead() {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var fleet = new ThrottledFleet(seed);
      fleet.throttleProbability = 0.05;
      Workload misses = fleet.addReader().addWorkload(1500, fleet.createKeys(30), CHECK, 1);
      fleet.runSeconds(60);

      // About 80 reads are in flight.
      assertThat(misses.offeredCount - misses.completedCount).as("seed %d", seed).isLessThan(200);
    }
  }

  @Test
  void throttledPrefixSlowsOnlyItself() {
    var fleet = new ThrottledFleet(1);
    fleet.rateLimitsByKey.put("data/hot/1", 50.0);
    Reader reader = fleet.addReader();
    Workload throttled = reader.addWorkload(2000, () -> "data/hot/1", CHECK, 100);
    Workload others = reader.addWorkload(500, fleet.createKeys(30), CHECK, 1);
    fleet.runSeconds(30);

    assertThat(others.offeredCount - others.completedCount).isLessThan(50);
    assertThat(throttled.completedCount).isGreaterThan(40 * 30);
    assertThat(fleet.throttledCount).isLessThan(throttled.completedCount / 2);
  }

  @Test
  void ordersReadsByExpectedHitsAndKeepsAShareForScans() {
    var fleet = new ThrottledFleet(1);
    fleet.rateLimit = 105;
    Reader reader = fleet.addReader();
    Workload hotPrefetches = reader.addWorkload(30, fleet.createKeys(256), PREFETCH, 50);
    Workload misses = reader.addWorkload(500, fleet.createKeys(256), CHECK, 1);
    Workload coldPrefetches = reader.addWorkload(30, fleet.createKeys(256), PREFETCH, 0.25);
    Workload scans = reader.addWorkload(100, fleet.createKeys(256), SCAN, 0);
    fleet.runSeconds(30);

    assertThat(hotPrefetches.offeredCount - hotPrefetches.completedCount).isLessThan(10);
    assertThat(scans.completedCount).isBetween(8 * 30, 13 * 30);
    assertThat(misses.completedCount).isGreaterThan(50 * 30);
    assertThat(coldPrefetches.completedCount).isLessThan(30);
  }

  @Test
  void batchesKeepAShareBesideAnOverloadOfMisses() {
    var fleet = new ThrottledFleet(1);
    fleet.rateLimit = 105;
    Reader reader = fleet.addReader();
    var _ = reader.addWorkload(1000, fleet.createKeys(256), CHECK, 1);
    Workload batches = reader.addWorkload(100, fleet.createKeys(256), Priority.BATCH, 0.5);
    fleet.runSeconds(30);

    assertThat(batches.completedCount).isBetween(8 * 30, 15 * 30);
  }

  @ParameterizedTest
  @CsvSource({"1", "24"})
  void pointerReadsGoBeforeDataAndDoNotStarvePolls(int readerCount) {
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      var fleet = new ThrottledFleet(seed);
      List<Workload> pointerReads = new ArrayList<>();
      for (int i = 0; i < readerCount; i++) {
        Reader reader = fleet.addReader();
        var _ = reader.addWorkload(100, fleet.createKeys(30), CHECK, 1);
        pointerReads.add(reader.addPointerReads(200));
      }
      fleet.rateLimit = 28 * readerCount;
      fleet.runSeconds(5);
      fleet.readers.forEach(reader -> reader.maxPollAgeNanos = 0);
      fleet.runSeconds(30);

      for (Reader reader : fleet.readers) {
        assertThat(reader.maxPollAgeNanos).as("seed %d", seed).isLessThan(MAX_POLL_AGE_NANOS);
      }
      assertThat(pointerReads.stream().mapToInt(workload -> workload.completedCount).sum())
          .isGreaterThan(20 * 30 * readerCount);
    }
  }

  /** The store has no limit in the second case, where 160 connections carry 3,200 reads/s. */
  @ParameterizedTest
  @CsvSource({"105, 1000, 90", "Infinity, 10000, 3000"})
  void refusesAtOnceWhatCannotStartInTime(double rateLimit, int missRate, int minGoodput) {
    var fleet = new ThrottledFleet(1);
    fleet.rateLimit = rateLimit;
    Workload misses = fleet.addReader().addWorkload(missRate, fleet.createKeys(256), CHECK, 1);

    fleet.runSeconds(5);
    misses.expiredCount = 0;
    fleet.runSeconds(15);

    assertThat(misses.completedCount).isGreaterThan(20 * minGoodput);
    assertThat(misses.expiredCount).isLessThan(misses.offeredCount / 50);
  }

  @Test
  void recoversWhenTheLimitEnds() {
    var fleet = new ThrottledFleet(1);
    fleet.rateLimit = 28;
    Workload misses = fleet.addReader().addWorkload(500, fleet.createKeys(30), CHECK, 1);
    fleet.runSeconds(20);
    fleet.rateLimit = Double.POSITIVE_INFINITY;
    fleet.runSeconds(5);
    misses.completedCount = 0;
    fleet.runSeconds(1);

    assertThat(misses.completedCount).isGreaterThan(450);
  }

  private static int countUnfinishedReads(List<Workload> workloads) {
    return workloads.stream()
        .mapToInt(workload -> workload.offeredCount - workload.completedCount)
        .sum();
  }
}
