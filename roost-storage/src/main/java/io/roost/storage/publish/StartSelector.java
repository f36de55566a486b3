package io.roost.storage.publish;

import static java.util.Objects.requireNonNull;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.ConditionCheckingStore;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.SendTime;
import io.roost.storage.metadata.StartRecord;
import io.roost.storage.metadata.VersionGaps;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.StoredObject;
import java.time.Duration;
import java.util.Comparator;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
   * @param isRemoval whether the load removes ids without a guard or an event time
   * @param pointer the result of a read that began at {@code readStartNanos} and has just ended
   */
  LoadOptions fixStart(
      LoadOptions options, boolean isRemoval, Pointer pointer, long readStartNanos) {
    LoadOrigin origin = options.resolveOrigin(readStartNanos);
    LoadName name = options.getLoadName();
    if (options.namesBase()) {
      return fixBase(options, requireNonNull(name), pointer, origin.isDryRun())
          .withOrigin(origin.markStarted());
    }
    Long named = options.startVersion();
    long version =
        named == null
            ? findStart(
                    new StartQuery(origin.arrivalNanos(), 0, Long.MAX_VALUE, false),
                    pointer,
                    readStartNanos)
                .version()
            : named;
    // A conflict must not be reported for a start version that can still come to exist.
    if (named != null
        && named > pointer.getVersion()
        && !options.hasStartRecord()
        && !hasWon(name)) {
      checkVersionExists("start_version", named);
    }
    if (name != null) {
      boolean dropsAdditions =
          options.baseVersion() == null
              && (isRemoval || (options.allowRemovals() && !pointer.policy().usesEventTime()));
      // Base 0 conflicts with a version that has ids, so no repeat may start at that version.
      long offered = options.baseVersion() != null && pointer.getData() != null ? 0 : version;
      Runnable check =
          named == null
              ? () -> checkDefaultStart(name, offered, dropsAdditions)
              : () -> checkVersionExists("start_version", named);
      boolean isKnownVersion = named != null && named <= pointer.getVersion();
      long recorded =
          resolveStart(name, offered, pointer, origin.isDryRun(), isKnownVersion ? null : check);
      version = named == null ? recorded : Math.min(version, recorded);
    }
    return options.withStartVersion(version).withOrigin(origin.markStarted());
  }

  /** Returns {@code options} with a base that does not follow the first attempt's start. */
  private LoadOptions fixBase(LoadOptions options, LoadName name, Pointer known, boolean isDryRun) {
    long base = requireNonNull(options.baseVersion());
    Pointer pointer = base > known.getVersion() ? publisher.readPointer().getPointer() : known;
    if (base > pointer.getVersion() && hasWon(name)) {
      return options;
    }
    RebaseRules.checkVersionExists(pointer, "base", base);
    StartRecord first = records.resolveStart(name, base, true, isDryRun, null);
    // A backup may hold the start record of a version that it lacks.
    if (first.version() > base || pointer.gaps().containsVersion(first.version())) {
      return options;
    }
    // As in restoreGuard.
    boolean isGuarded =
        !first.isBase() && base == pointer.getVersion() && pointer.getData() != null;
    return options
        .withBaseVersion(isGuarded ? null : (Long) first.version())
        .withStartVersion(first.version());
  }

  /** As {@link #fixStart}, for a load that a client has not sent yet. */
  StartQuery.Result answerQuery(StartQuery query, Pointer pointer, long readStartNanos) {
    StartQuery.Result found = findStart(query, pointer, readStartNanos);
    LoadName name = query.loadName();
    if (name == null || query.isAddition()) {
      return found;
    }
    Runnable check = () -> checkDefaultStart(name, found.version(), query.isRemoval());
    long version = resolveStart(name, found.version(), pointer, false, check);
    return new StartQuery.Result(
        version, version <= found.version() ? found.sentNanos() : publisher.getNanoTime());
  }

  /**
   * Turns the base of a generated load id's repeat back into its start version. An unknown outcome
   * reports a base, and naming it must not waive a guard that bound the first attempt.
   */
  LoadOptions restoreGuard(LoadOptions options, Pointer pointer) {
    Long base = options.baseVersion();
    boolean isRepeat =
        base != null
            && base == pointer.getVersion()
            && pointer.getData() != null
            && options.loadId() != null
            && GeneratedLoadIds.hasUnnamedBase(options.loadId(), base);
    return isRepeat ? options.withBaseVersion(null).withStartVersion(base) : options;
  }

  /** Returns the recorded start of {@code name}. See {@link StartRecords#resolveStart}. */
  private long resolveStart(
      LoadName name, long version, Pointer pointer, boolean isDryRun, @Nullable Runnable check) {
    long recorded = records.resolveStart(name, version, false, isDryRun, check).version();
    // A backup may hold the start record of a version that it lacks.
    return recorded > pointer.getVersion()
            && recorded > publisher.readPointer().getPointer().getVersion()
        ? version
        : recorded;
  }

  /**
   * Fails unless {@code version}, which the caller did not name, may be recorded as its start.
   * Nothing shows whether an earlier attempt failed before it reached the store, so any addition
   * may follow that attempt.
   */
  private void checkDefaultStart(LoadName name, long version, boolean dropsAdditions) {
    Pointer pointer = checkVersionExists("start_version", version);
    if (dropsAdditions
        && pointer.getData() != null
        && MetadataReader.ignoreCorruption(
                () -> publisher.links.findLatest(pointer, 0, VersionKind.ADDITION).isPresent())
            .orElse(true)
        && !publisher.lookUpLoad(pointer, name).hasWon()) {
      throw new RoostException(
          ErrorCode.PRECONDITION_REQUIRED,
          "%s has had additions, which a late repeat of load id %s could undo. Pass the version that was current before you read the input as --start-version (start_version in a client, NAME@VERSION in publish-all), and keep it in repeats; or omit the load id"
              .formatted(publisher.segment, name.loadId()));
    }
  }

  /** A damaged pointer or a caller's mistake must not leave a wrong start behind. */
  private Pointer checkVersionExists(String parameter, long version) {
    Pointer pointer = publisher.readPointer().getPointer();
    RebaseRules.checkVersionExists(pointer, parameter, version);
    return pointer;
  }

  private boolean hasWon(@Nullable LoadName name) {
    return publisher.lookUpLoad(publisher.readPointer().getPointer(), name).hasWon();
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
