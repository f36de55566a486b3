package io.roost.storage.gc;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.ObjectKey;
import io.roost.storage.gc.CollectorAction.Kind;
import io.roost.storage.gc.Inventory.SegmentObjects;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.store.ObjectSummary;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Decides what to do with one segment's objects. It makes no requests. */
final class SegmentPlanner {
  /** Covers timestamps truncated to seconds and the 2 s in which readers may start new queries. */
  private static final Duration RETENTION_MARGIN = Duration.ofSeconds(5);

  private final Inventory inventory;
  private final SegmentObjects listed;
  private final long catalogVersion;
  private final Pointer pointer;
  private final CollectorOptions options;
  private final Set<CollectorAction> actions = new LinkedHashSet<>();

  /** The inventory, the catalog and the pointer must have been read in this order. */
  SegmentPlanner(
      Inventory inventory, long catalogVersion, Pointer pointer, CollectorOptions options) {
    this.inventory = inventory;
    this.listed = inventory.getSegment(pointer.segment());
    this.catalogVersion = catalogVersion;
    this.pointer = pointer;
    this.options = options;
  }

  Set<CollectorAction> planActions() {
    checkPointerIsLatest();
    listed.objects().forEach(this::planObject);
    long oldestVersion =
        listed.objects().keySet().stream()
            .mapToLong(ObjectKey::version)
            .min()
            .orElse(Long.MAX_VALUE);
    for (ObjectSummary mark : listed.marks().headMap(oldestVersion, true).values()) {
      actions.add(new CollectorAction(Kind.DELETE_MARK, mark));
    }
    return actions;
  }

  /** A pointer that an operator deleted or restored would make live objects look abandoned. */
  private void checkPointerIsLatest() {
    boolean hasLaterObject =
        listed.objects().keySet().stream()
            .anyMatch(
                key -> key.version() > pointer.getVersion() + 1 || key.epoch() > pointer.epoch());
    if (hasLaterObject || catalogVersion > pointer.getVersion()) {
      throw new RoostException(
          ErrorCode.CORRUPT_DATA,
          "the pointer is at version %d and epoch %d, behind the %s"
              .formatted(
                  pointer.getVersion(),
                  pointer.epoch(),
                  hasLaterObject ? "segment's objects" : "catalog"));
    }
  }

  private void planObject(ObjectKey key, ObjectSummary object) {
    if (key.version() > pointer.getVersion()) {
      if (key.epoch() < pointer.epoch()) {
        actions.add(new CollectorAction(Kind.DELETE_FENCED_UPLOAD, object));
      } else if (inventory.hasReachedAge(object.lastModified(), options.gracePeriod())) {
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
    Duration retention =
        Collections.max(List.of(options.retention(), pointer.policy().retention()))
            .plus(RETENTION_MARGIN);
    Collection<ObjectSummary> marks = listed.marks().tailMap(key.version(), false).values();
    if (marks.isEmpty()) {
      actions.add(
          new CollectorAction(
              Kind.START_RETENTION, Inventory.getMarkKey(pointer.segment(), catalogVersion)));
    } else if (marks.stream()
        .anyMatch(mark -> inventory.hasReachedAge(mark.lastModified(), retention))) {
      actions.add(new CollectorAction(Kind.DELETE_EXPIRED_VERSION, object));
    }
  }
}
