package io.roost.storage.publish;

import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.SendTime;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/**
 * Selects a load's start version: the latest one whose loads were all sent before the load arrived.
 * Thread-safe.
 *
 * <p>Every pointer read ends after the arrival, so {@link VersionTimeline} must prove that order. A
 * version without a proof counts as later, which can cost a conflict but no data. Wall clocks
 * decide in only three cases. An addition undoes nothing if it starts late. In the other two, no
 * proof can exist, and the store must have answered promptly: the version has no {@link SendTime},
 * or the process, such as a command, observes nothing before its load.
 */
final class StartSelector {
  /** Shorter than the timeout after which a request without a response is repeated. */
  private static final long MAX_PROMPT_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final SegmentPublisher publisher;
  private final StartRecords records;
  private volatile long lastFailureNanos = Long.MIN_VALUE;

  StartSelector(SegmentPublisher publisher) {
    this.publisher = publisher;
    this.records = new StartRecords(publisher);
  }

  /** Returns a view of {@code retrier} that reports failed attempts to this selector. */
  StoreRetrier observeFailures(StoreRetrier retrier) {
    return new StoreRetrier() {
      @Override
      public <T> T call(Supplier<T> request) {
        return retrier.call(() -> {
          try {
            return request.get();
          } catch (StoreException failure) {
            lastFailureNanos = publisher.getNanoTime();
            throw failure;
          }
        });
      }
    };
  }

  /**
   * Returns {@code options} with the start version of their load's first attempt.
   *
   * @param pointer the result of a read that began at {@code readStartNanos} and has just ended
   */
  LoadOptions fixStart(LoadOptions options, Pointer pointer, long readStartNanos) {
    LoadOrigin origin = options.resolveOrigin(readStartNanos);
    Long version = options.startVersion();
    if (version == null) {
      var query = new StartQuery(origin.arrivalNanos(), 0, Long.MAX_VALUE, false, null);
      version = findStart(query, pointer, readStartNanos).version();
    }
    if (options.loadId() != null) {
      version = mergeStart(options.loadId(), version, origin.isDryRun());
    }
    return options.withStartVersion(version).withOrigin(origin.markStarted());
  }

  /** As {@link #fixStart}, for a load that a client has not sent yet. */
  StartQuery.Result answerQuery(StartQuery query, Pointer pointer, long readStartNanos) {
    StartQuery.Result found = findStart(query, pointer, readStartNanos);
    return query.loadId() == null || query.isAddition()
        ? found
        : new StartQuery.Result(
            mergeStart(query.loadId(), found.version(), false), found.sentNanos());
  }

  /**
   * Turns the base of a repeat back into its start version. An unknown outcome reports a base, and
   * naming it must not waive a guard that bound the first attempt.
   */
  LoadOptions restoreGuard(LoadOptions options, Pointer pointer) {
    Long base = options.baseVersion();
    boolean isRepeat =
        base != null
            && base == pointer.getVersion()
            && pointer.getData() != null
            && options.loadId() != null
            && records.hasUnnamedBase(options.loadId(), base);
    return isRepeat ? options.withBaseVersion(null).withStartVersion(base) : options;
  }

  private long mergeStart(String loadId, long version, boolean isDryRun) {
    if (GeneratedLoadIds.findStartVersion(loadId).isEmpty()) {
      var _ = publisher.readPointer(); // A damaged pointer must not leave a wrong start behind.
    }
    return records.mergeStart(loadId, version, isDryRun);
  }

  private StartQuery.Result findStart(StartQuery query, Pointer pointer, long readStartNanos) {
    long promptNanos = publisher.getNanoTime() - MAX_PROMPT_NANOS;
    boolean isPrompt = lastFailureNanos < readStartNanos || promptNanos <= readStartNanos;
    boolean acceptsEstimate =
        query.isAddition() || (isPrompt && !publisher.timeline.followsCatalog());
    LongUnaryOperator sendTimes =
        version -> {
          VersionRecord record =
              MetadataReader.ignoreCorruption(
                      () -> publisher.metadata.readRecordOrLost(pointer, version))
                  .orElseGet(() -> VersionRecord.createLost(publisher.segment, version));
          if (acceptsEstimate) {
            return publisher.timeline.estimateSentNanos(record, query.callNanos());
          }
          return SendTime.parseNote(record).isPresent()
              ? publisher.timeline.getSentNanos(record)
              : publisher.timeline.estimateSentNanos(record, promptNanos);
        };

    long highVersion = Math.min(pointer.getVersion(), query.maxVersion());
    long observedVersion =
        publisher.timeline.findObservedVersion(publisher.segment, query.callNanos());
    // The search tests the observed version too, because the result needs its send time.
    long lowVersion = Math.max(query.minVersion(), Math.min(observedVersion, highVersion) - 1);
    var found = new StartQuery.Result(Math.min(lowVersion, highVersion), publisher.getNanoTime());
    // The steps grow from the current version, so the usual search stays in the short history.
    for (long step = 0; found.version() < highVersion; step = 2 * step + 1) {
      long version = Math.max(highVersion - step, Math.ceilDiv(found.version() + highVersion, 2));
      long sentNanos = sendTimes.applyAsLong(version);
      if (sentNanos <= query.callNanos()) {
        found = new StartQuery.Result(version, sentNanos);
      } else {
        highVersion = version - 1;
      }
    }
    return found;
  }
}
