package io.roost.query.check;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.cache.SegmentCache;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.query.admission.AdmissionController;
import io.roost.query.admission.Budget.Reservation;
import io.roost.query.admission.Cancellation;
import io.roost.query.admission.QueueRequest;
import io.roost.query.version.PreparedExpression;
import io.roost.query.version.RequestedVersions;
import io.roost.query.version.ResolvedVersions;
import io.roost.query.version.VersionResolver;
import io.roost.storage.SegmentVersion;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Answers membership checks. Thread-safe; no method blocks.
 *
 * <p>Event loops use a {@link Checker}, which answers local hits without allocating. The futures of
 * this class complete on any thread and fail with a {@link RoostException}. Cancelling one cancels
 * its peer requests and the store reads that no other check waits for.
 */
public final class CheckEngine {
  /** Larger checks are evaluated off the calling thread, which may be an event loop. */
  static final int MAX_INLINE_PROBE_COUNT = 4096;

  private static final int RESOLUTION_BYTES_PER_SEGMENT = 300;

  final VersionResolver resolver;
  final SegmentCache cache;
  final AdmissionController admission;
  final ForwardedCounts forwardedCounts = new ForwardedCounts();
  final LongAdder forwardedCheckCount = new LongAdder();
  final LongAdder peerRequestCount = new LongAdder();

  /** Platform threads, so that large batches cannot starve the virtual threads of store reads. */
  final Executor batchExecutor =
      Executors.newFixedThreadPool(
          Math.min(Runtime.getRuntime().availableProcessors(), 4),
          Thread.ofPlatform().name("roost-batch-", 0).daemon().factory());

  private final PeerRouter peers;
  private final ExpressionCache expressions;

  /**
   * Creates an engine.
   *
   * @param expressionBytes the heap for prepared expressions, which take about 450 bytes each
   */
  public CheckEngine(
      VersionResolver resolver,
      SegmentCache cache,
      PeerRouter peers,
      AdmissionController admission,
      long expressionBytes) {
    this.resolver = resolver;
    this.cache = cache;
    this.peers = peers;
    this.expressions = new ExpressionCache(expressionBytes);
    this.admission = admission;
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
  public CompletableFuture<CheckResult> check(
      Object client, PreparedExpression prepared, int... ids) {
    return check(client, prepared, RequestedVersions.NONE, ids, true);
  }

  /**
   * Checks {@code ids}, which the caller must not modify afterwards.
   *
   * @param client the identity of the caller, for fair shares
   * @param mayForward false for a request that was forwarded, which this reader answers alone
   */
  public CompletableFuture<CheckResult> check(
      Object client,
      PreparedExpression prepared,
      RequestedVersions requested,
      int[] ids,
      boolean mayForward) {
    PeerRouter router = getRouter(mayForward);
    Expression expression = prepared.getExpression();
    return Cancellation.composeStages(
        resolveVersions(client, prepared, requested, ids.length),
        versions ->
            probeOrStartCheck(
                new CheckRequest(client, !mayForward, router, expression, versions, ids)));
  }

  /** Answers without admission if the cache decides every id, as a {@link Checker} does. */
  private CompletableFuture<CheckResult> probeOrStartCheck(CheckRequest request) {
    if (request.getCellCount() > MAX_INLINE_PROBE_COUNT) {
      return startCheck(request, null);
    }
    int[] ids = request.ids();
    byte[] values = new byte[ids.length * request.versions().getSegmentCount()];
    boolean[] members = new boolean[ids.length];
    boolean isDecided = true;
    for (int i = 0; i < ids.length; i++) {
      byte result = probeSegments(request.expression(), request.versions(), ids[i], values, i);
      members[i] = result == Expression.TRUE;
      isDecided &= result != Expression.UNKNOWN;
    }
    if (!isDecided) {
      return startCheck(request, values);
    }
    try {
      resolver.checkStoreReachable();
      return CompletableFuture.completedFuture(new CheckResult(request.versions(), members));
    } catch (RoostException outage) {
      return CompletableFuture.failedFuture(outage);
    }
  }

  /** Fills one row of {@code values} from the cache, and evaluates it. */
  byte probeSegments(
      Expression expression, ResolvedVersions versions, int id, byte[] values, int rowIndex) {
    int offset = rowIndex * versions.getSegmentCount();
    for (int i = 0; i < versions.getSegmentCount(); i++) {
      values[offset + i] = cache.probe(versions.getVersion(i), id);
    }
    return expression.evaluate(values, offset);
  }

  /** Checks one id against every segment of the expression, without short-circuiting. */
  public CompletableFuture<Explanation> explain(
      Object client, PreparedExpression prepared, RequestedVersions requested, int id) {
    return Cancellation.composeStages(
        resolveVersions(client, prepared, requested, 1),
        versions -> explainVersions(client, prepared.getExpression(), versions, id));
  }

  public CheckStatistics getStatistics() {
    return new CheckStatistics(
        forwardedCheckCount.sum(),
        peerRequestCount.sum(),
        peers.getFailureCount(),
        admission.getCheckBudget().getUsedBytes());
  }

  /**
   * Returns the most frequent operand lists of the checks that needed a peer since the last call.
   */
  public Map<List<String>, Integer> drainForwardedCounts() {
    return forwardedCounts.drainCounts();
  }

  /**
   * Readers stop and resume at different instants around a store outage. One that loaded what a
   * replica then refuses would read from the store what that replica has cached.
   */
  @Nullable RoostException findOutageRefusal(SegmentVersion version, int id) {
    LocalAssignment assignment = cache.getAssignment();
    if (assignment == null
        || !resolver.isNearOutage()
        || assignment
                .getRoles(version.segment(), version.chooseLayout())
                .getRole(id >>> 16, id >>> 16)
            == LocalAssignment.Role.REPLICA) {
      return null;
    }
    return new RoostException(
        ErrorCode.STORE_UNAVAILABLE,
        "the readers that cache " + version.segment() + " are affected by a store outage");
  }

  PeerRouter getRouter(boolean mayForward) {
    return mayForward ? peers : PeerRouter.LOCAL;
  }

  /** Checks {@code ids} against the only segment of {@code versions}. */
  CompletableFuture<boolean[]> checkSegment(
      Object client, PeerRouter router, ResolvedVersions versions, int[] ids) {
    Expression expression = prepare(versions.getVersion(0).segment()).getExpression();
    CompletableFuture<CheckResult> check =
        startCheck(new CheckRequest(client, true, router, expression, versions, ids), null);
    return Cancellation.linkSource(check.thenApply(CheckResult::members), check);
  }

  /**
   * Admits or refuses a check that may wait. It then owns {@code knownValues}, its cells so far.
   */
  CompletableFuture<CheckResult> startCheck(CheckRequest request, byte @Nullable [] knownValues) {
    long byteCount = PendingCheck.estimateBytes(request.expression(), request.ids().length);
    if (request.isBatch()) {
      long waitingBytes =
          estimateRequestBytes(request.expression(), request.ids().length)
              + (knownValues == null ? 0 : knownValues.length);
      var price =
          new QueueRequest(
              byteCount, waitingBytes, request.getCellCount(), request.isContinuation());
      return Cancellation.composeStages(
          admission.admitBatch(request.client(), price),
          heap -> new PendingCheck(this, request, heap, knownValues).start());
    }
    try {
      Reservation heap = admission.admitSingleCheck(request.client(), byteCount);
      return new PendingCheck(this, request, heap, knownValues).start();
    } catch (RoostException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
  }

  private static long estimateRequestBytes(Expression expression, int idCount) {
    return PendingCheck.estimateBytes(expression, 0) + (long) Integer.BYTES * idCount;
  }

  private CompletableFuture<ResolvedVersions> resolveVersions(
      Object client, PreparedExpression prepared, RequestedVersions requested, int idCount) {
    try {
      ResolvedVersions versions = resolver.tryResolve(prepared, requested);
      if (versions != null) {
        return CompletableFuture.completedFuture(versions);
      }
      Expression expression = prepared.getExpression();
      long byteCount =
          (long) RESOLUTION_BYTES_PER_SEGMENT * expression.getSegmentCount()
              + estimateRequestBytes(expression, idCount);
      Reservation heap = admission.admitSingleCheck(client, byteCount);
      CompletableFuture<ResolvedVersions> resolution = resolver.resolve(expression, requested);
      // Cancelling the copy leaves the shared pointer reads running, and the reservation with them.
      return resolution.whenComplete((_, _) -> heap.close()).copy();
    } catch (RoostException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
  }

  private CompletableFuture<Explanation> explainVersions(
      Object client, Expression expression, ResolvedVersions versions, int id) {
    int[] ids = {id};
    List<CompletableFuture<CheckResult>> checks =
        versions.toList().stream()
            .map(version ->
                check(
                    client,
                    prepare(version.segment()),
                    RequestedVersions.exactly(version.version()),
                    ids,
                    true))
            .toList();
    CompletableFuture<Explanation> explanation =
        CompletableFuture.allOf(checks.toArray(CompletableFuture<?>[]::new))
            .thenApply(_ -> {
              List<Boolean> members =
                  checks.stream().map(check -> check.join().members()[0]).toList();
              byte[] values = new byte[members.size()];
              for (int i = 0; i < values.length; i++) {
                values[i] = PendingCheck.toValue(members.get(i));
              }
              return new Explanation(
                  versions, expression.evaluate(values) == Expression.TRUE, members);
            });
    Cancellation.onCancel(explanation, () -> checks.forEach(check -> check.cancel(false)));
    return explanation;
  }
}
