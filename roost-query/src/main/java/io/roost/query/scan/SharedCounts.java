package io.roost.query.scan;

import io.roost.protocol.Expression;
import io.roost.protocol.IdRange;
import io.roost.query.scan.plan.ScanQuery;
import io.roost.storage.SegmentVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Lets identical concurrent counts share one evaluation, which stops when all callers cancel. */
final class SharedCounts {
  private record Key(Expression.Node root, List<SegmentVersion> versions, List<IdRange> ranges) {}

  private record Evaluation(CompletableFuture<long[]> result, AtomicInteger callerCount) {}

  /** Guarded by {@code this}, as are the caller counts. */
  private final Map<Key, Evaluation> evaluations = new HashMap<>();

  /** Joins the running evaluation of the same count, or begins one with {@code start}. */
  synchronized CompletableFuture<long[]> joinCount(
      ScanQuery query, List<IdRange> ranges, Supplier<CompletableFuture<long[]>> start) {
    var key = new Key(query.expression().getRoot(), query.versions(), ranges);
    Evaluation running = evaluations.get(key);
    Evaluation evaluation =
        running == null || running.result().isDone()
            ? new Evaluation(start.get(), new AtomicInteger())
            : running;
    evaluations.put(key, evaluation);
    CompletableFuture<long[]> caller = evaluation.result().thenApply(long[]::clone);
    evaluation.callerCount().incrementAndGet();
    var _ = caller.whenComplete((_, _) -> removeCaller(key, evaluation));
    return caller;
  }

  private synchronized void removeCaller(Key key, Evaluation evaluation) {
    if (evaluation.callerCount().decrementAndGet() == 0) {
      evaluations.remove(key, evaluation);
      evaluation.result().cancel(true);
    }
  }
}
