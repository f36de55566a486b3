package io.roost.storage;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Distinguishes corrupt stored bytes from responses that were damaged in transit. Stored bytes fail
 * every read with the same message, which includes their checksum.
 *
 * @param readCount the number of consecutive identical failures that proves corruption
 * @param interval the delay before a read is repeated
 * @param usesStoreChecksum whether the corrupt bytes must also match the store's own checksum
 */
public record CorruptionCheck(int readCount, Duration interval, boolean usesStoreChecksum) {
  public static final CorruptionCheck IMMEDIATE = new CorruptionCheck(4, Duration.ZERO, false);

  /**
   * For a result that can discard a version. Without a checksum, it outlasts 2 s of identical
   * damage in transit.
   */
  public static final CorruptionCheck EXTENDED =
      new CorruptionCheck(32, Duration.ofMillis(65), true);

  /**
   * For an object whose replacement an operator has requested. A store that serves a damaged disk
   * block under its old checksum would never pass {@link #EXTENDED}.
   */
  public static final CorruptionCheck REPEATED =
      new CorruptionCheck(EXTENDED.readCount, EXTENDED.interval, false);

  /** Tells an enclosing check not to repeat the read. */
  private static final class ConfirmedCorruptionException extends RoostException {
    ConfirmedCorruptionException(RoostException failure) {
      super(ErrorCode.CORRUPT_DATA, failure.getMessage(), failure.getCause());
    }
  }

  /** As below, and repeats a read that seems corrupt on a {@link ChecksumVerifyingStore}. */
  <T> T readVerified(
      StorageEnvironment environment, ObjectStore store, Function<ObjectStore, T> read) {
    try {
      return readVerified(environment, () -> read.apply(store));
    } catch (ConfirmedCorruptionException failure) {
      if (!usesStoreChecksum || failure.getCause() instanceof StoreException) {
        throw failure;
      }
      try {
        return read.apply(new ChecksumVerifyingStore(store));
      } catch (RoostException last) {
        throw last.getCode() == ErrorCode.CORRUPT_DATA
            ? new ConfirmedCorruptionException(last)
            : last;
      }
    }
  }

  /** Fails with {@code store_unavailable} if the failures still differ after the retry timeout. */
  <T> T readVerified(StorageEnvironment environment, Supplier<T> read) {
    Backoff backoff = new Backoff(environment);
    String lastMessage = null;
    int failureCount = 0;
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return read.get();
      } catch (RoostException failure) {
        if (failure.getCode() != ErrorCode.CORRUPT_DATA
            || failure instanceof ConfirmedCorruptionException) {
          throw failure;
        }
        failureCount = Objects.equals(failure.getMessage(), lastMessage) ? failureCount + 1 : 1;
        lastMessage = failure.getMessage();
        // The store's own report of a missing or truncated object cannot come from damaged bytes.
        boolean isStoreReport = failure.getCause() instanceof StoreException;
        if (failureCount == (isStoreReport ? IMMEDIATE.readCount : readCount)) {
          throw new ConfirmedCorruptionException(failure);
        }
        if (failureCount == 1 && attemptCount >= IMMEDIATE.readCount) {
          backoff.sleepOrThrow(
              new StoreException(
                  StoreException.Kind.UNAVAILABLE,
                  "the store's responses are damaged in transit; the last read failed with: "
                      + failure.getMessage(),
                  failure));
        } else if (interval.isPositive()) {
          environment.time().sleep(interval);
        }
      }
    }
  }
}
