package io.roost.storage.publish;

import io.roost.storage.ConditionCheckingStore;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.SendTime;
import io.roost.storage.metadata.VersionGaps;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.StoredObject;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;

/**
 * Selects a load's start version: the latest one whose loads were all sent before the load arrived.
 * Thread-safe.
 *
 * <p>Every pointer read ends after the arrival, so {@link VersionTimeline} must prove that order. A
 * version without a proof counts as later, which can cost a conflict but no data. Wall clocks
 * decide only for an addition, which undoes nothing if it starts late, and where no proof can
 * exist: the version has no {@link SendTime} or a very short one, or the process had not observed
 * the segment before the load. The {@link StoreClock} must then confirm that order, so one wrong
 * clock loses nothing.
 */
final class StartSelector {
  /** A read that takes longer has met a fault or a pause. */
  private static final long MAX_PROMPT_NANOS = SegmentPublisher.HEDGE_DELAY.toNanos();

  /** A cold or busy process cannot read a pointer within a shorter load, as on a local store. */
  private static final long MIN_USEFUL_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  /** The store rounds its times to seconds, and may take them from different servers. */
  private static final Duration STORE_TIME_ERROR = Duration.ofSeconds(2);

  /** A store that is younger than this, and than one of its versions, counts as a copy. */
  private static final Duration NEW_COPY_AGE = Duration.ofSeconds(30);

  private final SegmentPublisher publisher;
  private final StartRecords records;

  StartSelector(SegmentPublisher publisher) {
    this.publisher = publisher;
    this.records = new StartRecords(publisher);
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
      boolean isKnownVersion = options.startVersion() != null && version <= pointer.getVersion();
      long recorded =
          resolveStart(options.loadId(), version, pointer, origin.isDryRun(), isKnownVersion);
      version = options.startVersion() == null ? recorded : Math.min(version, recorded);
    }
    return options.withStartVersion(version).withOrigin(origin.markStarted());
  }

  /** As {@link #fixStart}, for a load that a client has not sent yet. */
  StartQuery.Result answerQuery(StartQuery query, Pointer pointer, long readStartNanos) {
    StartQuery.Result found = findStart(query, pointer, readStartNanos);
    if (query.loadId() == null || query.isAddition()) {
      return found;
    }
    long version = resolveStart(query.loadId(), found.version(), pointer, false, false);
    return new StartQuery.Result(
        version, version <= found.version() ? found.sentNanos() : publisher.getNanoTime());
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

  /**
   * Returns the recorded start of {@code loadId}.
   *
   * @param isKnownVersion whether the caller named {@code version}, and {@code pointer} has it
   */
  private long resolveStart(
      String loadId, long version, Pointer pointer, boolean isDryRun, boolean isKnownVersion) {
    // A damaged pointer or a caller's mistake must not leave a wrong start behind.
    Runnable check =
        () ->
            RebaseRules.checkVersionExists(
                publisher.readPointer().getPointer(), "start_version", version);
    long recorded = records.resolveStart(loadId, version, isDryRun, isKnownVersion ? null : check);
    // A backup may hold the start record of a version that it lacks.
    return recorded > pointer.getVersion()
            && recorded > publisher.readPointer().getPointer().getVersion()
        ? version
        : recorded;
  }

  /** Returns a time by which {@code version} had committed, unless the store's clock has jumped. */
  private long readCommitNanos(long version) {
    Duration age = readStoredAges(version).max(Comparator.naturalOrder()).orElseThrow();
    return publisher.getNanoTime() - age.minus(STORE_TIME_ERROR).toNanos();
  }

  /**
   * Returns false if the loads of {@code record} may follow {@code nanos} on the store's clock.
   * Without a send time on that clock, the time of its commit decides.
   */
  private boolean precedesOnStoreClock(VersionRecord record, long nanos) {
    // A measurement's error can exceed a very short load, which then counts as sent earlier.
    long toleranceNanos =
        Math.max(
            0,
            MIN_USEFUL_AGE_NANOS - SendTime.parseNote(record).map(SendTime::ageNanos).orElse(0L));
    return SendTime.parseStoreMillis(record)
        .map(millis -> publisher.timeline.storeClock.hadReached(millis, nanos + toleranceNanos))
        .orElseGet(() -> readCommitNanos(record.version()) <= nanos || isNewCopy(record));
  }

  /** Returns false if wall clocks call {@code record} older than the store's clock allows. */
  private boolean matchesStoreTime(VersionRecord record) {
    Duration minAge = publisher.timeline.estimateAge(record).minus(STORE_TIME_ERROR);
    return minAge.isNegative()
        || readStoredAges(record.version()).anyMatch(age -> age.compareTo(minAge) >= 0)
        || isNewCopy(record);
  }

  /** A copy's times are those of the copying, so they cannot confirm the age of {@code record}. */
  private boolean isNewCopy(VersionRecord record) {
    Duration minAge = publisher.timeline.estimateAge(record).minus(STORE_TIME_ERROR);
    return readStoredAge(ConditionCheckingStore.PROBE_KEY).toMillis()
        < Math.min(minAge.toMillis(), NEW_COPY_AGE.toMillis());
  }

  /** Lazily reads lower bounds of the age of {@code version} on the store's clock. */
  private Stream<Duration> readStoredAges(long version) {
    // Both keys were last written at or after the commit. Release f3adcc0 wrote no record.
    return Stream.of(
            VersionRecord.getKey(publisher.segment, version), Pointer.getKey(publisher.segment))
        .map(this::readStoredAge);
  }

  /** Returns zero if {@code key} is missing. */
  private Duration readStoredAge(String key) {
    return publisher
        .metadata
        .readObject(key, StoredObject::lastModified)
        .map(time ->
            Duration.between(
                time, publisher.environment.createRetrier().call(publisher.store::getStoreTime)))
        .orElse(Duration.ZERO);
  }

  private StartQuery.Result findStart(StartQuery query, Pointer pointer, long readStartNanos) {
    long promptNanos = publisher.getNanoTime() - MAX_PROMPT_NANOS;
    boolean isPromptCommand = !publisher.timeline.followsCatalog() && promptNanos < readStartNanos;
    long observedVersion =
        publisher.timeline.findObservedVersion(publisher.segment, query.callNanos());
    LongUnaryOperator sendTimes =
        version -> {
          VersionRecord record =
              MetadataReader.ignoreCorruption(
                      () -> publisher.metadata.readRecordOrLost(pointer, version))
                  .orElseGet(() -> VersionRecord.createLost(publisher.segment, version));
          long estimatedNanos = publisher.timeline.estimateSentNanos(record, query.callNanos());
          if (query.isAddition()) {
            return estimatedNanos;
          }
          // A command compares the commit time, so a skew below the load's duration does no harm.
          Duration minAge =
              Duration.ofNanos(isPromptCommand ? publisher.getNanoTime() - query.callNanos() : 0);
          boolean acceptsEstimate =
              publisher.timeline.estimateAge(record).compareTo(minAge) >= 0
                  && (isPromptCommand
                      || SendTime.parseNote(record).map(SendTime::ageNanos).orElse(0L)
                          < MIN_USEFUL_AGE_NANOS);
          long sentNanos = publisher.timeline.getSentNanos(record);
          if (acceptsEstimate) {
            long wallNanos =
                publisher.timeline.estimateSentNanos(
                    record, isPromptCommand ? query.callNanos() : promptNanos);
            if (wallNanos < sentNanos
                && wallNanos <= query.callNanos()
                && precedesOnStoreClock(record, query.callNanos())
                && matchesStoreTime(record)) {
              return wallNanos;
            }
          }
          boolean needsStoreTime =
              observedVersion == 0
                  && sentNanos > query.callNanos()
                  && estimatedNanos <= query.callNanos();
          return needsStoreTime ? readCommitNanos(version) : sentNanos;
        };

    VersionGaps gaps = pointer.gaps();
    long highVersion = gaps.roundDown(Math.min(pointer.getVersion(), query.maxVersion()));
    // The search tests the observed version too, because the result needs its send time.
    long lowVersion =
        Math.max(query.minVersion(), gaps.getPredecessor(Math.min(observedVersion, highVersion)));
    var found = new StartQuery.Result(Math.min(lowVersion, highVersion), publisher.getNanoTime());
    // The steps grow from the current version, so the usual search stays in the short history.
    for (long step = 0; found.version() < highVersion; step = 2 * step + 1) {
      long version =
          gaps.roundUp(
              Math.max(highVersion - step, Math.ceilDiv(found.version() + highVersion, 2)));
      long sentNanos = sendTimes.applyAsLong(version);
      if (sentNanos <= query.callNanos()) {
        found = new StartQuery.Result(version, sentNanos);
      } else {
        highVersion = gaps.getPredecessor(version);
      }
    }
    return found;
  }
}
