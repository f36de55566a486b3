package io.roost.storage.metadata;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.protocol.SegmentNames;
import io.roost.storage.ObjectKey;
import io.roost.storage.ReservedSuffixes;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.ParallelListing;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.StoredObject;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Reads and verifies pointers, history and the catalog. Blocking and thread-safe.
 *
 * <p>Methods fail with a {@link StoreException}, or with {@code corrupt_data} when an object fails
 * verification on several reads in a row.
 */
public final class MetadataReader {
  private static final List<String> SEGMENT_PREFIXES =
      List.of(Pointer.PREFIX, PointerSettings.PREFIX, ObjectKey.PREFIX);

  private final ObjectStore store;
  private final StoreRetrier retrier;

  /** Creates a reader that does not retry failed requests. */
  public MetadataReader(ObjectStore store) {
    this(store, StoreRetrier.NONE);
  }

  public MetadataReader(ObjectStore store, StoreRetrier retrier) {
    this.store = store;
    this.retrier = retrier;
  }

  public static RoostException createNotFoundError(String segment) {
    return new RoostException(
        ErrorCode.SEGMENT_NOT_FOUND, "segment " + segment + " does not exist");
  }

  private static RoostException createSkippedVersionError(String segment, long version) {
    return new RoostException(
        ErrorCode.VERSION_NOT_FOUND,
        "segment %s has no version %d, because the store was restored from a copy that lacks it"
            .formatted(segment, version));
  }

  /** Returns the result of {@code read}, or empty if it fails with {@code corrupt_data}. */
  public static <T> Optional<T> ignoreCorruption(Supplier<T> read) {
    try {
      return Optional.of(read.get());
    } catch (RoostException failure) {
      if (failure.getCode() != ErrorCode.CORRUPT_DATA) {
        throw failure;
      }
      return Optional.empty();
    }
  }

  /**
   * Reads a pointer, which may be an old copy: only {@code PointerVerifier} detects that. A missing
   * one yields version 0 and a null ETag.
   */
  public StoredPointer readPointer(String segment) {
    return readObject(
            Pointer.getKey(segment),
            object -> new StoredPointer(Pointer.decode(segment, object.content()), object.etag()))
        .orElseGet(() -> new StoredPointer(Pointer.createInitial(segment), null));
  }

  /** Returns the ETag of every pointer by segment name. */
  public NavigableMap<String, String> listPointerEtags() {
    NavigableMap<String, String> etags = new TreeMap<>();
    store.forEachObject(
        Pointer.PREFIX,
        retrier,
        object -> parseSegment(object).ifPresent(segment -> etags.put(segment, object.etag())));
    return etags;
  }

  /**
   * Returns the names that have a pointer, a copy of its settings or an object. The thread-safe
   * {@code listener} receives every listed object.
   */
  public NavigableSet<String> listSegmentNames(
      StorageEnvironment environment, Consumer<ObjectSummary> listener) {
    NavigableSet<String> segments = new ConcurrentSkipListSet<>();
    environment.forEachInParallel(
        SEGMENT_PREFIXES,
        SEGMENT_PREFIXES.size(),
        prefix ->
            ParallelListing.forEachObject(
                store,
                prefix,
                retrier,
                environment.executor(),
                object -> {
                  listener.accept(object);
                  parseSegment(object).ifPresent(segments::add);
                }));
    return segments;
  }

  /** Returns false only if {@link #listSegmentNames} is empty. It stops at the first name. */
  public boolean mayHaveSegments() {
    return SEGMENT_PREFIXES.stream()
        .anyMatch(prefix ->
            store
                .streamObjects(prefix, retrier)
                .anyMatch(object -> parseSegment(object).isPresent()));
  }

  /** Returns the numbers of all of a segment's records in the history. */
  public NavigableSet<Long> listArchivedVersions(String segment) {
    String prefix = VersionRecord.getKeyPrefix(segment);
    return new TreeSet<>(
        listKeys(
            prefix,
            key ->
                Optional.of(key.substring(prefix.length()))
                    .filter(number -> number.matches("[1-9]\\d{0,17}"))
                    .map(Long::valueOf)));
  }

  /** Lists the keys under {@code prefix} that {@code parser} accepts. */
  public <T> List<T> listKeys(String prefix, Function<String, Optional<T>> parser) {
    List<T> keys = new ArrayList<>();
    store.forEachObject(prefix, retrier, object -> parser.apply(object.key()).ifPresent(keys::add));
    return keys;
  }

  /**
   * Returns the record of {@code version}, from the short history or with one request. Its object
   * may have been collected. Fails with {@code version_not_found} if {@code pointer} is older, and
   * with {@code version_expired} if the record is {@linkplain VersionRecord#isLost lost}.
   */
  public VersionRecord readRecord(Pointer pointer, long version) {
    VersionRecord record = readRecordOrLost(pointer, version);
    if (pointer.gaps().containsVersion(version)) {
      throw createSkippedVersionError(pointer.segment(), version);
    }
    if (record.isLost()) {
      throw new RoostException(
          ErrorCode.VERSION_EXPIRED,
          "the record of %s@%d was lost with a damaged pointer"
              .formatted(pointer.segment(), version));
    }
    return record;
  }

  /** Returns the record of a minimum {@code version} that a restore may have lost, or fails. */
  public VersionRecord readMinimumRecord(Pointer pointer, long version) {
    VersionRecord record = readRecordOrLost(pointer, version);
    if (record.isLost()) {
      // For a minimum, version_not_found would claim that the segment has no later version.
      throw new RoostException(
          ErrorCode.VERSION_EXPIRED,
          "version %d of segment %s was lost in a restore of the store, so later versions may lack its ids"
              .formatted(version, record.segment()));
    }
    return record;
  }

  /** Like {@link #readRecord}, but returns a lost record, also for a number in a gap. */
  public VersionRecord readRecordOrLost(Pointer pointer, long version) {
    if (version < 1 || version > pointer.getVersion()) {
      throw new RoostException(
          ErrorCode.VERSION_NOT_FOUND,
          "segment %s has no version %d; the latest is %d"
              .formatted(pointer.segment(), version, pointer.getVersion()));
    }
    if (pointer.gaps().containsVersion(version)) {
      return VersionRecord.createSkipped(pointer.segment(), version);
    }
    String key = VersionRecord.getKey(pointer.segment(), version);
    return pointer
        .findRecord(version)
        .or(() -> readArchivedRecord(key))
        .orElseThrow(() -> new RoostException(ErrorCode.CORRUPT_DATA, key + " is missing"));
  }

  /** Reads the record of {@code version} from the history, whatever the pointer holds. */
  public Optional<VersionRecord> findArchivedRecord(String segment, long version) {
    return readArchivedRecord(VersionRecord.getKey(segment, version));
  }

  public Optional<PointerSettings> findSettings(String segment) {
    return readObject(
        PointerSettings.getKey(segment),
        object -> PointerSettings.decode(segment, object.content()));
  }

  /** Returns the version that {@code loadId} had won when {@code pointer} was read, if any. */
  public Optional<VersionRecord> findLoad(Pointer pointer, String loadId) {
    Optional<VersionRecord> recent =
        pointer.history().stream().filter(record -> record.loadId().equals(loadId)).findAny();
    if (recent.isPresent() || pointer.history().size() == pointer.getVersion()) {
      return recent;
    }
    return resolveLoadKey(pointer, VersionRecord.getLoadKey(pointer.segment(), loadId));
  }

  /** Returns the version that the copy of a record at {@code key} names, if it is valid. */
  Optional<VersionRecord> resolveLoadKey(Pointer pointer, String key) {
    return readArchivedRecord(key)
        .filter(record -> record.version() <= pointer.getVersion())
        .flatMap(copy -> confirmLoad(pointer, copy));
  }

  /**
   * Returns the whole record of the version that a load key names, or {@code copy} if that record
   * is lost. A restored bucket can have the load key of a version that it lacked and published
   * anew.
   */
  private Optional<VersionRecord> confirmLoad(Pointer pointer, VersionRecord copy) {
    VersionRecord record =
        ignoreCorruption(() -> readRecordOrLost(pointer, copy.version())).orElse(copy);
    if (!record.isReconstructed()) {
      return Optional.of(record).filter(_ -> record.containsLoad(copy.loadId()));
    }
    return Optional.of(copy)
        .filter(_ -> record.isLost() ? !record.isSkipped() : record.matchesVersion(copy));
  }

  /** Reads the head. Empty means that the catalog needs a rebuild, never that it has no entries. */
  public Optional<CatalogHead> readHead() {
    return beginHeadTransaction().readHead();
  }

  public HeadTransaction beginHeadTransaction() {
    return new HeadTransaction(store, this);
  }

  /**
   * Streams a snapshot's verified entries in name order, each once. Fails with {@code NOT_FOUND} if
   * the snapshot was collected, in which case the head names a newer one.
   */
  public void readSnapshot(SnapshotReference snapshot, Consumer<CatalogEntry> consumer) {
    SnapshotDecoder decoder = new SnapshotDecoder(snapshot, consumer);
    readVerified(() -> {
      try (InputStream input = store.openStream(snapshot.getKey())) {
        decoder.decode(input);
        return true;
      } catch (IOException failure) {
        throw new StoreException(
            StoreException.Kind.UNAVAILABLE,
            "reading " + snapshot.getKey() + " failed: " + failure,
            failure);
      }
    });
  }

  /** Runs a read that verifies its bytes, and repeats it in case they were damaged in transit. */
  public <T> T readVerified(Supplier<T> read) {
    return retrier.readVerified(read);
  }

  private Optional<VersionRecord> readArchivedRecord(String key) {
    return readObject(key, object -> VersionRecord.decode(key, object.content()));
  }

  /** Reads an object that {@code decoder} verifies. Returns empty if it does not exist. */
  public <T> Optional<T> readObject(String key, Function<StoredObject, T> decoder) {
    return retrier.readVerified(store, view -> view.get(key).map(decoder));
  }

  /** As {@link #readObject}, with {@link ObjectStore#downloadContent}. */
  public <T> Optional<T> readLargeObject(String key, Function<byte[], T> decoder) {
    return retrier.readVerified(() -> store.downloadContent(key).map(decoder));
  }

  /**
   * Returns the segment of a pointer, settings or object key, unless Roost cannot have written it.
   */
  public static Optional<String> parseSegment(ObjectSummary object) {
    String key = ReservedSuffixes.restoreKey(object);
    return (key.startsWith(ObjectKey.PREFIX)
            ? ObjectKey.parse(key).map(ObjectKey::segment)
            : Optional.of(key.substring(key.indexOf('/') + 1)))
        .filter(SegmentNames::isValid);
  }
}
