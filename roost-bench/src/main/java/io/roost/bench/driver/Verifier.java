package io.roost.bench.driver;

import io.roost.bench.report.Outcome;
import io.roost.bench.workload.CountOracle;
import io.roost.bench.workload.Query;
import io.roost.bench.workload.SyntheticSegment;
import io.roost.storage.StorageEnvironment;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Compares every answer with the oracle's, on the versions that the answer names, and those
 * versions with the publishes that this driver saw acknowledged. Thread-safe.
 */
final class Verifier {
  /** Readers must serve a version this long after its acknowledgement. */
  static final long FRESHNESS_NANOS = Duration.ofSeconds(2).toNanos();

  private record Deadline(long version, long timeNanos, @Nullable Deadline previous) {}

  private final Recorder recorder;
  private final Map<SyntheticSegment, Deadline> deadlines = new ConcurrentHashMap<>();
  private final CountOracle countOracle = new CountOracle();
  private final Queue<Runnable> deferredComparisons = new ConcurrentLinkedQueue<>();

  Verifier(Recorder recorder) {
    this.recorder = recorder;
  }

  void registerPublish(SyntheticSegment segment, long version, long acknowledgedNanos) {
    deadlines.compute(
        segment,
        (_, previous) -> new Deadline(version, acknowledgedNanos + FRESHNESS_NANOS, previous));
  }

  void verifyCheck(Query query, long[] ids, long sentNanos, CheckAnswer answer) {
    long[] versions = answer.versions();
    verifyVersions(query, sentNanos, versions);
    for (int index = 0; index < ids.length; index++) {
      boolean member = answer.members()[index];
      long id = ids[index];
      if (member != query.contains(versions, id)) {
        recorder.recordProblem(
            Outcome.WRONG_ANSWER,
            sentNanos,
            () ->
                "%s is %s for id %s on versions %s"
                    .formatted(query.expression(), member, id, Arrays.toString(versions)));
      }
    }
  }

  /** The oracle needs up to seconds of CPU time, so it runs in {@link #finishCounts}. */
  void verifyCount(Query query, long sentNanos, long count, Map<String, Long> versionsByName) {
    long[] versions = CheckAnswer.orderVersions(query, versionsByName);
    verifyVersions(query, sentNanos, versions);
    deferredComparisons.add(() -> {
      long expected = countOracle.computeCount(query, versions);
      if (count != expected) {
        recorder.recordProblem(
            Outcome.WRONG_ANSWER,
            sentNanos,
            "count of %s on %s is %s, expected %s"
                .formatted(query.expression(), versionsByName, count, expected));
      }
    });
  }

  void finishCounts() {
    StorageEnvironment.SYSTEM.forEachInParallel(
        deferredComparisons, Runtime.getRuntime().availableProcessors(), Runnable::run);
  }

  private void verifyVersions(Query query, long sentNanos, long[] versions) {
    for (int index = 0; index < query.operands().size(); index++) {
      SyntheticSegment segment = query.operands().get(index);
      long required = getRequiredVersion(segment, sentNanos);
      if (versions[index] < required) {
        recorder.recordProblem(
            Outcome.STALE_ANSWER,
            sentNanos,
            "%s has versions %s, expected %s at %s or newer"
                .formatted(query.expression(), Arrays.toString(versions), segment, required));
      }
    }
  }

  private long getRequiredVersion(SyntheticSegment segment, long sentNanos) {
    Deadline deadline = deadlines.get(segment);
    while (deadline != null && deadline.timeNanos() > sentNanos) {
      deadline = deadline.previous();
    }
    return deadline == null ? 1 : deadline.version();
  }
}
