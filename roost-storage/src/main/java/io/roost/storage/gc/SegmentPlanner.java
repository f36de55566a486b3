package io.roost.storage.gc;

import io.roost.storage.ObjectKey;
import io.roost.storage.SegmentVersion;
import io.roost.storage.evidence.SegmentListing;
import io.roost.storage.gc.CollectorAction.Kind;
import io.roost.storage.gc.Inventory.SegmentObjects;
import io.roost.storage.gc.RetentionClock.MarkState;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.RetentionMark;
import io.roost.storage.store.ObjectSummary;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Decides what to do with one segment's objects. It writes nothing. */
final class SegmentPlanner {
  /** Covers timestamps truncated to seconds and the 2 s in which readers may start new queries. */
  static final Duration RETENTION_MARGIN = Duration.ofSeconds(5);

  private final Inventory inventory;
  private final SegmentObjects listed;
  private final long catalogVersion;
  private final Pointer pointer;
  private final CollectorOptions options;
  private final NavigableMap<Long, MarkState> markStates = new TreeMap<>();
  private final Set<CollectorAction> actions = new LinkedHashSet<>();

  /** The inventory, the catalog and the verified pointer must have been read in this order. */
  SegmentPlanner(
      Inventory inventory, long catalogVersion, Pointer pointer, CollectorOptions options) {
    this.inventory = inventory;
    this.listed = inventory.getSegment(pointer.segment());
    this.catalogVersion = catalogVersion;
    this.pointer = pointer;
    this.options = options;
  }

  /**
   * Returns the due actions if they concern only marks, and so need no pointer. That holds if the
   * listing has the object of {@code entry}, one for each replaced version, and no expired mark.
   */
  static Optional<List<CollectorAction>> planMarks(
      SegmentObjects listed, CatalogEntry entry, RetentionClock clock, CollectorOptions options) {
    SegmentVersion data = entry.data();
    NavigableSet<Long> replacedVersions = new TreeSet<>();
    for (ObjectKey key : listed.objects().keySet()) {
      boolean isCurrent = data != null && key.toVersion(data.object()).equals(data);
      if (!isCurrent
          && (key.version() >= entry.version() || !replacedVersions.add(key.version()))) {
        return Optional.empty();
      }
    }
    NavigableMap<Long, ObjectSummary> marks = listed.marks();
    long oldestVersion = replacedVersions.isEmpty() ? entry.version() : replacedVersions.first();
    Duration retention = options.retention().plus(RETENTION_MARGIN);
    if ((data != null && !listed.hasObject(data))
        || marks.higherKey(entry.version()) != null
        || marks.tailMap(oldestVersion, false).values().stream()
            .anyMatch(mark -> clock.getListedState(mark, retention) != MarkState.RUNNING)) {
      return Optional.empty();
    }
    List<CollectorAction> actions = new ArrayList<>();
    for (ObjectSummary mark : marks.headMap(oldestVersion, true).values()) {
      actions.add(new CollectorAction(Kind.DELETE_MARK, mark));
    }
    if (!replacedVersions.isEmpty() && marks.higherKey(replacedVersions.last()) == null) {
      actions.add(
          new CollectorAction(
              Kind.START_RETENTION, new RetentionMark(entry.segment(), entry.version()).getKey()));
    }
    return Optional.of(actions);
  }

  Set<CollectorAction> planActions(RetentionClock clock) {
    long oldestVersion =
        listed.objects().keySet().stream()
            .mapToLong(ObjectKey::version)
            .min()
            .orElse(Long.MAX_VALUE);
    for (ObjectSummary mark : listed.marks().headMap(oldestVersion, true).values()) {
      actions.add(new CollectorAction(Kind.DELETE_MARK, mark));
    }
    Duration retention =
        Collections.max(List.of(options.retention(), pointer.policy().retention()))
            .plus(RETENTION_MARGIN);
    listed
        .marks()
        .tailMap(oldestVersion, false)
        .forEach((version, mark) -> {
          MarkState state = clock.readState(mark, retention);
          markStates.put(version, state);
          if (state == MarkState.INVALID) {
            actions.add(new CollectorAction(Kind.RESTART_RETENTION, mark.key()));
          }
        });
    // Oldest first, so that a longer retention that interrupts the deletions saves the newest.
    listed.objects().entrySet().stream()
        .sorted(Comparator.comparingLong(object -> object.getKey().version()))
        .forEach(object -> planObject(object.getKey(), object.getValue()));
    return actions;
  }

  private void planObject(ObjectKey key, ObjectSummary object) {
    if (key.version() > pointer.getVersion()) {
      if (key.epoch() < pointer.epoch()) {
        actions.add(new CollectorAction(Kind.DELETE_FENCED_UPLOAD, object));
      } else if (inventory.hasReachedAge(object.lastModified(), options.gracePeriod())
          && !SegmentListing.mayBeUnrecordedVersion(key, pointer)) {
        actions.add(new CollectorAction(Kind.FENCE_UPLOADS, Pointer.getKey(pointer.segment())));
      }
    } else if (hasLost(key)) {
      actions.add(new CollectorAction(Kind.DELETE_LOSING_UPLOAD, object));
    } else if (key.version() < catalogVersion) {
      planReplacedObject(key, object);
    }
  }

  /** A loser that is older than the short history expires with its version's winner. */
  private boolean hasLost(ObjectKey key) {
    return pointer
        .findRecord(key.version())
        .filter(
            winner -> winner.data() == null || !winner.data().getObjectKey().equals(key.format()))
        .isPresent();
  }

  private void planReplacedObject(ObjectKey key, ObjectSummary object) {
    Collection<MarkState> states = markStates.tailMap(key.version(), false).values();
    if (states.isEmpty()) {
      actions.add(
          new CollectorAction(
              Kind.START_RETENTION, new RetentionMark(pointer.segment(), catalogVersion).getKey()));
    } else if (states.contains(MarkState.EXPIRED)) {
      actions.add(new CollectorAction(Kind.DELETE_EXPIRED_VERSION, object));
    } else if (states.contains(MarkState.UNCONFIRMED)) {
      actions.add(new CollectorAction(Kind.AWAIT_RETENTION, Pointer.getKey(pointer.segment())));
    }
  }
}
