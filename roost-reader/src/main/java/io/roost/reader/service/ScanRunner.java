package io.roost.reader.service;

import io.roost.cache.load.RangeFetcher;
import io.roost.protocol.Expression;
import io.roost.protocol.IdRange;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.query.admission.Budget;
import io.roost.query.admission.Cancellation;
import io.roost.query.scan.ScanService;
import io.roost.query.scan.plan.ScanQuery;
import io.roost.query.version.PreparedExpression;
import io.roost.query.version.RequestedVersions;
import io.roost.query.version.ResolvedVersions;
import io.roost.query.version.VersionResolver;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.stream.IntStream;

/** Admits a scan, resolves its versions once, starts it, and passes cancellation on to it. */
public final class ScanRunner {
  private static final long REQUEST_BYTES = 1024;
  private static final long VERSION_BYTES = 60;

  /** A scan's result and the versions that it read. */
  public record Result<T>(ResolvedVersions versions, ScanQuery query, T value) {}

  /**
   * What a front end holds for a scan.
   *
   * @param argumentBytes the heap of the arguments that the scan function retains
   * @param replyExecutor see {@link ScanQuery}
   */
  public record Caller(RequestContext context, long argumentBytes, Executor replyExecutor) {
    /** Returns a caller whose arguments and result are small. */
    public static Caller of(RequestContext context) {
      return new Caller(context, 0, Runnable::run);
    }
  }

  private final VersionResolver resolver;
  private final ScanService scans;
  private final Budget pendingScans;
  private final RetentionProbe retention;

  public ScanRunner(
      VersionResolver resolver, ScanService scans, Budget pendingScans, RangeFetcher fetcher) {
    this.resolver = resolver;
    this.scans = scans;
    this.pendingScans = pendingScans;
    this.retention = new RetentionProbe(resolver, fetcher);
  }

  /** Counts the members of {@code expression} in {@code range}, on the current versions. */
  public CompletableFuture<Result<Long>> countMembers(
      RequestContext context, Expression expression, IdRange range) {
    return runScan(
        Caller.of(context),
        expression,
        RequestedVersions.NONE,
        (service, query) -> service.count(query, range));
  }

  /** Runs {@code scan}. Cancelling the returned future stops it. */
  public <T> CompletableFuture<Result<T>> runScan(
      Caller caller,
      Expression expression,
      RequestedVersions requested,
      BiFunction<ScanService, ScanQuery, CompletableFuture<T>> scan) {
    int[] pinnedIndexes =
        IntStream.range(0, expression.getSegmentCount())
            .filter(index -> requested.isPinned(expression, index))
            .toArray();
    return runPart(
        caller,
        expression,
        requested,
        (service, query) ->
            Cancellation.composeStages(
                retention.checkVersions(
                    IntStream.of(pinnedIndexes).mapToObj(query.versions()::get).toList()),
                _ -> scan.apply(service, query)));
  }

  /** As {@link #runScan}, for a part whose coordinator has confirmed that its versions exist. */
  public <T> CompletableFuture<Result<T>> runPart(
      Caller caller,
      Expression expression,
      RequestedVersions requested,
      BiFunction<ScanService, ScanQuery, CompletableFuture<T>> scan) {
    Budget.Reservation heap;
    try {
      heap =
          pendingScans.reserveBytes(
              caller.context.client(),
              REQUEST_BYTES
                  + VERSION_BYTES * expression.getSegmentCount()
                  + PreparedExpression.estimateHeapBytes(expression)
                  + caller.argumentBytes);
    } catch (RoostException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
    CompletableFuture<ResolvedVersions> resolution = resolver.resolve(expression, requested);
    // Cancelling the copy leaves the shared pointer reads running, and the reservation with them.
    CompletableFuture<Result<T>> result =
        Cancellation.composeStages(
            resolution.copy(),
            versions -> {
              var query =
                  new ScanQuery(
                      expression, versions.toList(), caller.context, caller.replyExecutor);
              CompletableFuture<T> running = scan.apply(scans, query);
              return Cancellation.linkSource(
                  running.thenApply(value -> {
                    resolver.checkStoreReachable();
                    return new Result<>(versions, query, value);
                  }),
                  running);
            });
    CompletableFuture<Void> end = CompletableFuture.allOf(resolution, result);
    // The caller writes an immediate result itself, before it decodes the next request.
    Executor replyExecutor = end.isDone() ? Runnable::run : caller.replyExecutor;
    var _ = end.whenComplete((_, _) -> heap.closeOn(replyExecutor));
    return result;
  }
}
