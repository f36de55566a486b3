package io.roost.storage.gc;

import io.roost.storage.ObjectKey;
import io.roost.storage.ReservedSuffixes;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.AnnouncementHint;
import io.roost.storage.metadata.ChangeSet;
import io.roost.storage.metadata.PointerSettings;
import io.roost.storage.metadata.RetentionMark;
import io.roost.storage.metadata.SnapshotReference;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreRetrier;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * A listing of everything collectable, and of the settings. Keys that Roost cannot have written are
 * left out.
 */
final class Inventory {
  /** What the store holds of one segment. Marks are indexed by the version that they record. */
  record SegmentObjects(
      Map<ObjectKey, ObjectSummary> objects, NavigableMap<Long, ObjectSummary> marks) {
    SegmentObjects() {
      this(new LinkedHashMap<>(2), new TreeMap<>());
    }

    /** Returns whether the object of {@code data} was listed with its recorded length. */
    boolean hasObject(SegmentVersion data) {
      return objects.values().stream()
          .anyMatch(object ->
              object.key().equals(data.getObjectKey())
                  && object.length() == data.object().length());
    }

    boolean hasVersionAfter(long version) {
      return marks.higherKey(version) != null
          || objects.keySet().stream().anyMatch(key -> key.version() > version);
    }
  }

  private final Instant storeTime;
  private final Map<String, SegmentObjects> segments = new HashMap<>();
  private final Map<String, String> settingsEtags = new HashMap<>();
  private final List<ObjectSummary> snapshots = new ArrayList<>();
  private final List<ObjectSummary> hints = new ArrayList<>();
  private final Map<ObjectSummary, ObjectKey> changeSets = new LinkedHashMap<>();

  Inventory(ObjectStore store, StoreRetrier retrier) {
    storeTime = retrier.call(store::getStoreTime);
    store.forEachObject(ObjectKey.PREFIX, retrier, this::addObject);
    store.forEachObject(RetentionMark.PREFIX, retrier, this::addMark);
    store.forEachObject(
        PointerSettings.PREFIX,
        retrier,
        object -> settingsEtags.put(ReservedSuffixes.restoreKey(object), object.etag()));
    for (String key : settingsEtags.keySet()) {
      String segment = key.substring(PointerSettings.PREFIX.length());
      if (ReservedSuffixes.isReserved(segment)) {
        store.forEachObject(ObjectKey.getSegmentPrefix(segment), retrier, this::addObject);
        store.forEachObject(RetentionMark.getSegmentPrefix(segment), retrier, this::addMark);
      }
    }
    store.forEachObject(SnapshotReference.PREFIX, retrier, snapshots::add);
    snapshots.removeIf(snapshot -> !SnapshotReference.isKey(snapshot.key()));
    store.forEachObject(AnnouncementHint.PREFIX, retrier, hints::add);
    hints.removeIf(hint -> !AnnouncementHint.isKey(hint.key()));
  }

  /** Returns the store's time before the listing began. */
  Instant getStoreTime() {
    return storeTime;
  }

  /** Returns whether {@code age} had passed since {@code time} before the listing began. */
  boolean hasReachedAge(Instant time, Duration age) {
    return Duration.between(time, storeTime).compareTo(age) >= 0;
  }

  Set<String> getSegmentNames() {
    return segments.keySet();
  }

  SegmentObjects getSegment(String segment) {
    return Objects.requireNonNullElseGet(segments.get(segment), SegmentObjects::new);
  }

  /** Returns null if the segment's settings were missing. */
  @Nullable String getSettingsEtag(String segment) {
    return settingsEtags.get(PointerSettings.getKey(segment));
  }

  List<ObjectSummary> getMarks() {
    return segments.values().stream().flatMap(listed -> listed.marks().values().stream()).toList();
  }

  List<ObjectSummary> getSnapshots() {
    return snapshots;
  }

  List<ObjectSummary> getHints() {
    return hints;
  }

  /** Maps each change set, and each object of change blocks, to the object that it describes. */
  Map<ObjectSummary, ObjectKey> getChangeSets() {
    return changeSets;
  }

  private void addObject(ObjectSummary object) {
    ObjectKey.parse(object.key())
        .ifPresent(key -> addSegment(key.segment()).objects().put(key, object));
    ChangeSet.parseKey(object.key()).ifPresent(key -> changeSets.put(object, key));
  }

  private void addMark(ObjectSummary object) {
    RetentionMark.parseKey(object.key())
        .ifPresent(mark -> addSegment(mark.segment()).marks().put(mark.version(), object));
  }

  private SegmentObjects addSegment(String segment) {
    return segments.computeIfAbsent(segment, _ -> new SegmentObjects());
  }
}
