package io.roost.query.check;

import io.roost.protocol.Expression;
import io.roost.protocol.RoostException;
import io.roost.query.admission.Cancellation;
import io.roost.storage.SegmentVersion;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the single checks that one read of the local disk decides. That read costs less than the
 * routing and admission of a {@link PendingCheck}, so they have neither while few are in flight.
 * Thread-safe. See journal/decisions/dense-recovery.md.
 */
final class DiskChecks {
  /** With the next limit, this bounds the heap that no budget covers at about 1 MiB. */
  static final int MAX_CHECK_COUNT = 256;

  private static final int MAX_EXPRESSION_BYTES = 3 << 10;

  private final CheckEngine engine;
  private final Semaphore permits = new Semaphore(MAX_CHECK_COUNT);

  DiskChecks(CheckEngine engine) {
    this.engine = engine;
  }

  /** Returns null if the request needs a {@link PendingCheck}. */
  <T> @Nullable CompletableFuture<T> tryStartCheck(
      CheckRequest request, Function<CheckRequest, T> finisher) {
    if (request.ids().length != 1
        || request.prepared().getHeapBytes() > MAX_EXPRESSION_BYTES
        || engine.resolver.isNearOutage()) {
      return null;
    }
    int index = findOnlyRequiredOperand(request);
    if (index < 0) {
      return null;
    }
    SegmentVersion version = request.versions().getVersion(index);
    int id = request.ids()[0];
    if (!engine.misses.isOnDisk(version, id) || !permits.tryAcquire()) {
      return null;
    }
    CompletableFuture<Boolean> load = engine.cache.load(version, id);
    var result = new CompletableFuture<T>();
    var _ =
        load.handle((isMember, failure) -> {
          permits.release();
          if (failure != null) {
            return !result.isDone() && result.completeExceptionally(RoostException.from(failure));
          }
          try {
            request.cells().setCell(index, 0, isMember ? Expression.TRUE : Expression.FALSE);
            engine.resolver.checkStoreReachable();
            return result.complete(finisher.apply(request));
          } catch (RuntimeException error) {
            return result.completeExceptionally(error);
          }
        });
    engine.misses.observeIndirectMiss(version, id);
    return Cancellation.linkSource(result, load);
  }

  /** Returns its index, or -1 if none or several are required. */
  private static int findOnlyRequiredOperand(CheckRequest request) {
    long[] required = request.cells().findRequiredCells(request.prepared().getPlan());
    int onlyIndex = -1;
    for (int index = 0; index < required.length; index++) {
      if (required[index] != 0) {
        if (onlyIndex >= 0) {
          return -1;
        }
        onlyIndex = index;
      }
    }
    return onlyIndex;
  }
}
