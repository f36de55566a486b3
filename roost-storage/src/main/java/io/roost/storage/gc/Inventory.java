package io.roost.storage.gc;

import io.roost.storage.ObjectKey;
import io.roost.storage.metadata.AnnouncementHint;
import io.roost.storage.metadata.SnapshotReference;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.PendingUpload;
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
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A listing of everything collectable. Keys that Roost cannot have written are left out. */
final class Inventory {
  private static final String MARK_PREFIX = "gc/";
  private static final Pattern MARK_KEY =
      Pattern.compile(MARK_PREFIX + "([^/]+)/replaced-by-([1-9]\\d{0,17})");

  /** What the store holds of one segment. Marks are indexed by the version that they record. */
  record SegmentObjects(
      Map<ObjectKey, ObjectSummary> objects, NavigableMap<Long, ObjectSummary> marks) {
    SegmentObjects() {
      this(new LinkedHashMap<>(2), new TreeMap<>());
    }
  }

  private final Instant storeTime;
  private final Map<String, SegmentObjects> segments = new HashMap<>();
  private final List<ObjectSummary> snapshots = new ArrayList<>();
  private final List<ObjectSummary> hints = new ArrayList<>();
  private final List<PendingUpload> uploads;

  Inventory(ObjectStore store, StoreRetrier retrier) {
    storeTime = retrier.call(store::getStoreTime);
    store.forEachObject(ObjectKey.PREFIX, retrier, this::addObject);
    store.forEachObject(MARK_PREFIX, retrier, this::addMark);
    store.forEachObject(SnapshotReference.PREFIX, retrier, snapshots::add);
    snapshots.removeIf(snapshot -> !SnapshotReference.isKey(snapshot.key()));
    store.forEachObject(AnnouncementHint.PREFIX, retrier, hints::add);
    hints.removeIf(hint -> AnnouncementHint.decodeKey(hint.key()).isEmpty());
    uploads =
        retrier.call(() -> store.listUploads("")).stream()
            .filter(upload ->
                ObjectKey.parse(upload.key()).isPresent() || SnapshotReference.isKey(upload.key()))
            .toList();
  }

  /**
   * Returns the key of a retention mark: an empty object whose last-modified time is a time at
   * which the catalog already showed {@code version} or a newer one.
   */
  static String getMarkKey(String segment, long version) {
    return MARK_PREFIX + segment + "/replaced-by-" + version;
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

  List<ObjectSummary> getSnapshots() {
    return snapshots;
  }

  List<ObjectSummary> getHints() {
    return hints;
  }

  List<PendingUpload> getUploads() {
    return uploads;
  }

  private void addObject(ObjectSummary object) {
    ObjectKey.parse(object.key())
        .ifPresent(key -> addSegment(key.segment()).objects().put(key, object));
  }

  private void addMark(ObjectSummary object) {
    Matcher match = MARK_KEY.matcher(object.key());
    if (match.matches()) {
      addSegment(match.group(1)).marks().put(Long.parseLong(match.group(2)), object);
    }
  }

  private SegmentObjects addSegment(String segment) {
    return segments.computeIfAbsent(segment, _ -> new SegmentObjects());
  }
}
