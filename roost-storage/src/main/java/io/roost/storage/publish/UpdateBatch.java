package io.roost.storage.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.bitmap.SegmentObject;
import io.roost.protocol.RoostException;
import io.roost.storage.metadata.AbortFilter;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.TokenNames;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.StoreException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Publishes additions to and removals from one segment as one version. Each gets the outcome that
 * it would get if they were published one by one, in order. Not thread-safe.
 *
 * <p>Each attempt is an ordinary load on a fixed base. The updates move to a newer base, as far as
 * {@link RebaseRules} allow, only after proof that the attempt lost and can never commit.
 *
 * <p>Invariant: an attempt includes an update only if no version up to its base has its {@linkplain
 * LoadLookup stored id}. {@link Publisher#beginUpdate} searches the versions that exist then, and
 * each attempt searches the others. So a stored id wins once, in whichever batches and processes it
 * is repeated.
 */
public final class UpdateBatch {
  /** As many bytes as the source and notes of any load may take in UTF-8. */
  private static final int MAX_NOTE_BYTES = 3 * LoadOptions.MAX_ANNOTATION_LENGTH;

  private final SegmentPublisher publisher;
  private final List<PendingUpdate> updates = new ArrayList<>();

  /** By stored id, the versions that loads of this batch won outside it. */
  private final Map<String, VersionRecord> repeats = new HashMap<>();

  private final Set<String> sources = new HashSet<>();

  /**
   * At least the length of the shared notes and of all sources and token names, with their
   * separators.
   */
  private long annotationLength;

  private long noteBytes;
  private long idCount;

  /** The base of the first attempt, or null. */
  private @Nullable CommittedBase previous;

  private Consumer<CommittedBase> onCommit = _ -> {};

  UpdateBatch(SegmentPublisher publisher, PendingUpdate first) {
    this.publisher = publisher;
    annotationLength =
        (long) first.options.notes().toString().length() + TokenNames.NOTES.toString().length();
    appendUpdate(first);
  }

  /** Takes {@code update}, unless the batch is full or cannot share a version with it. */
  public boolean tryAdd(PendingUpdate update) {
    boolean isAccepted =
        update.getSegment().equals(publisher.segment)
            && idCount + update.getChange().getIdCount() <= UpdateIds.MAX_ID_COUNT
            && noteBytes + update.formatEntry().getBytes(UTF_8).length <= MAX_NOTE_BYTES
            && annotationLength + getAnnotationLength(update) <= LoadOptions.MAX_ANNOTATION_LENGTH
            && update.getSharedNotes().equals(updates.getFirst().getSharedNotes());
    if (isAccepted) {
      appendUpdate(update);
    }
    return isAccepted;
  }

  /**
   * Overlaps this batch with its neighbors in a stream. Call it before {@link #publishUpdates}.
   *
   * @param previous what the segment's previous batch in this process passed to its {@code
   *     onCommit}, or null
   * @param onCommit runs after each commit and before its announcement. It must not block.
   */
  public void setPipeline(@Nullable CommittedBase previous, Consumer<CommittedBase> onCommit) {
    this.previous = previous;
    this.onCommit = onCommit;
  }

  /**
   * Gives every update its result.
   *
   * @param beforeAttempt may call {@link #tryAdd} for updates that have arrived meanwhile
   */
  public void publishUpdates(Runnable beforeAttempt) {
    try {
      for (int lossCount = 0; !listPending().isEmpty(); lossCount++) {
        publisher.rules.checkLossCount(lossCount);
        attemptVersion(beforeAttempt);
      }
    } catch (RuntimeException | Error failure) {
      listPending()
          .forEach(update -> update.result.completeExceptionally(describeFailure(update, failure)));
    }
  }

  private void appendUpdate(PendingUpdate update) {
    noteBytes += update.formatEntry().getBytes(UTF_8).length;
    idCount += update.getChange().getIdCount();
    annotationLength += getAnnotationLength(update);
    sources.add(update.options.source());
    updates.add(update);
  }

  private int getAnnotationLength(PendingUpdate update) {
    String source = update.options.source();
    return TokenNames.NOTES.stream().mapToInt(note -> update.getTokenEntry(note).length() + 2).sum()
        + (sources.contains(source) ? 0 : source.length() + 1);
  }

  private List<PendingUpdate> listPending() {
    return updates.stream().filter(update -> !update.result.isDone()).toList();
  }

  private void attemptVersion(Runnable beforeAttempt) {
    // A repeat needs no base object.
    boolean needsObject =
        listPending().stream().anyMatch(update -> update.lookup.committed() == null);
    Map<PendingUpdate, BatchPlan.Refusal> refusals;
    try (LockedBase base = new LockedBase(publisher, needsObject, previous)) {
      previous = null;
      try {
        refusals = publishOnBase(base, beforeAttempt);
      } catch (AttemptLostException _) {
        base.recordLoss();
        return;
      }
    }
    reportRefusals(refusals);
  }

  /** Returns the refusals, which are reported after the lock is released. */
  private Map<PendingUpdate, BatchPlan.Refusal> publishOnBase(
      LockedBase base, Runnable beforeAttempt) {
    Map<PendingUpdate, BatchPlan.Refusal> refusals = Map.of();
    base.readBase();
    beforeAttempt.run();
    base.requirePosition(
        updates.stream().mapToLong(update -> update.searchedVersion).max().orElseThrow(),
        updates.stream().mapToLong(update -> update.startRevision).max().orElseThrow());
    List<PendingUpdate> candidates = selectCandidates(base);
    if (candidates.size() == 1 && !candidates.getFirst().hasEvents()) {
      publishAlone(base, candidates.getFirst());
    } else if (!candidates.isEmpty()) {
      refusals = publishPlan(base, candidates);
    }
    if (listPending().stream().anyMatch(this::isRepeat)) {
      VersionRecord record = repeats.values().iterator().next();
      LoadLookup lookup = LoadLookup.createUnused(record.loadId()).withCommitted(record);
      var _ = base.createLoad(LoadOptions.DEFAULT, lookup).repeatVersion(_ -> true);
      acknowledgeUpdates(null);
    }
    return refusals;
  }

  private boolean isRepeat(PendingUpdate update) {
    return repeats.containsKey(update.lookup.storedId());
  }

  /** Finds the repeats, fails what the base does not allow, and returns the other updates. */
  private List<PendingUpdate> selectCandidates(LockedBase base) {
    Pointer pointer = base.getPointer();
    List<PendingUpdate> pending = listPending();
    new LookupRefresher(publisher, pointer).refreshLookups(pending);
    repeats.clear();
    for (PendingUpdate update : listPending()) {
      Optional.ofNullable(update.lookup.committed())
          .ifPresent(record -> repeats.put(update.lookup.storedId(), record));
    }
    publisher.rules.checkUpdates(
        pointer,
        listUncommitted(),
        base.getKnownUpdates(),
        (update, failure) -> update.result.completeExceptionally(failure));
    return listUncommitted();
  }

  private List<PendingUpdate> listUncommitted() {
    return listPending().stream().filter(update -> update.lookup.committed() == null).toList();
  }

  /** Publishes a version with the load id of {@code update}. Returns false if that was refused. */
  private boolean publishAlone(LockedBase base, PendingUpdate update) {
    Load load = base.createUpdate(update.options.withStartVersion(null), update.lookup, onCommit);
    try {
      // The update compares the content itself, so a reused load id fails only its own request.
      VersionRecord record = load.publishUpdate(update.getChange(), _ -> true);
      update.isOriginal = load.hasUploaded(record);
      acceptVersion(base, record);
      return true;
    } catch (RoostException failure) {
      if (failure instanceof AttemptLostException
          || failure instanceof OutcomeUnknownException
          || failure instanceof StoreException) {
        throw failure;
      }
      update.result.completeExceptionally(failure);
      return false;
    }
  }

  /** Publishes the updates that pass their guards, and returns the refusals of the others. */
  private Map<PendingUpdate, BatchPlan.Refusal> publishPlan(
      LockedBase base, List<PendingUpdate> candidates) {
    SegmentObject baseIds = base.readObject();
    BatchPlan plan = createPlan(base.getPointer(), baseIds, candidates);
    List<PendingUpdate> accepted = plan.listAccepted();
    // The record of a single load identifies it by the applied ids, which lack superseded events.
    if (accepted.size() == 1 && !accepted.getFirst().hasEvents()) {
      // Another attempt of its load id may win instead, with other ids or further updates. So the
      // next attempt finds the conflicts, in the version that has committed.
      return publishAlone(base, accepted.getFirst()) ? plan.getRefusals() : Map.of();
    }
    if (!accepted.isEmpty()) {
      Consumer<Pointer> guard =
          pointer -> {
            if (!pointer.settings().hasSameGuards(plan.getPointer().settings())
                && !createPlan(pointer, baseIds, candidates).listAccepted().equals(accepted)) {
              throw new AttemptLostException("an abort or a policy change concerns the batch");
            }
          };
      VersionRecord record = publishCombined(base, accepted, plan.sumAccepted(), guard);
      accepted.forEach(update -> update.isOriginal = true);
      acceptVersion(base, record);
      reportConflicts(plan, record);
    }
    return plan.getRefusals();
  }

  private BatchPlan createPlan(
      Pointer pointer, SegmentObject baseIds, List<PendingUpdate> candidates) {
    AbortFilter filter = pointer.settings().aborts();
    publisher.environment.forEachInParallel(
        candidates.stream()
            .filter(update -> filter.mayContainLoad(update.lookup.loadId()))
            .toList(),
        AbortLog.PARALLELISM,
        update -> update.refreshAbort(pointer, publisher.aborts));
    return new BatchPlan(pointer, baseIds, candidates, publisher.events);
  }

  /** The version has a generated load id, and the sources and notes of {@code accepted}. */
  private VersionRecord publishCombined(
      LockedBase base, List<PendingUpdate> accepted, IdUpdate sum, Consumer<Pointer> guard) {
    publisher.loadIndex.createMarker();
    List<LoadOptions> allOptions = accepted.stream().map(update -> update.options).toList();
    Map<String, String> notes = new HashMap<>(allOptions.getFirst().notes());
    allOptions.forEach(options -> notes.entrySet().retainAll(options.notes().entrySet()));
    for (String note : TokenNames.NOTES) {
      String entries =
          TokenNames.formatNote(
              accepted.stream().map(update -> update.getTokenEntry(note)).toList());
      notes.compute(note, (_, _) -> entries.isEmpty() ? null : entries);
    }
    var options =
        new LoadOptions(
            null,
            null,
            null,
            allOptions.stream()
                .map(LoadOptions::source)
                .distinct()
                .collect(Collectors.joining(" ")),
            notes,
            true,
            allOptions.stream().anyMatch(LoadOptions::overridePolicy),
            false,
            null);
    return base.createUpdate(options, publisher.lookUpLoad(base.getPointer(), null), onCommit)
        .publishCombined(
            sum,
            accepted.stream().map(PendingUpdate::formatEntry).collect(Collectors.joining()),
            guard);
  }

  /** The announcement of {@code record} covers the versions of the repeats too. */
  private void acceptVersion(LockedBase base, VersionRecord record) {
    base.recordResult(record);
    acknowledgeUpdates(record);
  }

  /** Acknowledges the repeats, and the loads of {@code record}. */
  private void acknowledgeUpdates(@Nullable VersionRecord record) {
    for (PendingUpdate update : listPending()) {
      VersionRecord won = repeats.getOrDefault(update.lookup.storedId(), record);
      if (won != null
          && won.containsLoad(update.lookup.storedId())
          && (update.isOriginal || !update.lookup.isTakenIn(won))) {
        update.result.complete(won);
      }
    }
  }

  private void reportConflicts(BatchPlan plan, VersionRecord record) {
    plan.getConflictingIds()
        .forEach((removal, id) ->
            removal.result.completeExceptionally(
                publisher.rules.createAdditionConflict(removal, id, record.version())));
  }

  /** A load that another attempt has committed stays pending, and becomes a repeat. */
  private void reportRefusals(Map<PendingUpdate, BatchPlan.Refusal> refusals) {
    // A generated load id has no other attempt.
    List<AbortLog.Abort> aborts =
        refusals.entrySet().stream()
            .filter(refusal -> refusal.getKey().options.loadId() != null)
            .map(refusal ->
                new AbortLog.Abort(refusal.getKey().lookup.name(), refusal.getValue().record()))
            .toList();
    Map<LoadName, LoadLookup> lookups =
        aborts.isEmpty() ? Map.of() : publisher.aborts.abortLoads(aborts);
    refusals.forEach((update, refusal) -> {
      if (lookups.getOrDefault(update.lookup.name(), update.lookup).committed() == null) {
        update.result.completeExceptionally(refusal.error());
      }
    });
  }

  /** Gives an unknown outcome the update's own load id. */
  private Throwable describeFailure(PendingUpdate update, Throwable failure) {
    VersionRecord repeat = repeats.get(update.lookup.storedId());
    if (failure instanceof OutcomeUnknownException unknown
        && unknown.getCause() instanceof RuntimeException cause) {
      long baseVersion = repeat == null ? unknown.getBaseVersion() : repeat.version() - 1;
      return new OutcomeUnknownException(
          publisher.segment, baseVersion, update.lookup.loadId(), cause);
    }
    return repeat != null && failure instanceof RuntimeException cause
        ? new OutcomeUnknownException(
            publisher.segment, repeat.version() - 1, update.lookup.loadId(), cause)
        : failure;
  }
}
