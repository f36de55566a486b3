package io.roost.query.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.RoostException;
import io.roost.query.cache.SegmentCache;
import io.roost.query.version.PreparedExpression;
import io.roost.query.version.RequestedVersions;
import io.roost.query.version.ResolvedVersions;
import io.roost.query.version.VersionResolver;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * Answers membership checks. Thread-safe; no method blocks.
 *
 * <p>Event loops use a {@link Checker}, which answers local hits without allocating. The futures of
 * this class complete on any thread and fail with a {@link RoostException}. Cancelling one does not
 * affect the fetches that it shares with other checks.
 */
public final class CheckEngine {
  /** Larger checks are evaluated off the calling thread, which may be an event loop. */
  static final int MAX_INLINE_PROBE_COUNT = 4096;

  private static final int RESOLUTION_BYTES_PER_SEGMENT = 300;

  final VersionResolver resolver;
  final SegmentCache cache;
  final LongAdder peerRequestCount = new LongAdder();
  final LongAdder peerFailureCount = new LongAdder();

  /** Platform threads, so that large batches cannot starve the virtual threads of store reads. */
  final Executor batchExecutor =
      new ForkJoinPool(Math.min(Runtime.getRuntime().availableProcessors(), 4));

  private final PeerRouter peers;
  private final ExpressionCache expressions;
  private final long maxPendingBytes;
  private final AtomicLong pendingBytes = new AtomicLong();

  /**
   * Creates an engine.
   *
   * @param heapBytes the heap budget: half for prepared expressions (about 450 bytes each) and half
   *     for checks that wait (about 1 KiB each)
   */
  public CheckEngine(
      VersionResolver resolver, SegmentCache cache, PeerRouter peers, long heapBytes) {
    this.resolver = resolver;
    this.cache = cache;
    this.peers = peers;
    this.expressions = new ExpressionCache(heapBytes / 2);
    this.maxPendingBytes = heapBytes / 2;
  }

  /** Returns the expression with the given UTF-8 bytes, or throws {@code invalid_argument}. */
  public PreparedExpression prepare(byte[] source, int offset, int length) {
    return expressions.getExpression(source, offset, length);
  }

  /** Returns the expression with the given text, or throws {@code invalid_argument}. */
  public PreparedExpression prepare(String text) {
    byte[] source = text.getBytes(UTF_8);
    return prepare(source, 0, source.length);
  }

  /** Creates the scratch state for one thread's checks. */
  public Checker createChecker() {
    return new Checker(this);
  }

  /** Checks {@code ids} against the current versions. The caller must not modify {@code ids}. */
  public CompletableFuture<CheckResult> check(PreparedExpression prepared, int... ids) {
    return check(prepared, RequestedVersions.NONE, ids, true);
  }

  /**
   * Checks {@code ids}, which the caller must not modify afterwards.
   *
   * @param mayForward false for a request that was forwarded, which this reader answers alone
   */
  public CompletableFuture<CheckResult> check(
      PreparedExpression prepared, RequestedVersions requested, int[] ids, boolean mayForward) {
    Expression expression = prepared.getExpression();
    return runReserved(
        PendingCheck.estimateBytes(expression, ids.length),
        () ->
            resolveVersions(prepared, requested)
                .thenCompose(versions -> {
                  byte[] values = new byte[ids.length * expression.getSegmentCount()];
                  Arrays.fill(values, Expression.UNKNOWN);
                  return new PendingCheck(
                          this, getRouter(mayForward), expression, versions, ids, values)
                      .start();
                }));
  }

  /** Checks one id against every segment of the expression, without short-circuiting. */
  public CompletableFuture<Explanation> explain(
      PreparedExpression prepared, RequestedVersions requested, int id) {
    return resolveVersions(prepared, requested)
        .thenCompose(versions -> explainVersions(prepared.getExpression(), versions, id));
  }

  public CheckStatistics getStatistics() {
    return new CheckStatistics(peerRequestCount.sum(), peerFailureCount.sum(), pendingBytes.get());
  }

  PeerRouter getRouter(boolean mayForward) {
    return mayForward ? peers : PeerRouter.LOCAL;
  }

  /** Probes the cache unless a peer serves the slot, so that only the owner's copy stays hot. */
  byte probeLocally(PeerRouter router, ResolvedVersions versions, int segmentIndex, int id) {
    return router.findPeer(versions.getSlot(segmentIndex, id)) == null
        ? cache.probe(versions.getVersion(segmentIndex), id)
        : Expression.UNKNOWN;
  }

  /** Runs {@code task} with {@code byteCount} reserved until it ends, or refuses it. */
  <T> CompletableFuture<T> runReserved(long byteCount, Supplier<CompletableFuture<T>> task) {
    CompletableFuture<T> work;
    try {
      if (pendingBytes.addAndGet(byteCount) > maxPendingBytes) {
        throw new RoostException(
            ErrorCode.OVERLOADED,
            "checks that wait for the store or a peer exceed their budget of "
                + maxPendingBytes
                + " bytes");
      }
      work = task.get();
    } catch (RuntimeException failure) {
      work = CompletableFuture.failedFuture(failure);
    }
    // The caller gets a separate future: cancelling a dependent stage would skip the release.
    CompletableFuture<T> result = new CompletableFuture<>();
    var _ =
        work.handle((value, failure) -> {
          pendingBytes.addAndGet(-byteCount);
          return failure == null
              ? result.complete(value)
              : result.completeExceptionally(RoostException.from(failure));
        });
    return result;
  }

  private CompletableFuture<ResolvedVersions> resolveVersions(
      PreparedExpression prepared, RequestedVersions requested) {
    try {
      ResolvedVersions versions = resolver.tryResolve(prepared, requested);
      if (versions != null) {
        return CompletableFuture.completedFuture(versions);
      }
    } catch (RoostException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
    Expression expression = prepared.getExpression();
    return runReserved(
        (long) RESOLUTION_BYTES_PER_SEGMENT * expression.getSegmentCount()
            + expression.getText().length(),
        () -> resolver.resolve(expression, requested));
  }

  private CompletableFuture<Explanation> explainVersions(
      Expression expression, ResolvedVersions versions, int id) {
    int[] ids = {id};
    List<CompletableFuture<CheckResult>> checks =
        versions.toList().stream()
            .map(version ->
                check(
                    prepare(version.segment()),
                    RequestedVersions.exactly(version.version()),
                    ids,
                    true))
            .toList();
    return CompletableFuture.allOf(checks.toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> {
          List<Boolean> members = checks.stream().map(check -> check.join().members()[0]).toList();
          byte[] values = new byte[members.size()];
          for (int i = 0; i < values.length; i++) {
            values[i] = PendingCheck.toValue(members.get(i));
          }
          return new Explanation(versions, expression.evaluate(values) == Expression.TRUE, members);
        });
  }
}
