package io.roost.query.check;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.roost.cache.SegmentCache;
import io.roost.protocol.Expression;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.query.admission.AdmissionController;
import io.roost.query.admission.Budget.Reservation;
import io.roost.query.admission.Cancellation;
import io.roost.query.version.PreparedExpression;
import io.roost.query.version.RequestedVersions;
import io.roost.query.version.ResolvedVersions;
import io.roost.query.version.VersionResolver;
import io.roost.storage.SegmentVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers membership checks. Thread-safe; no method blocks.
 *
 * <p>Event loops use a {@link BatchEvaluator}, which answers local hits without allocating. The
 * futures of this class complete on any thread and fail with a {@link RoostException}. Cancelling
 * one cancels its peer requests and the store reads that no other check waits for.
 */
public final class CheckEngine {
  private static final int RESOLUTION_BYTES_PER_SEGMENT = 300;

  final VersionResolver resolver;
  final SegmentCache cache;
  final MissLoader misses;
  final ForwardedCounts forwardedCounts = new ForwardedCounts();
  final LongAdder forwardedCheckCount = new LongAdder();
  final LongAdder peerRequestCount = new LongAdder();

  /** Platform threads, so that large batches cannot starve the virtual threads of store reads. */
  private final Executor batchExecutor =
      Executors.newFixedThreadPool(
          Math.min(Runtime.getRuntime().availableProcessors(), 4),
          Thread.ofPlatform().name("roost-batch-", 0).daemon().factory());

  private final ThreadLocal<CellProber> batchProbers;
  private final DiskChecks diskChecks = new DiskChecks(this);
  private final AdmissionController admission;
  private final PeerRouter peers;
  private final ExpressionCache expressions;
  private volatile Runnable queryGate = () -> {};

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
    this.misses = new MissLoader(resolver, cache, admission, expressions);
    this.batchProbers = ThreadLocal.withInitial(() -> new CellProber(cache));
  }

  /** Returns the expression with the given UTF-8 bytes, or throws {@code invalid_argument}. */
  public PreparedExpression prepare(byte[] source, int offset, int length) {
    queryGate.run();
    return expressions.getExpression(source, offset, length);
  }

  /** Runs {@code gate} before each query of any protocol. It throws to refuse the query. */
  public void setQueryGate(Runnable gate) {
    queryGate = gate;
  }

  /** Returns the expression with the given text, or throws {@code invalid_argument}. */
  public PreparedExpression prepare(String text) {
    byte[] source = text.getBytes(UTF_8);
    return prepare(source, 0, source.length);
  }

  /** Sets the heap for prepared expressions to {@code share} of the initial one. */
  public void scaleExpressionBytes(double share) {
    expressions.scaleCapacity(share);
  }

  /** Creates the scratch state for one thread's checks. */
  public BatchEvaluator createEvaluator() {
    return new BatchEvaluator(this);
  }

  /** Checks {@code ids} against the current versions. The caller must not modify {@code ids}. */
  public CompletableFuture<CheckResult> check(
      RequestContext context, PreparedExpression prepared, int... ids) {
    return check(context, prepared, RequestedVersions.NONE, ids, true);
  }

  /**
   * Checks {@code ids}, which the caller must not modify afterwards.
   *
   * @param mayForward false for a request that was forwarded, which this reader answers alone
   */
  public CompletableFuture<CheckResult> check(
      RequestContext context,
      PreparedExpression prepared,
      RequestedVersions requested,
      int[] ids,
      boolean mayForward) {
    return Cancellation.composeStages(
        resolveVersions(context, prepared, requested, ids.length, mayForward),
        versions -> checkResolved(context, prepared, versions, ids, mayForward));
  }

  /** Checks an id that {@link BatchEvaluator#checkEach} has left unknown. */
  public CompletableFuture<CheckResult> checkResolved(
      RequestContext context,
      PreparedExpression prepared,
      ResolvedVersions versions,
      int id,
      boolean mayForward) {
    RoostException refusal = findMissRefusal(context, versions, id, mayForward);
    return refusal != null
        ? CompletableFuture.failedFuture(refusal)
        : checkResolved(context, prepared, versions, new int[] {id}, mayForward);
  }

  @Nullable RoostException findMissRefusal(
      RequestContext context, ResolvedVersions versions, int id, boolean mayForward) {
    PeerRouter router = mayForward ? peers : PeerRouter.LOCAL;
    return misses.findMissRefusal(context, router, versions, id, !mayForward);
  }

  /** Checks one id against every segment of the expression, without short-circuiting. */
  public CompletableFuture<Explanation> explain(
      RequestContext context, PreparedExpression prepared, RequestedVersions requested, int id) {
    return Cancellation.composeStages(
        resolveVersions(context, prepared, requested, 1, true),
        versions -> explainVersions(context, prepared.getExpression(), versions, id));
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

  CheckRequest createRequest(
      RequestContext context,
      PreparedExpression prepared,
      ResolvedVersions versions,
      int[] ids,
      OperandCells cells,
      boolean mayForward) {
    PeerRouter router = mayForward ? peers : PeerRouter.LOCAL;
    return new CheckRequest(context, !mayForward, router, prepared, versions, ids, cells);
  }

  private CompletableFuture<CheckResult> checkResolved(
      RequestContext context,
      PreparedExpression prepared,
      ResolvedVersions versions,
      int[] ids,
      boolean mayForward) {
    var cells = new OperandCells(prepared.getExpression().getOperandCount(), ids.length);
    return startCheck(
        createRequest(context, prepared, versions, ids, cells, mayForward), CheckRequest::toResult);
  }

  /** Checks {@code ids} against the only segment of {@code versions}. */
  CompletableFuture<boolean[]> checkSegment(
      RequestContext context, PeerRouter router, ResolvedVersions versions, int[] ids) {
    PreparedExpression prepared = prepare(versions.getVersion(0).segment());
    var cells = new OperandCells(1, ids.length);
    return startCheck(
        new CheckRequest(context, true, router, prepared, versions, ids, cells),
        request -> request.toResult().toBooleans());
  }

  /** Completes a check whose cells have been probed, and then applies {@code finisher}. */
  <T> CompletableFuture<T> finishCheck(CheckRequest request, Function<CheckRequest, T> finisher) {
    CompletableFuture<T> result = diskChecks.tryStartCheck(request, finisher);
    return result != null ? result : new PendingCheck<>(this, request, finisher).start();
  }

  /** Probes a few ids on the calling thread, and more on the threads that have buffers for it. */
  <T> CompletableFuture<T> startCheck(CheckRequest request, Function<CheckRequest, T> finisher) {
    if (request.ids().length < CellProber.MIN_STAGED_ID_COUNT) {
      probeWords(new CellProber(cache), request, 0, request.cells().getWordCount());
      return finishCheck(request, finisher);
    }
    long heapBytes = PendingCheck.estimateBytes(request);
    CompletableFuture<CheckRequest> probing =
        runAdmitted(
            misses.admitWait(
                request.context(),
                request.prepared(),
                heapBytes,
                request.getCellCount(),
                request.isContinuation()),
            () -> {
              var probed = new CompletableFuture<CheckRequest>();
              scheduleSlice(request, 0, probed);
              return probed;
            });
    return Cancellation.composeStages(probing, probed -> finishCheck(probed, finisher));
  }

  /** Each slice is a task of its own, so that batches share the threads equally. */
  private void scheduleSlice(
      CheckRequest request, int startWord, CompletableFuture<CheckRequest> result) {
    int wordCount = request.cells().getWordCount();
    int sliceWordCount =
        BatchEvaluator.MAX_SLICE_CELL_COUNT / Long.SIZE / request.getOperandCount();
    int endWord = Math.min(wordCount, startWord + sliceWordCount);
    batchExecutor.execute(() -> {
      try {
        probeWords(batchProbers.get(), request, startWord, endWord);
        if (endWord < wordCount) {
          scheduleSlice(request, endWord, result);
        } else {
          result.complete(request);
        }
      } catch (RuntimeException | OutOfMemoryError unexpected) {
        result.completeExceptionally(unexpected);
      }
    });
  }

  static void probeWords(CellProber prober, CheckRequest request, int startWord, int endWord) {
    prober.probeCells(
        request.prepared().getPlan(),
        request.versions(),
        request.ids(),
        0,
        request.cells(),
        startWord,
        endWord,
        request.context().requestClass() != RequestClass.CHECK);
  }

  /** Returns the versions for a check of {@code idCount} ids, which may have to wait for them. */
  public CompletableFuture<ResolvedVersions> resolveVersions(
      RequestContext context,
      PreparedExpression prepared,
      RequestedVersions requested,
      int idCount,
      boolean mayForward) {
    try {
      ResolvedVersions versions = resolver.tryResolve(prepared, requested);
      if (versions != null) {
        return CompletableFuture.completedFuture(versions);
      }
    } catch (RoostException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
    Expression expression = prepared.getExpression();
    int segmentCount = expression.getSegmentCount();
    long heapBytes =
        (long) RESOLUTION_BYTES_PER_SEGMENT * segmentCount
            + PendingCheck.estimateBytes(expression.getOperandCount(), idCount);
    RequestedVersions retained = requested.copy(segmentCount);
    return runAdmitted(
        misses.admitWait(context, prepared, heapBytes, 0, !mayForward),
        () -> resolver.resolve(expression, retained));
  }

  /**
   * Starts {@code work} once it is admitted, and releases the reservation when it ends. Cancelling
   * the result leaves the queue, but work that has started runs to its end.
   */
  private static <T> CompletableFuture<T> runAdmitted(
      CompletableFuture<Reservation> admission, Supplier<CompletableFuture<T>> work) {
    CompletableFuture<T> running =
        admission.thenCompose(reservation ->
            CompletableFuture.completedFuture(work)
                .thenCompose(Supplier::get)
                .whenComplete((_, _) -> reservation.close()));
    return Cancellation.linkSource(running.copy(), admission);
  }

  /** A XOR needs every operand, and like any check it sends each peer one request. */
  private CompletableFuture<Explanation> explainVersions(
      RequestContext context, Expression expression, ResolvedVersions versions, int id) {
    PreparedExpression parity =
        prepare(versions.toList().stream().map(SegmentVersion::segment).collect(joining(" XOR ")));
    var cells = new OperandCells(versions.getSegmentCount(), 1);
    return startCheck(
        createRequest(context, parity, versions, new int[] {id}, cells, true),
        _ -> {
          byte[] values = new byte[versions.getSegmentCount()];
          List<Boolean> members = new ArrayList<>();
          for (int i = 0; i < values.length; i++) {
            values[i] = cells.getCell(i, 0);
            members.add(values[i] == Expression.TRUE);
          }
          return new Explanation(
              versions, expression.evaluate(values, id) == Expression.TRUE, members);
        });
  }
}
