package io.roost.bench.simulator;

import io.roost.bench.workload.CheckStream;
import io.roost.bench.workload.Publish;
import io.roost.bench.workload.Query;
import io.roost.bench.workload.Traffic;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/** Feeds the checks and publishes of a workload to one cache design, in virtual time. */
abstract class Replay {
  private record Event(long timeNanos, long sequence, Runnable action) {}

  final Traffic traffic;
  final List<ModelObject> objects;
  final SimulationSettings settings;
  final ReplayStatistics statistics;
  long nowNanos;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::timeNanos).thenComparingLong(Event::sequence));
  private long eventCount;

  Replay(Traffic traffic, List<ModelObject> objects, SimulationSettings settings) {
    this.traffic = traffic;
    this.objects = objects;
    this.settings = settings;
    statistics = new ReplayStatistics(settings);
  }

  /** Returns whether the check has to wait for the store. */
  abstract boolean runCheck(Query query, long id);

  /** Returns the number of misses that the current check stands for. */
  double countMisses(CheckStream checks) {
    return runCheck(checks.getQuery(), checks.getId()) ? 1 : 0;
  }

  abstract void publishVersion(int segmentIndex);

  /** Replays one of {@code shardCount} equal random shares of the checks. */
  final ReplayStatistics replayTraffic(int shardCount) {
    for (Publish publish : traffic.getPublishes(settings.getEndNanos())) {
      scheduleAt(publish.timeNanos(), () -> publishVersion(publish.segment().getIndex()));
    }
    CheckStream checks = traffic.createCheckStream(0, shardCount);
    for (checks.advance(); checks.getTimeNanos() < settings.getEndNanos(); checks.advance()) {
      for (Event event;
          (event = events.peek()) != null && event.timeNanos <= checks.getTimeNanos(); ) {
        nowNanos = events.remove().timeNanos;
        event.action.run();
      }
      nowNanos = checks.getTimeNanos();
      statistics.recordCheck(nowNanos, checks.getKind(), countMisses(checks));
    }
    return statistics;
  }

  final void scheduleAt(long timeNanos, Runnable action) {
    events.add(new Event(timeNanos, eventCount++, action));
  }

  /** Returns whether one operand's answer makes the other operands unnecessary. */
  static boolean isDecisive(Query query, int operand, long id) {
    return query.operands().size() == 1
        || query.operands().get(operand).contains(1, id) == query.isExcluded(operand);
  }
}
