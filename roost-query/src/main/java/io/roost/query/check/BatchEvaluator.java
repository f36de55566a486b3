package io.roost.query.check;

import static java.util.Objects.requireNonNull;

import io.roost.cache.BatchProber;
import io.roost.protocol.Arguments;
import io.roost.protocol.Expression;
import io.roost.protocol.Ids;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.query.admission.Cancellation;
import io.roost.query.plan.PlanNode;
import io.roost.query.version.PreparedExpression;
import io.roost.query.version.RequestedVersions;
import io.roost.query.version.ResolvedVersions;
import io.roost.storage.SegmentVersion;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The entry point of every protocol's checks. It answers from the local cache on the calling
 * thread, and passes to the {@link CheckEngine} what misses or would occupy that thread for long.
 * One thread owns an instance, and all of that thread's connections can share it.
 */
public final class BatchEvaluator {
  /** The ids times the operands of the batches that one read may probe, which takes about 1 ms. */
  public static final int MAX_SLICE_CELL_COUNT = 32_768;

  private final CheckEngine engine;
  private final CellProber prober;
  private final OperandCells cells =
      new OperandCells(1, MAX_SLICE_CELL_COUNT + Long.SIZE * Expression.MAX_OPERANDS);
  private final long[] members = new long[OperandCells.getWordCount(Ids.MAX_BATCH_SIZE)];
  private @Nullable ResolvedVersions lastVersions;
  private int remainingCellCount = MAX_SLICE_CELL_COUNT;

  // The checks of a pipeline that have one operand.
  private final SegmentVersion[] probeVersions = new SegmentVersion[BatchProber.MAX_ID_COUNT];
  private final int[] probeIds = new int[BatchProber.MAX_ID_COUNT];
  private final int[] probeIndexes = new int[BatchProber.MAX_ID_COUNT];
  private final byte[] probeResults = new byte[BatchProber.MAX_ID_COUNT];

  BatchEvaluator(CheckEngine engine) {
    this.engine = engine;
    this.prober = new CellProber(engine.cache);
  }

  /** Call before the requests of each read. Batches beyond its slice run on other threads. */
  public void startRead() {
    remainingCellCount = MAX_SLICE_CELL_COUNT;
  }

  /**
   * Checks the first {@code idCount} of {@code ids}. No argument is retained, and a cached single
   * check allocates nothing.
   *
   * @param context is called at most once, and only for a check that must wait
   * @param mayForward false for a request that was forwarded, which this reader answers alone
   * @return null if the local cache decided every id; {@link #getMembers} and {@link #getVersions}
   *     then hold the answer until the next call. Otherwise, the future answer or refusal.
   */
  public @Nullable CompletableFuture<CheckResult> check(
      Supplier<RequestContext> context,
      PreparedExpression prepared,
      RequestedVersions requested,
      int[] ids,
      int idCount,
      boolean mayForward) {
    int operandCount = prepared.getExpression().getOperandCount();
    ResolvedVersions versions;
    try {
      versions = engine.resolver.tryResolve(prepared, requested);
    } catch (RoostException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
    if (versions == null || !tryReserveCells(idCount, operandCount)) {
      return engine.check(
          context.get(), prepared, requested, Arrays.copyOf(ids, idCount), mayForward);
    }
    if (evaluateIds(prepared, versions, ids, idCount)) {
      lastVersions = versions;
      return null;
    }
    RequestContext missContext = context.get();
    RoostException refusal =
        idCount > 1
            ? engine.misses.findHeapRefusal(missContext, versions, idCount, !mayForward)
            : engine.findMissRefusal(missContext, versions, ids[0], mayForward);
    if (refusal != null) {
      return CompletableFuture.failedFuture(refusal);
    }
    return engine.finishCheck(
        engine.createRequest(
            missContext, prepared, versions, Arrays.copyOf(ids, idCount), cells.copy(), mayForward),
        CheckRequest::toResult);
  }

  /** Evaluates another reader's {@link CheckPart} alone. It then owns both arrays. */
  public CompletableFuture<PartResult> checkPart(
      RequestContext context,
      PreparedExpression prepared,
      RequestedVersions requested,
      int[] ids,
      long[] cellWords) {
    int operandCount = prepared.getExpression().getOperandCount();
    int wordCount = OperandCells.getLength(operandCount, ids.length);
    Arguments.checkRange("the number of cell words", cellWords.length, wordCount, wordCount);
    var partCells = new OperandCells(operandCount, ids.length, cellWords);
    ResolvedVersions versions = tryResolve(prepared, requested);
    if (versions == null || !tryReserveCells(ids.length, operandCount)) {
      return Cancellation.composeStages(
          engine.resolveVersions(context, prepared, requested, ids.length, false),
          resolved ->
              engine.startCheck(
                  engine.createRequest(context, prepared, resolved, ids, partCells, false),
                  CheckRequest::toPartResult));
    }
    CheckRequest request = engine.createRequest(context, prepared, versions, ids, partCells, false);
    CheckEngine.probeWords(prober, request, 0, partCells.getWordCount());
    return engine.finishCheck(request, CheckRequest::toPartResult);
  }

  /** Returns the answers of the last synchronous check, as in {@link CheckResult#members}. */
  public long[] getMembers() {
    return members;
  }

  public boolean isMember(int index) {
    return (members[index >>> 6] >>> index & 1) != 0;
  }

  /** Returns the versions that the last synchronous check read. */
  public ResolvedVersions getVersions() {
    return requireNonNull(lastVersions);
  }

  /** Returns the versions of a check that has arrived, or null if {@link #check} must handle it. */
  public @Nullable ResolvedVersions tryResolve(
      PreparedExpression prepared, RequestedVersions requested) {
    try {
      return engine.resolver.tryResolve(prepared, requested);
    } catch (RoostException _) {
      return null;
    }
  }

  /** Sets {@link #tryResolve}'s current versions of each check, with one reading of the clocks. */
  @SuppressWarnings("ReferenceEquality")
  public void resolveAll(
      PreparedExpression[] expressions, int count, @Nullable ResolvedVersions[] versions) {
    long nowNanos = engine.resolver.getTimeSource().nanoTime();
    long nowMillis = engine.resolver.getTimeSource().currentTimeMillis();
    for (int i = 0; i < count; i++) {
      try {
        versions[i] =
            i > 0 && expressions[i] == expressions[i - 1]
                ? versions[i - 1]
                : engine.resolver.tryResolve(
                    expressions[i], RequestedVersions.NONE, nowNanos, nowMillis);
      } catch (RoostException _) {
        versions[i] = null;
      }
    }
  }

  /**
   * Answers independent checks of one expression, at the indexes {@code start..end - 1}.
   *
   * @param results receives {@link Expression#TRUE}, {@link Expression#FALSE}, or {@link
   *     Expression#UNKNOWN} for a check that needs {@link CheckEngine#checkResolved}
   */
  public void checkEach(
      PreparedExpression prepared,
      ResolvedVersions versions,
      int[] ids,
      int start,
      int end,
      byte[] results) {
    for (int count; start < end; start += count) {
      count =
          Math.min(end - start, MAX_SLICE_CELL_COUNT / prepared.getExpression().getOperandCount());
      probeCells(prepared, versions, ids, start, count, false);
      cells.evaluateRows(prepared.getPlan(), results, start);
    }
  }

  /**
   * As {@link #checkEach}, for up to {@link BatchProber#MAX_ID_COUNT} checks of any expressions. A
   * check without {@code versions} gives {@link Expression#UNKNOWN}.
   */
  @SuppressWarnings("ReferenceEquality")
  public void checkAll(
      PreparedExpression[] expressions,
      @Nullable ResolvedVersions[] versions,
      int[] ids,
      int count,
      byte[] results) {
    int probeCount = 0;
    for (int start = 0, end = 0; start < count; start = end) {
      ResolvedVersions resolved = versions[start];
      while (end < count && versions[end] == resolved && expressions[end] == expressions[start]) {
        end++;
      }
      if (resolved == null) {
        Arrays.fill(results, start, end, Expression.UNKNOWN);
      } else if (expressions[start].getPlan().kind != PlanNode.Kind.OPERAND || count == 1) {
        checkEach(expressions[start], resolved, ids, start, end, results);
      } else {
        for (int i = start; i < end; i++, probeCount++) {
          probeVersions[probeCount] = resolved.getVersion(0);
          probeIds[probeCount] = ids[i];
          probeIndexes[probeCount] = i;
        }
      }
    }
    if (probeCount > 0) {
      prober.getProber().probeAll(probeVersions, probeIds, probeCount, probeResults);
    }
    for (int i = 0; i < probeCount; i++) {
      results[probeIndexes[i]] = probeResults[i];
    }
  }

  private boolean tryReserveCells(int idCount, int operandCount) {
    int cellCount = idCount < CellProber.MIN_STAGED_ID_COUNT ? 0 : idCount * operandCount;
    boolean isReserved = cellCount <= remainingCellCount;
    remainingCellCount -= isReserved ? cellCount : 0;
    return isReserved;
  }

  /** Returns whether the cache decides every id. If not, {@link #cells} has what is known. */
  private boolean evaluateIds(
      PreparedExpression prepared, ResolvedVersions versions, int[] ids, int count) {
    PlanNode plan = prepared.getPlan();
    if (count == 1 && plan.kind == PlanNode.Kind.OPERAND) {
      members[0] = engine.cache.probe(versions.getVersion(0), ids[0]);
      cells.reset(1, 1);
      return members[0] != Expression.UNKNOWN;
    }
    probeCells(prepared, versions, ids, 0, count, count > 1);
    return cells.evaluateRows(plan, members);
  }

  private void probeCells(
      PreparedExpression prepared,
      ResolvedVersions versions,
      int[] ids,
      int start,
      int count,
      boolean isBatch) {
    cells.reset(prepared.getExpression().getOperandCount(), count);
    prober.probeCells(
        prepared.getPlan(), versions, ids, start, cells, 0, cells.getWordCount(), isBatch);
  }
}
