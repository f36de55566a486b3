package io.roost.bench.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.roost.bench.workload.SyntheticSegment;
import io.roost.cache.SegmentCache;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.LoadReport;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentLoad;
import io.roost.protocol.placement.SegmentRate;
import io.roost.reader.fleet.planner.MemberStatus;
import io.roost.reader.fleet.planner.Planner;
import io.roost.storage.SegmentVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the real {@link Planner} for simulated readers, in virtual time. Only the first readers have
 * caches. The others count their probes, and always hit.
 */
final class SimulatedFleet {
  private static final int REPORT_TICKS = 4;
  private static final long RATE_HEAP_BYTES = 64 << 20;

  private final Replay replay;
  private final List<SegmentCache> caches;
  private final long cacheBytes;
  private final Function<String, @Nullable SegmentVersion> findLatestVersion;
  private final List<Member> members;
  private final Planner planner;
  private final LocalAssignment[] assignments;
  private final long[] warmTopologyIds;
  private final Map<String, Integer> probeCounts = new HashMap<>();
  private final Map<List<String>, Integer> forwardedCounts = new HashMap<>();
  private final List<SegmentRate> rateChanges = new ArrayList<>();
  private Assignment assignment = Assignment.EMPTY;
  private int aliveCount;
  private int tickCount;
  private int lastRatesTick;

  SimulatedFleet(
      Replay replay,
      int zoneCount,
      List<SegmentCache> caches,
      long cacheBytes,
      Function<String, @Nullable SegmentVersion> findLatestVersion) {
    this.replay = replay;
    this.caches = caches;
    this.cacheBytes = cacheBytes;
    this.findLatestVersion = findLatestVersion;
    aliveCount = replay.settings.readerCount();
    // Ids sort by index and the last readers die first, so reader indexes are member indexes.
    members =
        IntStream.range(0, aliveCount)
            .mapToObj(i ->
                new Member(
                    "reader-%05d".formatted(i),
                    new HostPort("localhost", i + 1),
                    i + 1,
                    "zone-" + i % zoneCount))
            .toList();
    planner =
        new Planner(
            Assignment.createDefault(members, cacheBytes),
            false,
            findLatestVersion,
            replay.settings.copyShare(),
            RATE_HEAP_BYTES);
    assignments = new LocalAssignment[caches.size()];
    warmTopologyIds = new long[caches.size()];
    distributePlan();
    replay.scheduleAt(0, this::runTick);
  }

  Placement getServingPlacement() {
    return assignment.serving();
  }

  /** Returns the assignment of a reader that has a cache. */
  LocalAssignment getAssignment(int reader) {
    return assignments[reader];
  }

  boolean isAlive(int reader) {
    return reader < aliveCount;
  }

  boolean isAlive(Member member) {
    return member.incarnation() <= aliveCount;
  }

  int getAliveCount() {
    return aliveCount;
  }

  void killReaders(int count) {
    aliveCount -= count;
  }

  /** Gives restarted caches the assignment and the rates, as the saved assignment does. */
  void resendPlan() {
    assignment = Assignment.EMPTY;
    distributePlan();
  }

  /** Counts a probe at a reader without a cache. */
  void recordProbe(String segment) {
    probeCounts.merge(segment, 1, Integer::sum);
  }

  void recordForwardedCheck(List<String> segments) {
    forwardedCounts.merge(segments, 1, Integer::sum);
  }

  private void runTick() {
    if (tickCount++ % REPORT_TICKS == 0) {
      collectReports();
      distributePlan();
    }
    rateChanges.addAll(planner.runTick(replay.nowNanos));
    replay.scheduleAt(
        replay.nowNanos + SECONDS.toNanos(1) / Planner.TICKS_PER_SECOND, this::runTick);
  }

  private void collectReports() {
    List<Long> unreachable = planner.listSuspects().stream().map(Member::incarnation).toList();
    for (int reader = 0; reader < aliveCount; reader++) {
      long warmTopologyId = warmTopologyIds[reader % caches.size()];
      var status =
          new MemberStatus(
              members.get(reader), false, false, cacheBytes, warmTopologyId, unreachable);
      planner.recordReport(status, reader == 0 ? drainCounts() : LoadReport.EMPTY);
      if (reader < caches.size()) {
        var _ =
            caches
                .get(reader)
                .drainLoad()
                .thenAccept(load -> planner.recordReport(status, new LoadReport(load, Map.of())));
      }
    }
  }

  private LoadReport drainCounts() {
    List<SegmentLoad> segments = new ArrayList<>();
    probeCounts.forEach((segment, count) -> segments.add(new SegmentLoad(segment, count, count)));
    var report = new LoadReport(segments, Map.copyOf(forwardedCounts));
    probeCounts.clear();
    forwardedCounts.clear();
    return report;
  }

  private void distributePlan() {
    Assignment previous = assignment;
    assignment = planner.getAssignment();
    long topologyId = assignment.target().topology().getId();
    boolean isNewTopology = topologyId != previous.target().topology().getId();
    List<SegmentRate> rates = List.copyOf(rateChanges);
    rateChanges.clear();
    if (isNewTopology || tickCount - lastRatesTick >= planner.getRateIntervalTicks()) {
      lastRatesTick = tickCount;
      rates =
          planner.startSave(
              replay.traffic.getDataset().getSegments().stream().map(SyntheticSegment::getName));
    }
    List<List<SegmentRate>> slices = rates.stream().gather(Gatherers.windowFixed(1000)).toList();
    for (int i = 0; i < Math.min(aliveCount, caches.size()); i++) {
      int reader = i;
      SegmentCache cache = caches.get(reader);
      if (!assignment.equals(previous)) {
        assignments[reader] = new LocalAssignment(assignment, members.get(reader));
        cache.setAssignment(assignments[reader]);
      }
      for (List<SegmentRate> slice : slices) {
        var _ = cache.applyRates(slice, findLatestVersion);
      }
      if (isNewTopology) {
        var _ = cache.awaitPrefetch().thenRun(() -> warmTopologyIds[reader] = topologyId);
      }
    }
  }
}
