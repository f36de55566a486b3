package io.roost.storage.publish;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.IdSetBuilder;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.metadata.CombinedLoads;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Publishes additions to one segment, and at most one removal, as one version. Not thread-safe.
 *
 * <p>Each attempt is an ordinary load on a fixed base. The additions move to a newer base only
 * after a conflict, which proves that the attempt lost and can never commit. A removal gets that
 * conflict. It shares no id with the additions, so their order does not matter and the version
 * shows each.
 *
 * <p>Invariant: an attempt includes an update only if no version up to its base has that load id,
 * and no version since the update's start is a tombstone. {@link Publisher#beginUpdate} searches
 * the versions before the start, and each attempt searches the others. So a load id wins once, in
 * whichever batches and processes it is repeated.
 */
public final class UpdateBatch {
  private static final int MAX_ATTEMPT_COUNT = 64;
  private static final int MAX_SOURCE_LENGTH = 1024;
  private static final int HISTORY_READ_PARALLELISM = 32;

  /** As many bytes as the source and notes of any load may take in UTF-8. */
  private static final int MAX_NOTE_BYTES = 3 * LoadOptions.MAX_ANNOTATION_LENGTH;

  /** Bounds the memory of the union. A larger update is published alone. */
  private static final int MAX_COMBINED_ID_COUNT = 1 << 20;

  private final SegmentPublisher publisher;
  private final List<PendingUpdate> updates = new ArrayList<>();

  /** The versions that load ids of this batch won outside it. */
  private final Map<String, VersionRecord> repeats = new HashMap<>();

  private @Nullable PendingUpdate removal;
  private long noteBytes;
  private long idCount;

  UpdateBatch(SegmentPublisher publisher, PendingUpdate first) {
    this.publisher = publisher;
    appendUpdate(first);
  }

  /** Takes {@code update}, unless the batch is full or cannot share a version with it. */
  public boolean tryAdd(PendingUpdate update) {
    boolean isAccepted =
        update.getSegment().equals(publisher.segment)
            && idCount + update.getChange().getIdCount() <= MAX_COMBINED_ID_COUNT
            && noteBytes + update.formatEntry().getBytes(UTF_8).length <= MAX_NOTE_BYTES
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
      for (int attemptCount = 0; !listPending().isEmpty(); attemptCount++) {
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw new RoostException(
              ErrorCode.OVERLOADED,
              "other loads replaced the base of an addition to %s %d times"
                  .formatted(publisher.segment, attemptCount));
        }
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
    removal = update.getChange().hasRemoval() ? update : removal;
    updates.add(update);
  }

  private List<PendingUpdate> listPending() {
    return updates.stream().filter(update -> !update.result.isDone()).toList();
  }

  private void attemptVersion(Runnable beforeAttempt) {
    // A repeat needs no base object.
    boolean needsObject = listPending().stream().anyMatch(update -> update.repeatedVersion == 0);
    try (LockedBase base = new LockedBase(publisher)) {
      base.readBase(needsObject);
      beforeAttempt.run();
      base.requireVersion(
          updates.stream().mapToLong(update -> update.startVersion).max().orElseThrow());
      List<PendingUpdate> selected = selectUpdates(base.getPointer());
      Map<String, VersionRecord> versions = new HashMap<>(repeats);
      if (!selected.isEmpty()) {
        VersionRecord record = tryPublishVersion(base, selected);
        if (record == null) {
          return;
        }
        base.recordResult(record);
        selected.forEach(update -> versions.put(update.loadId, record));
      } else if (!repeats.isEmpty()) {
        VersionRecord record = repeats.values().iterator().next();
        var _ = base.createLoad(LoadOptions.DEFAULT, record).repeatVersion(_ -> true);
      }
      for (PendingUpdate update : updates) {
        // If another run of the removal's load id won, its version lacks this batch's additions.
        Optional.ofNullable(versions.get(update.loadId))
            .filter(record -> record.containsLoad(update.loadId))
            .ifPresent(update::acknowledgeVersion);
      }
    }
  }

  /** Finds the repeats, fails what a deletion has ended, and returns one update per other id. */
  private List<PendingUpdate> selectUpdates(Pointer pointer) {
    List<PendingUpdate> pending = listPending();
    Map<String, VersionRecord> winners = new HashMap<>();
    long deletedVersion = 0;
    for (VersionRecord record : readRecords(pointer, pending)) {
      winners.putIfAbsent(record.loadId(), record);
      CombinedLoads.listLoadIds(record).forEach(loadId -> winners.putIfAbsent(loadId, record));
      if (record.isDeleted() && !record.isSkipped()) {
        deletedVersion = record.version();
      }
    }
    repeats.clear();
    Map<String, PendingUpdate> selected = new LinkedHashMap<>();
    for (PendingUpdate update : pending) {
      VersionRecord winner = winners.get(update.loadId);
      if (winner != null) {
        repeats.put(update.loadId, winner);
      } else if (deletedVersion > update.startVersion) {
        update.result.completeExceptionally(
            new RoostException(
                ErrorCode.SEGMENT_NOT_FOUND,
                "segment %s was deleted at version %d, after this load started at version %d"
                    .formatted(publisher.segment, deletedVersion, update.startVersion)));
      } else if (update.getStartData() == null || pointer.getData() == null) {
        update.result.completeExceptionally(Load.createMissingBaseError(publisher.segment));
      } else {
        selected.putIfAbsent(update.loadId, update);
      }
    }
    return List.copyOf(selected.values());
  }

  /** Includes each start version, because the pointer that showed it was not verified. */
  private Collection<VersionRecord> readRecords(Pointer pointer, List<PendingUpdate> pending) {
    long firstVersion =
        pending.stream()
            .mapToLong(update -> update.startVersion)
            .reduce(pointer.getVersion(), Math::min);
    Map<Long, VersionRecord> records = new ConcurrentSkipListMap<>();
    publisher.environment.forEachInParallel(
        LongStream.concat(
                LongStream.rangeClosed(firstVersion, pointer.getVersion()),
                pending.stream().mapToLong(update -> update.repeatedVersion))
            .filter(version -> version >= 1 && version <= pointer.getVersion())
            .distinct()
            .boxed()
            .toList(),
        HISTORY_READ_PARALLELISM,
        version -> records.put(version, publisher.metadata.readRecordOrLost(pointer, version)));
    return records.values();
  }

  /** Returns null if the attempt has provably failed for a reason that ends only a removal. */
  private @Nullable VersionRecord tryPublishVersion(LockedBase base, List<PendingUpdate> selected) {
    PendingUpdate selectedRemoval = removal != null && selected.contains(removal) ? removal : null;
    try {
      return publishVersion(
          base, selected, selected.size() == 1 ? selected.getFirst() : selectedRemoval);
    } catch (RoostException failure) {
      boolean isRemovalRefused =
          selectedRemoval != null && failure.getCode() == ErrorCode.GUARD_REFUSED;
      if (failure.getCode() != ErrorCode.CONFLICT && !isRemovalRefused) {
        throw failure;
      }
      if (selectedRemoval != null) {
        selectedRemoval.result.completeExceptionally(failure);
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
      publisher.loadIndex.createMarker(base.getPointer().getVersion());
      change =
          IdUpdate.of(uniteAdditions(selected), owner == null ? null : owner.getChange().removed());
      notes.put(
          CombinedLoads.NOTE,
          selected.stream()
              .filter(update -> !update.equals(owner))
              .map(PendingUpdate::formatEntry)
              .collect(Collectors.joining()));
    }
    notes.put(IdUpdate.NOTE, (owner == null ? change : owner.getChange()).summary());
    // Each update compares the content itself, so a reused load id fails only its own request.
    return base.createLoad(owner == null ? combineOptions(selected) : owner.options, null)
        .publishUpdate(change, notes, _ -> true);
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

  private static LoadOptions combineOptions(List<PendingUpdate> additions) {
    LoadOptions options =
        additions.getFirst().options.withLoadId(null).withSource("").withAllowEmpty(true);
    String sources =
        additions.stream()
            .map(update -> update.options.source())
            .distinct()
            .collect(Collectors.joining(" "));
    int freeLength = LoadOptions.MAX_ANNOTATION_LENGTH - options.notes().toString().length();
    return options.withSource(
        sources.substring(
            0, Math.clamp(freeLength, 0, Math.min(sources.length(), MAX_SOURCE_LENGTH))));
  }

  /** Gives an unknown outcome the update's own load id. */
  private Throwable describeFailure(PendingUpdate update, Throwable failure) {
    VersionRecord repeat = repeats.get(update.loadId);
    if (failure instanceof OutcomeUnknownException unknown
        && unknown.getCause() instanceof RuntimeException cause) {
      long baseVersion = repeat == null ? unknown.getBaseVersion() : repeat.version() - 1;
      return new OutcomeUnknownException(publisher.segment, baseVersion, update.loadId, cause);
    }
    return repeat != null && failure instanceof RuntimeException cause
        ? new OutcomeUnknownException(publisher.segment, repeat.version() - 1, update.loadId, cause)
        : failure;
  }
}
