package io.roost.bench.simulator;

import io.roost.bench.workload.CheckRequest;
import io.roost.bench.workload.Publish;
import io.roost.bench.workload.Query;
import io.roost.bench.workload.TrafficModel;
import io.roost.simulation.cluster.ModelObject;
import io.roost.simulation.cluster.VirtualClock;
import java.util.List;
import java.util.function.Supplier;

/** Feeds the checks and publishes of a workload to one cache design, in virtual time. */
abstract class Replay {
  final TrafficModel traffic;
  final List<ModelObject> objects;
  final SimulationSettings settings;
  final ReplayStatistics statistics;
  final VirtualClock clock;

  /** The clock's time when the traffic starts. */
  private final long startNanos;

  Replay(
      TrafficModel traffic,
      List<ModelObject> objects,
      SimulationSettings settings,
      VirtualClock clock) {
    this.traffic = traffic;
    this.objects = objects;
    this.settings = settings;
    this.clock = clock;
    startNanos = clock.getNanos();
    statistics = new ReplayStatistics(settings);
  }

  /** Runs a check, and returns 0 or the number of checks that its wait for the store stands for. */
  abstract double countMisses(Query query, long id);

  abstract void publishVersion(int segmentIndex);

  /** Replays one of {@code shardCount} equal random shares of the checks. */
  ReplayStatistics replayTraffic(int shardCount) {
    for (Publish publish : traffic.getPublishes(settings.getEndNanos())) {
      scheduleAt(publish.timeNanos(), () -> publishVersion(publish.segment().getIndex()));
    }
    Supplier<CheckRequest> requests = traffic.createRequestStream(0, shardCount);
    for (CheckRequest request = requests.get();
        request.timeNanos() < settings.getEndNanos();
        request = requests.get()) {
      clock.advanceTo(startNanos + request.timeNanos());
      for (long id : request.ids()) {
        statistics.recordCheck(getNowNanos(), request.kind(), countMisses(request.query(), id));
      }
    }
    return statistics;
  }

  final long getNowNanos() {
    return clock.getNanos() - startNanos;
  }

  final void scheduleAt(long timeNanos, Runnable action) {
    clock.schedule(timeNanos - getNowNanos(), action);
  }

  /** Returns whether one operand's answer makes the other operands unnecessary. */
  static boolean isDecisive(Query query, int operand, long id) {
    return query.operands().size() == 1
        || ((query.isExcluded(operand) || !query.isUnion())
            && query.operands().get(operand).contains(1, id) == query.isExcluded(operand));
  }
}
