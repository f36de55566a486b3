package io.roost.storage.publish;

import io.roost.bitmap.IdSetBuilder;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.evidence.VerifiedPointer;
import io.roost.storage.metadata.CombinedLoads;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;

/**
 * Publishes additions to one segment as one version. Not thread-safe.
 *
 * <p>Each attempt is an ordinary load on a fixed base. The batch moves to a newer base only after a
 * conflict, which proves that the attempt lost and can never commit.
 *
 * <p>Invariant: an attempt includes an addition only if no version up to its base has that load id,
 * and no version since the addition's start is a tombstone. {@link Publisher#beginAddition}
 * searches the versions before the start, and each attempt searches the others. So a load id wins
 * once, in whichever batches and processes it is repeated.
 */
public final class AdditionBatch {
  private static final int MAX_ATTEMPT_COUNT = 64;
  private static final int MAX_SOURCE_COUNT = 10;
  private static final int HISTORY_READ_PARALLELISM = 32;

  /** Bounds the memory of the union. A larger addition is published alone. */
  private static final int MAX_COMBINED_ID_COUNT = 1 << 20;

  private final SegmentPublisher publisher;
  private final List<Addition> additions = new ArrayList<>();

  /** The versions that load ids of this batch won outside it. */
  private final Map<String, VersionRecord> repeats = new HashMap<>();

  private final Set<String> sources = new LinkedHashSet<>();
  private long annotationLength;
  private long idCount;

  AdditionBatch(SegmentPublisher publisher, Addition first) {
    this.publisher = publisher;
    first
        .options
        .notes()
        .forEach((name, value) -> annotationLength += name.length() + (long) value.length());
    appendAddition(first);
  }

  /** Takes {@code addition}, unless the batch is full or has another segment or other notes. */
  public boolean tryAdd(Addition addition) {
    Addition first = additions.getFirst();
    boolean isAccepted =
        addition.getSegment().equals(first.getSegment())
            && addition.options.notes().equals(first.options.notes())
            && idCount + addition.getUpdate().added().getCardinality() <= MAX_COMBINED_ID_COUNT
            && annotationLength + getAnnotationLength(addition)
                <= LoadOptions.MAX_ANNOTATION_LENGTH;
    if (isAccepted) {
      appendAddition(addition);
    }
    return isAccepted;
  }

  /**
   * Gives every addition its result.
   *
   * @param beforeAttempt may call {@link #tryAdd} for additions that have arrived meanwhile
   */
  public void publishAdditions(Runnable beforeAttempt) {
    try {
      for (int attemptCount = 1; !attemptVersion(beforeAttempt); attemptCount++) {
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw new RoostException(
              ErrorCode.OVERLOADED,
              "other loads replaced the base of an addition to %s %d times"
                  .formatted(publisher.segment, attemptCount));
        }
      }
    } catch (RuntimeException | Error failure) {
      for (Addition addition : additions) {
        addition.result.completeExceptionally(describeFailure(addition, failure));
      }
    }
  }

  private void appendAddition(Addition addition) {
    annotationLength += getAnnotationLength(addition);
    idCount += addition.getUpdate().added().getCardinality();
    if (hasNewSource(addition)) {
      sources.add(addition.options.source());
    }
    additions.add(addition);
  }

  private boolean hasNewSource(Addition addition) {
    return sources.size() < MAX_SOURCE_COUNT && !sources.contains(addition.options.source());
  }

  private int getAnnotationLength(Addition addition) {
    return addition.formatEntry().length()
        + (hasNewSource(addition) ? addition.options.source().length() + 1 : 0);
  }

  /** Returns false if another load won the version. */
  private boolean attemptVersion(Runnable beforeAttempt) {
    var earlyRead =
        CompletableFuture.supplyAsync(publisher::readPointer, publisher.environment.executor());
    try (TicketLock.Lease lease = publisher.lock.acquireLease()) {
      StorageEnvironment.joinFuture(earlyRead);
      beforeAttempt.run();
      long knownVersion =
          additions.stream()
              .mapToLong(addition -> addition.startVersion)
              .reduce(lease.getObservedVersion(), Math::max);
      VerifiedPointer base =
          earlyRead.join().getPointer().getVersion() < knownVersion
              ? publisher.readPointer()
              : earlyRead.join();
      List<Addition> selected = selectAdditions(base.getPointer());
      Map<String, VersionRecord> versions = new HashMap<>(repeats);
      if (!selected.isEmpty()) {
        VersionRecord record = publishVersion(base, selected);
        lease.recordResult(record);
        selected.forEach(addition -> versions.put(addition.loadId, record));
      }
      if (selected.isEmpty() && !repeats.isEmpty()) {
        VersionRecord record = repeats.values().iterator().next();
        var _ = publisher.createLoad(base, LoadOptions.DEFAULT, record).repeatVersion(_ -> true);
      }
      for (Addition addition : additions) {
        Optional.ofNullable(versions.get(addition.loadId)).ifPresent(addition::acknowledgeVersion);
      }
      return true;
    } catch (RoostException failure) {
      if (failure.getCode() != ErrorCode.CONFLICT) {
        throw failure;
      }
      return false;
    }
  }

  /** Finds the repeats, fails what a deletion has ended, and returns one addition per other id. */
  private List<Addition> selectAdditions(Pointer pointer) {
    List<Addition> pending =
        additions.stream().filter(addition -> !addition.result.isDone()).toList();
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
    Map<String, Addition> selected = new LinkedHashMap<>();
    for (Addition addition : pending) {
      VersionRecord winner = winners.get(addition.loadId);
      if (winner != null) {
        repeats.put(addition.loadId, winner);
      } else if (deletedVersion > addition.startVersion) {
        addition.result.completeExceptionally(
            new RoostException(
                ErrorCode.SEGMENT_NOT_FOUND,
                "segment %s was deleted at version %d, after this addition started at version %d"
                    .formatted(publisher.segment, deletedVersion, addition.startVersion)));
      } else if (addition.getStartData() == null || pointer.getData() == null) {
        addition.result.completeExceptionally(Load.createMissingBaseError(publisher.segment));
      } else {
        selected.putIfAbsent(addition.loadId, addition);
      }
    }
    return List.copyOf(selected.values());
  }

  /** Includes each start version, because the pointer that showed it was not verified. */
  private Collection<VersionRecord> readRecords(Pointer pointer, List<Addition> pending) {
    long firstVersion =
        pending.stream()
            .mapToLong(addition -> addition.startVersion)
            .reduce(pointer.getVersion(), Math::min);
    Map<Long, VersionRecord> records = new ConcurrentSkipListMap<>();
    publisher.environment.forEachInParallel(
        LongStream.concat(
                LongStream.rangeClosed(firstVersion, pointer.getVersion()),
                pending.stream().mapToLong(addition -> addition.repeatedVersion))
            .filter(version -> version >= 1 && version <= pointer.getVersion())
            .distinct()
            .boxed()
            .toList(),
        HISTORY_READ_PARALLELISM,
        version -> records.put(version, publisher.metadata.readRecordOrLost(pointer, version)));
    return records.values();
  }

  private VersionRecord publishVersion(VerifiedPointer base, List<Addition> selected) {
    Addition first = selected.getFirst();
    if (selected.size() == 1) {
      // Each addition compares the content itself, so a reused load id fails only its own request.
      return publisher
          .createLoad(base, first.options, null)
          .publishUpdate(first.getUpdate(), Map.of(), _ -> true);
    }
    IdSetBuilder union = new IdSetBuilder();
    StringBuilder entries = new StringBuilder();
    try {
      for (Addition addition : selected) {
        union.addAll(addition.getUpdate().added());
        entries.append(addition.formatEntry());
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    publisher.loadIndex.createMarker(base.getPointer().getVersion());
    LoadOptions options =
        first.options.withLoadId(null).withSource(String.join(" ", sources)).withAllowEmpty(true);
    return publisher
        .createLoad(base, options, null)
        .publishUpdate(
            IdUpdate.of(union.build(), null),
            Map.of(CombinedLoads.NOTE, entries.toString()),
            _ -> true);
  }

  /** Gives an unknown outcome the addition's own load id. */
  private Throwable describeFailure(Addition addition, Throwable failure) {
    VersionRecord repeat = repeats.get(addition.loadId);
    if (failure instanceof OutcomeUnknownException unknown
        && unknown.getCause() instanceof RuntimeException cause) {
      long baseVersion = repeat == null ? unknown.getBaseVersion() : repeat.version() - 1;
      return new OutcomeUnknownException(publisher.segment, baseVersion, addition.loadId, cause);
    }
    return repeat != null && failure instanceof RuntimeException cause
        ? new OutcomeUnknownException(
            publisher.segment, repeat.version() - 1, addition.loadId, cause)
        : failure;
  }
}
