package io.roost.reader;

import io.roost.protocol.RoostException;
import io.roost.storage.SegmentVersion;
import io.roost.storage.VirtualThreads;
import io.roost.storage.metadata.ChangeRecord;
import io.roost.storage.metadata.ChangeSet;
import io.roost.storage.store.ObjectStore;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Reads change sets. A version's prefetch waits for that, so a read is hedged and ends early. */
record ChangeSetReader(ObjectStore store) {
  private static final int TIMEOUT_MILLIS = 500;
  private static final Executor HEDGE_EXECUTOR =
      CompletableFuture.delayedExecutor(150, TimeUnit.MILLISECONDS, VirtualThreads::startThread);

  /** Returns empty if the record is missing or corrupt, or if the store does not answer. */
  CompletableFuture<Optional<ChangeRecord>> readRecord(SegmentVersion version) {
    var result = new CompletableFuture<Optional<ChangeRecord>>();
    Runnable attempt =
        () -> {
          try {
            if (!result.isDone()) {
              result.complete(
                  store
                      .get(ChangeSet.getKey(version.getObjectKey()))
                      .map(object -> ChangeRecord.decode(version, object.content())));
            }
          } catch (RoostException failure) {
            if (!failure.getCode().isRetryable()) {
              result.complete(Optional.empty());
            }
          }
        };
    VirtualThreads.startThread(attempt);
    HEDGE_EXECUTOR.execute(attempt);
    return result.completeOnTimeout(Optional.empty(), TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }
}
