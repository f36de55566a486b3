package io.roost.query.check;

import static io.roost.protocol.Expression.UNKNOWN;
import static java.util.Objects.requireNonNull;

import io.roost.cache.SegmentCache;
import io.roost.protocol.Expression;
import io.roost.protocol.RoostException;
import io.roost.query.version.PreparedExpression;
import io.roost.query.version.RequestedVersions;
import io.roost.query.version.ResolvedVersions;
import io.roost.query.version.VersionResolver;
import io.roost.storage.SegmentVersion;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Answers checks from the local cache without allocating. One thread owns an instance, and all of
 * that thread's connections can share it.
 *
 * <p>The cache's probe results have the same encoding as {@link Expression}'s three truth values.
 */
public final class Checker {
  /** The number of probes whose memory accesses overlap. */
  private static final int PROBE_BATCH_SIZE = 128;

  private final CheckEngine engine;
  private final VersionResolver resolver;
  private final SegmentCache cache;

  /** Operand values of the last check: one row of segments for each id. */
  private final byte[] values = new byte[CheckEngine.MAX_INLINE_PROBE_COUNT];

  private final boolean[] members = new boolean[CheckEngine.MAX_INLINE_PROBE_COUNT];
  private @Nullable ResolvedVersions lastVersions;

  private final SegmentVersion[] probeVersions = new SegmentVersion[PROBE_BATCH_SIZE];
  private final int[] probeIds = new int[PROBE_BATCH_SIZE];
  private final int[] probeIndexes = new int[PROBE_BATCH_SIZE];
  private final byte[] probeResults = new byte[PROBE_BATCH_SIZE];

  Checker(CheckEngine engine) {
    this.engine = engine;
    this.resolver = engine.resolver;
    this.cache = engine.cache;
  }

  /**
   * Checks the first {@code idCount} of {@code ids}. No argument is retained.
   *
   * @param client the identity of the caller, for fair shares
   * @param mayForward false for a request that was forwarded, which this reader answers alone
   * @return null if the local cache decided every id; {@link #getMembers} and {@link #getVersions}
   *     then hold the answer until the next call. Otherwise, the future answer or refusal.
   */
  public @Nullable CompletableFuture<CheckResult> check(
      Object client,
      PreparedExpression prepared,
      RequestedVersions requested,
      int[] ids,
      int idCount,
      boolean mayForward) {
    ResolvedVersions versions;
    try {
      versions = resolver.tryResolve(prepared, requested);
    } catch (RoostException refusal) {
      return CompletableFuture.failedFuture(refusal);
    }
    if (versions == null || (long) idCount * versions.getSegmentCount() > values.length) {
      return engine.check(client, prepared, requested, Arrays.copyOf(ids, idCount), mayForward);
    }
    Expression expression = prepared.getExpression();
    PeerRouter router = engine.getRouter(mayForward);
    boolean isDecided = true;
    for (int i = 0; i < idCount; i++) {
      byte result = engine.probeSegments(expression, versions, ids[i], values, i);
      members[i] = result == Expression.TRUE;
      isDecided &= result != UNKNOWN;
    }
    lastVersions = versions;
    return isDecided
        ? null
        : engine.startCheck(
            new CheckRequest(
                client, !mayForward, router, expression, versions, Arrays.copyOf(ids, idCount)),
            Arrays.copyOf(values, idCount * versions.getSegmentCount()));
  }

  /** Returns the answers of the last synchronous check by id index. The array may be longer. */
  public boolean[] getMembers() {
    return members;
  }

  /** Returns the versions that the last synchronous check read. */
  public ResolvedVersions getVersions() {
    return requireNonNull(lastVersions);
  }

  /**
   * Answers a pipeline of independent checks that have all arrived, with one clock reading and
   * overlapping memory accesses.
   *
   * @param results receives {@link Expression#TRUE}, {@link Expression#FALSE}, or {@link
   *     Expression#UNKNOWN} for a check that {@link CheckEngine#check} must answer or refuse
   */
  public void checkAll(PreparedExpression[] expressions, int[] ids, int count, byte[] results) {
    long nowNanos = resolver.getTimeSource().nanoTime();
    long nowMillis = resolver.getTimeSource().currentTimeMillis();
    PreparedExpression previous = null;
    ResolvedVersions versions = null;
    int probeCount = 0;
    for (int i = 0; i < count; i++) {
      PreparedExpression prepared = expressions[i];
      if (!prepared.equals(previous)) {
        previous = prepared;
        versions = resolveOrNull(prepared, nowNanos, nowMillis);
      }
      if (versions == null) {
        results[i] = UNKNOWN;
      } else if (!prepared.isSingleOperand()) {
        results[i] = engine.probeSegments(prepared.getExpression(), versions, ids[i], values, 0);
      } else {
        probeVersions[probeCount] = versions.getVersion(0);
        probeIds[probeCount] = ids[i];
        probeIndexes[probeCount++] = i;
        if (probeCount == PROBE_BATCH_SIZE) {
          flushProbes(probeCount, results);
          probeCount = 0;
        }
      }
    }
    flushProbes(probeCount, results);
  }

  private @Nullable ResolvedVersions resolveOrNull(
      PreparedExpression prepared, long nowNanos, long nowMillis) {
    try {
      return resolver.tryResolve(prepared, RequestedVersions.NONE, nowNanos, nowMillis);
    } catch (RoostException _) {
      // The caller repeats the check alone, which reports the refusal.
      return null;
    }
  }

  private void flushProbes(int probeCount, byte[] results) {
    cache.probeAll(probeVersions, probeIds, probeCount, probeResults);
    for (int i = 0; i < probeCount; i++) {
      results[probeIndexes[i]] = probeResults[i];
    }
  }
}
