package io.roost.storage.metadata;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.protocol.SegmentNames;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.StoredObject;
import java.io.IOException;
import java.io.InputStream;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;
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
  private static final int MAX_CORRUPT_READ_COUNT = 4;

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

  /** Reads a pointer. A segment without one yields version 0 and a null ETag. */
  public StoredPointer readPointer(String segment) {
    return readObject(
            Pointer.getKey(segment),
            object -> new StoredPointer(Pointer.decode(segment, object.content()), object.etag()))
        .orElseGet(() -> new StoredPointer(Pointer.createInitial(segment), null));
  }

  /** Reads the pointer of a segment that has at least one version, which may be a tombstone. */
  public StoredPointer readExistingPointer(String segment) {
    SegmentNames.checkName(segment);
    StoredPointer stored = readPointer(segment);
    if (stored.pointer().getVersion() == 0) {
      throw new RoostException(
          ErrorCode.SEGMENT_NOT_FOUND, "segment " + segment + " does not exist");
    }
    return stored;
  }

  /** Returns the ETag of every pointer by segment name. */
  public NavigableMap<String, String> listPointerEtags() {
    NavigableMap<String, String> etags = new TreeMap<>();
    forEachPointer(etags::put);
    return etags;
  }

  /** Visits each pointer's segment name and ETag. Skips keys that Roost cannot have written. */
  public void forEachPointer(BiConsumer<String, String> visitor) {
    store.forEachObject(
        Pointer.PREFIX,
        retrier,
        object -> {
          String segment = object.key().substring(Pointer.PREFIX.length());
          if (SegmentNames.isValid(segment)) {
            visitor.accept(segment, object.etag());
          }
        });
  }

  /**
   * Returns the record of {@code version}, from the short history or with one request. Its object
   * may have been collected. Fails with {@code version_not_found} if {@code pointer} is older.
   */
  public VersionRecord readRecord(Pointer pointer, long version) {
    if (version < 1 || version > pointer.getVersion()) {
      throw new RoostException(
          ErrorCode.VERSION_NOT_FOUND,
          "segment %s has no version %d; the latest is %d"
              .formatted(pointer.segment(), version, pointer.getVersion()));
    }
    String key = VersionRecord.getKey(pointer.segment(), version);
    return pointer
        .findRecord(version)
        .or(() -> readArchivedRecord(key))
        .orElseThrow(() -> new RoostException(ErrorCode.CORRUPT_DATA, key + " is missing"));
  }

  /** Returns the version that {@code loadId} had won when {@code pointer} was read, if any. */
  public Optional<VersionRecord> findLoad(Pointer pointer, String loadId) {
    Optional<VersionRecord> recent =
        pointer.history().stream().filter(record -> record.loadId().equals(loadId)).findAny();
    if (recent.isPresent() || pointer.history().size() == pointer.getVersion()) {
      return recent;
    }
    return readArchivedRecord(VersionRecord.getLoadKey(pointer.segment(), loadId))
        .filter(record -> record.version() <= pointer.getVersion());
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
    for (int readCount = 1; ; readCount++) {
      try {
        return retrier.call(read);
      } catch (RoostException failure) {
        if (failure.getCode() != ErrorCode.CORRUPT_DATA || readCount == MAX_CORRUPT_READ_COUNT) {
          throw failure;
        }
      }
    }
  }

  private Optional<VersionRecord> readArchivedRecord(String key) {
    return readObject(key, object -> VersionRecord.decode(key, object.content()));
  }

  private <T> Optional<T> readObject(String key, Function<StoredObject, T> decoder) {
    return readVerified(() -> store.get(key).map(decoder));
  }
}
