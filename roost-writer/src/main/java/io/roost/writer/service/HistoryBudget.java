package io.roost.writer.service;

import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.metadata.VersionRecord;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;

/** Bounds the store reads, the heap and the load slots of history requests. Thread-safe. */
final class HistoryBudget {
  /** Each runs 64 store reads at a time. */
  static final int MAX_RUNNING_COUNT = 4;

  static final int MAX_REQUEST_COUNT = 48;

  /** Enough for 100 of the largest records. */
  static final int MAX_NOTE_LENGTH = 32 << 20;

  private static final int QUEUE_TIMEOUT_SECONDS = 30;
  private static final int RETRY_AFTER_MILLIS = 1000;

  private final Semaphore requestPermits = new Semaphore(MAX_REQUEST_COUNT);
  private final Semaphore runningPermits = new Semaphore(MAX_RUNNING_COUNT, true);
  private final AtomicLong totalNoteLength = new AtomicLong();

  /** Runs {@code read}, which must pass each record to its argument before it retains it. */
  <T> T runRead(Function<Consumer<VersionRecord>, T> read) {
    if (!requestPermits.tryAcquire()) {
      throw createRefusal(MAX_REQUEST_COUNT + " history requests");
    }
    try {
      if (!runningPermits.tryAcquire(QUEUE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
        throw createRefusal(MAX_RUNNING_COUNT + " running history requests");
      }
      var pageNoteLength = new AtomicLong();
      try {
        return read.apply(record -> chargeRecord(record, pageNoteLength));
      } finally {
        totalNoteLength.addAndGet(-pageNoteLength.get());
        runningPermits.release();
      }
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
      throw RoostException.from(interruption);
    } finally {
      requestPermits.release();
    }
  }

  private void chargeRecord(VersionRecord record, AtomicLong pageNoteLength) {
    int length =
        record.notes().entrySet().stream()
                .mapToInt(note -> note.getKey().length() + note.getValue().length())
                .sum()
            + record.source().length();
    pageNoteLength.addAndGet(length);
    long totalLength = totalNoteLength.addAndGet(length);
    if (totalLength <= MAX_NOTE_LENGTH) {
      return;
    }
    // Another thread of this page may have added to the total meanwhile.
    if (pageNoteLength.get() > MAX_NOTE_LENGTH) {
      throw Arguments.createError(
          "The notes and combined load ids of this history page exceed "
              + MAX_NOTE_LENGTH
              + " characters. Pass a smaller limit.");
    }
    throw createRefusal(MAX_NOTE_LENGTH + " characters of history notes");
  }

  private static RoostException createRefusal(String limit) {
    return new RoostException(
        ErrorCode.OVERLOADED,
        "The writer is at its limit of " + limit,
        RETRY_AFTER_MILLIS,
        Map.of(),
        null);
  }
}
