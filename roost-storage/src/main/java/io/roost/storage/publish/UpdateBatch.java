package io.roost.storage.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.IdSetBuilder;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.metadata.CombinedLoads;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.metadata.VersionRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Publishes additions to one segment, and at most one removal, as one version. Not thread-safe.
 *
 * <p>Each attempt is an ordinary load on a fixed base. The updates move to a newer base, as far as
 * {@link RebaseRules} allow, only after a conflict, which proves that the attempt lost and can
 * never commit. The removal shares no id with the additions, so their order does not matter and the
 * version shows each.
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

  /** At least the length of the shared notes and of all sources, with their separators. */
  private long annotationLength;

  private long noteBytes;
  private long idCount;

  UpdateBatch(SegmentPublisher publisher, PendingUpdate first) {
    this.publisher = publisher;
    annotationLength = first.options.notes().toString().length();
    appendUpdate(first);
  }

  /** Takes {@code update}, unless the batch is full or cannot share a version with it. */
  public boolean tryAdd(PendingUpdate update) {
    boolean isAccepted =
        update.getSegment().equals(publisher.segment)
            && idCount + update.getChange().getIdCount() <= UpdateIds.MAX_ID_COUNT
            && noteBytes + update.formatEntry().getBytes(UTF_8).length <= MAX_NOTE_BYTES
            && (sources.contains(update.options.source())
                || annotationLength + update.options.source().length()
                    <= LoadOptions.MAX_ANNOTATION_LENGTH)
            && updates.stream().allMatch(update::canShareVersion);
    if (isAccepted) {
      appendUpdate(update);
    }
    return isAccepted;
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
    if (sources.add(update.options.source())) {
      annotationLength += update.options.source().length() + 1;
    }
    updates.add(update);
  }

  private List<PendingUpdate> listPending() {
    return updates.stream().filter(update -> !update.result.isDone()).toList();
  }

  private void attemptVersion(Runnable beforeAttempt) {
    // A repeat needs no base object.
    boolean needsObject =
        listPending().stream().anyMatch(update -> update.lookup.committed() == null);
    try (LockedBase base = new LockedBase(publisher)) {
      base.readBase(needsObject);
      beforeAttempt.run();
      base.requireVersion(
          updates.stream().mapToLong(update -> update.searchedVersion).max().orElseThrow());
      List<PendingUpdate> selected = selectUpdates(base.getPointer());
      Map<String, VersionRecord> versions = new HashMap<>(repeats);
      if (!selected.isEmpty()) {
        VersionRecord record = tryPublishVersion(base, selected);
        if (record == null) {
          return;
        }
        base.recordResult(record);
        selected.forEach(update -> versions.put(update.lookup.storedId(), record));
      } else if (!repeats.isEmpty()) {
        VersionRecord record = repeats.values().iterator().next();
        LoadLookup lookup = LoadLookup.createUnused(record.loadId()).withCommitted(record);
        var _ = base.createLoad(LoadOptions.DEFAULT, lookup).repeatVersion(_ -> true);
      }
      for (PendingUpdate update : updates) {
        // If another run of the removal's load id won, its version lacks this batch's additions.
        Optional.ofNullable(versions.get(update.lookup.storedId()))
            .filter(record -> record.containsLoad(update.lookup.storedId()))
            .ifPresent(update::acknowledgeVersion);
      }
    }
  }

  /** Finds the repeats, fails what the base does not allow, and returns one update per other id. */
  private List<PendingUpdate> selectUpdates(Pointer pointer) {
    List<PendingUpdate> pending = listPending();
    new LookupRefresher(publisher, pointer).refreshLookups(pending);
    publisher.environment.forEachInParallel(
        pending,
        SegmentPublisher.HISTORY_READ_PARALLELISM,
        update -> update.checkOrigin(pointer, publisher.rules));
    repeats.clear();
    Map<String, PendingUpdate> selected = new LinkedHashMap<>();
    for (PendingUpdate update : listPending()) {
      VersionRecord committed = update.lookup.committed();
      if (committed != null) {
        repeats.put(update.lookup.storedId(), committed);
        continue;
      }
      try {
        update.checkBase(pointer, publisher.rules);
        selected.putIfAbsent(update.lookup.storedId(), update);
      } catch (RoostException failure) {
        update.result.completeExceptionally(failure);
      }
    }
    return List.copyOf(selected.values());
  }

  /** Returns null if the attempt has provably lost, or if its removal was refused or dropped. */
  private @Nullable VersionRecord tryPublishVersion(LockedBase base, List<PendingUpdate> selected) {
    PendingUpdate removal =
        selected.stream().filter(update -> update.getChange().hasRemoval()).findAny().orElse(null);
    try {
      return publishVersion(base, selected, selected.size() == 1 ? selected.getFirst() : removal);
    } catch (RoostException failure) {
      if (removal != null
          && (failure.getCode() == ErrorCode.GUARD_REFUSED
              || failure instanceof LoadDroppedException)) {
        removal.result.completeExceptionally(failure);
      } else if (failure.getCode() != ErrorCode.CONFLICT) {
        throw failure;
      }
      return null;
    }
  }

  /** The version has the load id and options of {@code owner}, or else a generated load id. */
  private VersionRecord publishVersion(
      LockedBase base, List<PendingUpdate> selected, @Nullable PendingUpdate owner) {
    Map<String, String> notes = new HashMap<>();
    IdUpdate change = selected.getFirst().getChange();
    if (selected.size() > 1) {
      publisher.loadIndex.createMarker();
      change =
          IdUpdate.of(uniteAdditions(selected), owner == null ? null : owner.getChange().removed());
      notes.put(
          CombinedLoads.NOTE,
          selected.stream()
              .filter(update -> !update.equals(owner))
              .map(PendingUpdate::formatEntry)
              .collect(Collectors.joining()));
    }
    notes.put(VersionKind.UPDATE_NOTE, (owner == null ? change : owner.getChange()).summary());
    String source =
        selected.stream()
            .map(update -> update.options.source())
            .distinct()
            .collect(Collectors.joining(" "));
    LoadOptions options =
        (owner == null ? selected.getFirst() : owner)
            .options
            .withStartVersion(null)
            .withSource(source);
    // Each update compares the content itself, so a reused load id fails only its own request.
    Load load =
        owner == null
            ? base.createLoad(
                options.withAllowEmpty(true), publisher.lookUpLoad(base.getPointer(), null))
            : base.createLoad(options, owner.lookup);
    return load.publishUpdate(change, notes, _ -> true);
  }

  private static IdSet uniteAdditions(List<PendingUpdate> selected) {
    IdSetBuilder union = new IdSetBuilder();
    try {
      for (PendingUpdate update : selected) {
        union.addAll(update.getChange().added());
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return union.build();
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
