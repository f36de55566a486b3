package io.roost.query.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.cache.SegmentCache;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.RoostException;
import io.roost.query.version.PreparedExpression;
import io.roost.query.version.RequestedVersions;
import io.roost.query.version.ResolvedVersions;
import io.roost.query.version.VersionResolver;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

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

  /** About 60 misses, so that the cache of a saturated reader still adapts. */
  private static final long SATURATED_MISS_BUDGET_BYTES = 64 << 10;

  private static final long SATURATION_NANOS = 1_000_000_000;

  final VersionResolver resolver;
  final SegmentCache cache;
  final ForwardedCounts forwardedCounts = new ForwardedCounts();
  final LongAdder forwardedCheckCount = new LongAdder();
  final LongAdder peerRequestCount = new LongAdder();

  /** Platform threads, so that large batches cannot starve the virtual threads of store reads. */
  final Executor batchExecutor =
      new ForkJoinPool(Math.min(Runtime.getRuntime().availableProcessors(), 4));

  private final PeerRouter peers;
  private final ExpressionCache expressions;
  private final long maxPendingBytes;
  private final AtomicLong pendingBytes = new AtomicLong();
  private volatile long saturationEndNanos;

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
    this.saturationEndNanos = resolver.getTimeSource().nanoTime();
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
    return resolveVersions(prepared, requested, ids.length)
        .thenCompose(versions ->
            startCheck(getRouter(mayForward), prepared.getExpression(), versions, ids, null));
  }

  /** Checks one id against every segment of the expression, without short-circuiting. */
  public CompletableFuture<Explanation> explain(
      PreparedExpression prepared, RequestedVersions requested, int id) {
    return resolveVersions(prepared, requested, 1)
        .thenCompose(versions -> explainVersions(prepared.getExpression(), versions, id));
  }

  /**
   * Reports that the reader has just refused cache hits for lack of CPU time. For the next second
   * most misses are refused, because one costs as much as hundreds of hits.
   */
  public void reportSaturation() {
    saturationEndNanos = resolver.getTimeSource().nanoTime() + SATURATION_NANOS;
  }

  public CheckStatistics getStatistics() {
    return new CheckStatistics(
        forwardedCheckCount.sum(),
        peerRequestCount.sum(),
        peers.getFailureCount(),
        pendingBytes.get());
  }

  /**
   * Returns the most frequent operand lists of the checks that needed a peer since the last call.
   */
  public Map<List<String>, Integer> drainForwardedCounts() {
    return forwardedCounts.drainCounts();
  }

  PeerRouter getRouter(boolean mayForward) {
    return mayForward ? peers : PeerRouter.LOCAL;
  }

  /** Checks {@code ids} against the only segment of {@code versions}. */
  CompletableFuture<boolean[]> checkSegment(
      PeerRouter router, ResolvedVersions versions, int[] ids) {
    Expression expression = prepare(versions.getVersion(0).segment()).getExpression();
    return startCheck(router, expression, versions, ids, null).thenApply(CheckResult::members);
  }

  /**
   * Starts or refuses a check that may wait. {@code knownValues} holds its cells so far, if any.
   */
  CompletableFuture<CheckResult> startCheck(
      PeerRouter router,
      Expression expression,
      ResolvedVersions versions,
      int[] ids,
      byte @Nullable [] knownValues) {
    if (!tryReserveBytes(PendingCheck.estimateBytes(expression, ids.length))) {
      return CompletableFuture.failedFuture(createOverloadError());
    }
    byte[] values = new byte[ids.length * expression.getSegmentCount()];
    if (knownValues == null) {
      Arrays.fill(values, Expression.UNKNOWN);
    } else {
      System.arraycopy(knownValues, 0, values, 0, values.length);
    }
    return new PendingCheck(this, router, expression, versions, ids, values).start();
  }

  void releaseBytes(long byteCount) {
    pendingBytes.addAndGet(-byteCount);
  }

  /** Returns the reason why a check must not read from the store now, or null. */
  @Nullable RoostException findMissRefusal(long reservedBytes) {
    // Misses leave a quarter of the budget to checks that peers can answer from their caches.
    if (pendingBytes.get() - reservedBytes >= maxPendingBytes * 3 / 4) {
      return createOverloadError();
    }
    if (pendingBytes.get() - reservedBytes >= SATURATED_MISS_BUDGET_BYTES
        && resolver.getTimeSource().nanoTime() - saturationEndNanos < 0) {
      return new RoostException(ErrorCode.OVERLOADED, "a saturated reader limits cache misses");
    }
    return null;
  }

  private RoostException createOverloadError() {
    return new RoostException(
        ErrorCode.OVERLOADED,
        "checks that wait for the store or a peer exhaust their budget of "
            + maxPendingBytes
            + " bytes");
  }

  private boolean tryReserveBytes(long byteCount) {
    if (pendingBytes.addAndGet(byteCount) <= maxPendingBytes) {
      return true;
    }
    releaseBytes(byteCount);
    return false;
  }

  private CompletableFuture<ResolvedVersions> resolveVersions(
      PreparedExpression prepared, RequestedVersions requested, int idCount) {
    try {
      ResolvedVersions versions = resolver.tryResolve(prepared, requested);
      if (versions != null) {
        return CompletableFuture.completedFuture(versions);
      }
    } catch (RoostException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
    Expression expression = prepared.getExpression();
    long byteCount =
        (long) RESOLUTION_BYTES_PER_SEGMENT * expression.getSegmentCount()
            + PendingCheck.estimateBytes(expression, 0)
            + (long) Integer.BYTES * idCount;
    return tryReserveBytes(byteCount)
        ? resolver.resolve(expression, requested).whenComplete((_, _) -> releaseBytes(byteCount))
        : CompletableFuture.failedFuture(createOverloadError());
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
