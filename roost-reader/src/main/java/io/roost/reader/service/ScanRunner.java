package io.roost.reader.service;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.IdRange;
import io.roost.protocol.RoostException;
import io.roost.query.scan.ScanService;
import io.roost.query.scan.plan.ScanQuery;
import io.roost.query.version.RequestedVersions;
import io.roost.query.version.ResolvedVersions;
import io.roost.query.version.VersionResolver;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;

/** Admits a scan, resolves its versions once, starts it, and passes cancellation on to it. */
public final class ScanRunner {
  private static final int RETRY_AFTER_MILLIS = 500;

  /** Bounds the heap of requests that wait for a pointer read or for their scan. */
  private static final int MAX_PENDING_SEGMENT_COUNT = 4096;

  /** A scan's result and the versions that it read. */
  public record Result<T>(ResolvedVersions versions, ScanQuery query, T value) {}

  private final VersionResolver resolver;
  private final ScanService scans;
  private final Semaphore permits = new Semaphore(MAX_PENDING_SEGMENT_COUNT);

  public ScanRunner(VersionResolver resolver, ScanService scans) {
    this.resolver = resolver;
    this.scans = scans;
  }

  /** See {@link ScanService#reportSaturation}. */
  public void reportSaturation() {
    scans.reportSaturation();
  }

  public boolean hasPendingScans() {
    return permits.availablePermits() < MAX_PENDING_SEGMENT_COUNT;
  }

  /** Counts the members of {@code expression} in {@code range}, on the current versions. */
  public CompletableFuture<Result<Long>> countMembers(Expression expression, IdRange range) {
    return runScan(
        expression, RequestedVersions.NONE, (service, query) -> service.count(query, range));
  }

  /** Runs {@code scan}. Cancelling the returned future stops it. */
  public <T> CompletableFuture<Result<T>> runScan(
      Expression expression,
      RequestedVersions requested,
      BiFunction<ScanService, ScanQuery, CompletableFuture<T>> scan) {
    int permitCount = expression.getSegmentCount() + expression.getText().length() / 64;
    if (!permits.tryAcquire(permitCount)) {
      return CompletableFuture.failedFuture(
          new RoostException(
              ErrorCode.OVERLOADED,
              "Pending scans exceed " + MAX_PENDING_SEGMENT_COUNT + " operands",
              RETRY_AFTER_MILLIS,
              Map.of(),
              null));
    }
    var result = new CompletableFuture<Result<T>>();
    var _ =
        resolver
            .resolve(expression, requested)
            .thenCompose(versions -> {
              var query = new ScanQuery(expression, versions.toList());
              CompletableFuture<T> running = scan.apply(scans, query);
              var _ = result.whenComplete((_, _) -> running.cancel(false));
              return running.thenApply(value -> {
                resolver.checkStoreReachable();
                return new Result<>(versions, query, value);
              });
            })
            .handle((value, failure) -> {
              permits.release(permitCount);
              return failure == null
                  ? result.complete(value)
                  : result.completeExceptionally(failure);
            });
    return result;
  }
}
