package io.roost.storage.gc;

import io.roost.storage.ObjectKey;
import io.roost.storage.ReservedSuffixes;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.AnnouncementHint;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.ChangeSet;
import io.roost.storage.metadata.DueMark;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.PointerSettings;
import io.roost.storage.metadata.RetentionMark;
import io.roost.storage.metadata.SnapshotReference;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.ParallelListing;
import io.roost.storage.store.StoreRetrier;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A listing of everything collectable, and of the settings. Keys that Roost cannot have written are
 * left out.
 */
final class Inventory {
  /** What the store holds of one segment. Marks are indexed by the version that they record. */
  record SegmentObjects(
      Map<ObjectKey, ObjectSummary> objects, NavigableMap<Long, ObjectSummary> marks) {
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

  /** An object without its strings, and the segment's previous one. */
  private record CompactObject(
      long version,
      long epoch,
      long nonce,
      long length,
      long modifiedMillis,
      @Nullable CompactObject previous) {}

  /** There may be millions, so each takes about 200 bytes. An ETag's hash is 0 for no key. */
  private static final class Segment {
    long settingsEtagHash;
    long pointerEtagHash;
    @Nullable CompactObject lastObject;
    @Nullable NavigableMap<Long, ObjectSummary> marks;
  }

  private final ObjectStore store;
  private final StorageEnvironment environment;
  private final Instant storeTime;
  private final List<ObjectSummary> snapshots = new ArrayList<>();
  private final List<ObjectSummary> hints = new ArrayList<>();

  private final Map<String, List<DueMark>> dueMarks = new HashMap<>();

  // A listing writes these under the lock of this.
  private final Map<String, Segment> segments = new HashMap<>();
  private final Map<ObjectSummary, ObjectKey> changeSets = new LinkedHashMap<>();

  Inventory(ObjectStore store, StorageEnvironment environment) {
    this.store = store;
    this.environment = environment;
    StoreRetrier retrier = environment.createRetrier();
    storeTime = retrier.call(store::getStoreTime);
    environment.runInParallel(
        () -> listInParallel(ObjectKey.PREFIX, this::addObject),
        () -> store.forEachObject(RetentionMark.PREFIX, retrier, this::addMark),
        () -> listEtags(PointerSettings.PREFIX, (listed, hash) -> listed.settingsEtagHash = hash));
    for (String segment :
        segments.keySet().stream().filter(ReservedSuffixes::isReserved).toList()) {
      store.forEachObject(ObjectKey.getSegmentPrefix(segment), retrier, this::addObject);
      store.forEachObject(RetentionMark.getSegmentPrefix(segment), retrier, this::addMark);
    }
    store.forEachObject(SnapshotReference.PREFIX, retrier, snapshots::add);
    snapshots.removeIf(snapshot -> !SnapshotReference.isKey(snapshot.key()));
    store.forEachObject(AnnouncementHint.PREFIX, retrier, hints::add);
    hints.removeIf(hint -> !AnnouncementHint.isKey(hint.key()));
  }

  /** Adds the ETags of the pointers. */
  void listPointers() {
    listEtags(Pointer.PREFIX, (listed, hash) -> listed.pointerEtagHash = hash);
  }

  /** Returns the store's time before the listing began. */
  Instant getStoreTime() {
    return storeTime;
  }

  /** Returns whether {@code age} had passed since {@code time} before the listing began. */
  boolean hasReachedAge(Instant time, Duration age) {
    return Duration.between(time, storeTime).compareTo(age) >= 0;
  }

  /** Returns the names that have a pointer, an object or a mark. */
  Stream<String> streamSegmentNames() {
    return segments.keySet().stream().filter(this::hasSegment);
  }

  private boolean hasSegment(String segment) {
    Segment listed = findSegment(segment);
    return listed.pointerEtagHash != 0 || listed.lastObject != null || listed.marks != null;
  }

  /** The objects' summaries lack their ETags. */
  SegmentObjects getSegment(String segment) {
    Segment listed = findSegment(segment);
    var objects = new LinkedHashMap<ObjectKey, ObjectSummary>(2);
    for (CompactObject object = listed.lastObject; object != null; object = object.previous) {
      var key = new ObjectKey(segment, object.version, object.epoch, object.nonce);
      Instant modified = Instant.ofEpochMilli(object.modifiedMillis);
      objects.putFirst(key, new ObjectSummary(key.format(), object.length, "", modified));
    }
    return new SegmentObjects(
        objects, Objects.requireNonNullElse(listed.marks, Collections.emptyNavigableMap()));
  }

  /** Returns whether the object at {@code key} was listed. */
  boolean hasObject(ObjectKey key) {
    for (CompactObject object = findSegment(key.segment()).lastObject;
        object != null;
        object = object.previous) {
      if (key.equals(new ObjectKey(key.segment(), object.version, object.epoch, object.nonce))) {
        return true;
      }
    }
    return false;
  }

  /** Returns 0 if the segment's settings were missing. */
  long getSettingsEtagHash(String segment) {
    return findSegment(segment).settingsEtagHash;
  }

  /** Returns whether {@code entry} was made from the pointer that {@link #listPointers} found. */
  boolean matchesPointer(CatalogEntry entry) {
    long hash = findSegment(entry.segment()).pointerEtagHash;
    return hash != 0 && hash == entry.pointerEtagHash();
  }

  List<ObjectSummary> getMarks() {
    return segments.values().stream()
        .flatMap(listed -> listed.marks == null ? Stream.empty() : listed.marks.values().stream())
        .toList();
  }

  List<DueMark> getDueMarks(String segment) {
    return dueMarks.getOrDefault(segment, List.of());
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

  private Segment findSegment(String segment) {
    return Objects.requireNonNullElseGet(segments.get(segment), Segment::new);
  }

  private void listInParallel(String prefix, Consumer<ObjectSummary> visitor) {
    ParallelListing.forEachObject(
        store, prefix, environment.createRetrier(), environment.executor(), visitor);
  }

  private void listEtags(String prefix, ObjLongConsumer<Segment> setter) {
    listInParallel(
        prefix,
        object ->
            MetadataReader.parseSegment(object)
                .ifPresent(name ->
                    updateSegment(
                        name,
                        listed -> setter.accept(listed, CatalogEntry.hashEtag(object.etag())))));
  }

  private void addObject(ObjectSummary object) {
    ObjectKey.parse(object.key())
        .ifPresent(key ->
            updateSegment(
                key.segment(),
                listed ->
                    listed.lastObject =
                        new CompactObject(
                            key.version(),
                            key.epoch(),
                            key.nonce(),
                            object.length(),
                            object.lastModified().toEpochMilli(),
                            listed.lastObject)));
    ChangeSet.parseKey(object.key())
        .ifPresent(key -> updateSegment(key.segment(), _ -> changeSets.put(object, key)));
  }

  private void addMark(ObjectSummary object) {
    DueMark.parseKey(object.key())
        .ifPresent(
            mark -> dueMarks.computeIfAbsent(mark.segment(), _ -> new ArrayList<>(1)).add(mark));
    RetentionMark.parseKey(object.key())
        .ifPresent(mark ->
            updateSegment(
                mark.segment(),
                listed -> {
                  listed.marks = Objects.requireNonNullElseGet(listed.marks, TreeMap::new);
                  listed.marks.put(mark.version(), object);
                }));
  }

  private synchronized void updateSegment(String segment, Consumer<Segment> change) {
    change.accept(segments.computeIfAbsent(segment, _ -> new Segment()));
  }
}
