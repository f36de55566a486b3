package io.roost.storage.publish;

import static java.util.Objects.requireNonNull;

import io.roost.protocol.RoostException;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.AbortFilter;
import io.roost.storage.metadata.AbortRecord;
import io.roost.storage.metadata.CombinedLoads;
import io.roost.storage.metadata.Events;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.TokenNames;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.VersionRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A load that adds or removes ids and names no base. It is applied to whichever version is current
 * when it commits. If it only adds, it never conflicts; a removal conflicts with a version after
 * its start that may have added one of its ids, unless it has an event time. Set its change, then
 * publish it in an {@link UpdateBatch}.
 */
public final class PendingUpdate {
  final LoadOptions options;
  final CompletableFuture<VersionRecord> result = new CompletableFuture<>();
  final long startVersion;

  /** The revision of the pointer after the update's arrival. No older policy may decide it. */
  final long startRevision;

  /** The version as of which {@code lookup} holds. The first comes from an unverified pointer. */
  long searchedVersion;

  /** Each attempt of the batch brings it up to that attempt's base. */
  LoadLookup lookup;

  /** Whether the update's own attempt has won, so that its content needs no comparison. */
  boolean isOriginal;

  private final UpdateMatcher matcher;
  private final String segment;
  private final @Nullable SegmentVersion startData;

  /** No version after the start and up to this one conflicts with the removal. */
  long checkedVersion;

  /** The filter as of which {@code abort} holds. */
  private AbortFilter checkedAborts = AbortFilter.EMPTY;

  private @Nullable AbortRecord abort;

  private @Nullable IdUpdate change;
  private @Nullable PendingEvents events;
  private @Nullable UpdateIds namedIds;

  /** The events that the batch's latest plan applies. */
  @Nullable Events appliedEvents;

  PendingUpdate(
      Pointer pointer,
      long startVersion,
      LoadLookup lookup,
      LoadOptions options,
      UpdateMatcher matcher) {
    this.matcher = matcher;
    this.segment = pointer.segment();
    this.startVersion = startVersion;
    this.startRevision = pointer.revision();
    this.checkedVersion = startVersion;
    this.searchedVersion = pointer.getVersion();
    this.startData = pointer.getData();
    this.lookup = lookup;
    this.options = options;
  }

  public String getSegment() {
    return segment;
  }

  /** Returns the object that was current at the start, or null for a new or deleted segment. */
  public @Nullable SegmentVersion getStartData() {
    return startData;
  }

  public void setChange(IdUpdate change) {
    this.change = change;
    events = change.events() == null ? null : new PendingEvents(change.events());
  }

  /** Returns the events that nothing superseded. Call it after {@link #awaitResult}. */
  public Events getAppliedEvents() {
    return requireNonNull(appliedEvents, "the update has no event times, or is a repeat");
  }

  /** Sets what the history lists of an update whose change omits some of its request's events. */
  public void setNamedIds(UpdateIds ids) {
    namedIds = ids;
  }

  UpdateIds listNamedIds() {
    return namedIds == null ? getChange().listIds() : namedIds;
  }

  boolean hasEvents() {
    return events != null;
  }

  PendingEvents getEvents() {
    return requireNonNull(events, "the update has no event times");
  }

  /** Waits for the batch that took this update. See {@link Publisher} for the outcomes. */
  public VersionRecord awaitResult() {
    StorageEnvironment.joinFuture(result);
    VersionRecord record = result.join();
    // The comparison may read the store, so it runs on the caller's thread and not on the batch's.
    if (!isOriginal && !matcher.matchesLoad(getChange(), record, lookup.storedId())) {
      throw lookup.createReuseError(record);
    }
    return record;
  }

  IdUpdate getChange() {
    return requireNonNull(change, "setChange was not called");
  }

  /** Applies the rules of every uncommitted update. See {@link RebaseRules#checkUpdates}. */
  void checkBase(Pointer pointer, RebaseRules rules) {
    lookup.checkReplay(getChange(), matcher);
    rules.checkNoDeletion(pointer, startVersion);
    if (startData == null || pointer.getData() == null) {
      throw Load.createMissingBaseError(segment);
    }
    LoadOrigin origin = options.origin();
    if (origin != null && lookup.undone() != null && rules.hasRollback(pointer, startVersion)) {
      origin.replayCheck().run();
    }
  }

  /** Looks for a record that aborts this update on {@code pointer}. */
  void refreshAbort(Pointer pointer, AbortLog aborts) {
    if (!pointer.settings().aborts().equals(checkedAborts)) {
      abort =
          aborts
              .findAbort(pointer, lookup.name(), options, getChange()::describeContent, getChange())
              .orElse(null);
      checkedAborts = pointer.settings().aborts();
    }
  }

  @Nullable AbortRecord getAbort() {
    return abort;
  }

  AbortRecord createRefusal(RoostException error) {
    return AbortLog.createRefusal(
        lookup.loadId(), options.describeRequest(getChange().describeContent()), error);
  }

  /** Returns this load's entry in one of {@link TokenNames#NOTES}, or the empty string. */
  String getTokenEntry(String note) {
    Map<String, String> notes = options.notes();
    return notes.containsKey(TokenNames.NOTE) ? notes.getOrDefault(note, "") : "";
  }

  /** Omits the token's notes, and a writer's {@code mode}, which each load's summary shows too. */
  Map<String, String> getSharedNotes() {
    Map<String, String> notes = new HashMap<>(options.notes());
    TokenNames.NOTES.forEach(notes::remove);
    notes.remove("mode");
    return notes;
  }

  String formatEntry() {
    return CombinedLoads.formatEntry(lookup.storedId(), getChange().summary());
  }
}
