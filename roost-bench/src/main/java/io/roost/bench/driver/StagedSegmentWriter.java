package io.roost.bench.driver;

import io.roost.bench.workload.SyntheticSegment;
import io.roost.protocol.Arguments;
import io.roost.storage.ObjectKey;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.PointerSettings;
import io.roost.storage.metadata.SnapshotEncoder;
import io.roost.storage.metadata.SnapshotReference;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreLocation;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.UploadStream;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Loads one shard of a dataset into an empty store with four requests for each segment, instead of
 * a publish's 16. The publisher works on metadata in memory, whose final state is copied to the
 * store. The shard that finishes last creates the catalog. See
 * journal/decisions/peak-on-48-machines.md.
 */
public final class StagedSegmentWriter implements SegmentWriter {
  /** A sharded store has one server for all pointers, to which every loader connects. */
  private static final int MAX_CONNECTIONS = 16;

  /** A bulk load saturates the store, so requests take far longer than usual. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofMinutes(2);

  private static final StorageEnvironment ENVIRONMENT =
      StorageEnvironment.SYSTEM.withRetryTimeout(REQUEST_TIMEOUT.multipliedBy(3));

  private final ObjectStore store;
  private final ObjectStore staging;
  private final SegmentWriter publisher;
  private final NavigableSet<CatalogEntry> entries =
      new ConcurrentSkipListSet<>(Comparator.comparing(CatalogEntry::segment));

  private StagedSegmentWriter(ObjectStore store) {
    this.store = store;
    staging = new StagingStore(store);
    publisher = new LibrarySegmentWriter(staging);
  }

  /**
   * Loads {@code shard} of {@code segments}. Shards may run in any order, or at once.
   *
   * @throws io.roost.protocol.RoostException {@code invalid_argument} if the store has a catalog or
   *     one of the segments. No existing object is overwritten.
   */
  public static void loadShard(
      StoreLocation location,
      List<SyntheticSegment> segments,
      Shard shard,
      Consumer<String> progress) {
    try (var writer = new StagedSegmentWriter(location.open(MAX_CONNECTIONS, REQUEST_TIMEOUT))) {
      writer.checkNoCatalog();
      DatasetLoader.loadShard(segments, shard, writer, progress);
      List<SnapshotReference> parts = createPartReferences(segments.size(), shard.count());
      writer.uploadEntries(parts.get(shard.index()));
      String partPrefix = SnapshotReference.getKeyPrefix(shard.count(), 0);
      if (ENVIRONMENT.createRetrier().call(() -> writer.store.list(partPrefix)).size()
          == parts.size()) {
        writer.createCatalog(parts);
        progress.accept("Created the catalog of " + writer.entries.size() + " segments");
      }
    }
  }

  private void checkNoCatalog() {
    if (ENVIRONMENT.createRetrier().call(() -> store.get(CatalogHead.KEY)).isPresent()) {
      throw createExistingKeyError(CatalogHead.KEY);
    }
  }

  private RuntimeException createExistingKeyError(String key) {
    return Arguments.createError("expected an empty store, but " + store.getUrl() + " has " + key);
  }

  /** Each shard's entries are a snapshot that no head names, so a collector deletes it. */
  private static List<SnapshotReference> createPartReferences(int segmentCount, int shardCount) {
    return IntStream.range(0, shardCount)
        .mapToObj(index ->
            new SnapshotReference(
                shardCount, 0, index, 0, Math.ceilDiv(segmentCount - index, shardCount)))
        .toList();
  }

  private void uploadEntries(SnapshotReference part) {
    try (var upload = new UploadStream(store, part.getKey(), ENVIRONMENT.createRetrier())) {
      var encoder = new SnapshotEncoder(part.nonce(), upload::write);
      entries.forEach(encoder::addEntry);
      var _ = encoder.finish();
      upload.complete();
    }
  }

  private void createCatalog(List<SnapshotReference> parts) {
    var metadata = new MetadataReader(store, ENVIRONMENT.createRetrier());
    ENVIRONMENT.forEachInParallel(
        parts, MAX_CONNECTIONS, part -> metadata.readSnapshot(part, entries::add));
    new CatalogWriter(store, ENVIRONMENT).createCatalog(entries, () -> true);
  }

  @Override
  public long publishNextVersion(
      SyntheticSegment segment, boolean prefersUpdate, Runnable afterLastByte) {
    String name = segment.getName();
    long version = publisher.publishNextVersion(segment, prefersUpdate, afterLastByte);
    String pointerEtag = copyObject(Pointer.PREFIX + name);
    copyObject(PointerSettings.getKey(name));
    staging.list(VersionRecord.PREFIX + name + "/").forEach(record -> copyObject(record.key()));
    CatalogEntry staged =
        new MetadataReader(staging, ENVIRONMENT.createRetrier()).readPointer(name).toCatalogEntry();
    entries.add(new CatalogEntry(name, version, staged.data(), CatalogEntry.hashEtag(pointerEtag)));
    return version;
  }

  /** Returns the copy's ETag. */
  private String copyObject(String key) {
    byte[] content = staging.get(key).orElseThrow().content();
    StoreRetrier retrier = ENVIRONMENT.createRetrier();
    try {
      return retrier.call(() -> store.put(key, content, WriteCondition.IF_ABSENT));
    } catch (StoreException failure) {
      if (failure.getKind() != StoreException.Kind.PRECONDITION_FAILED) {
        throw failure;
      }
      // An attempt whose response was lost may have created it.
      return retrier
          .call(() -> store.get(key))
          .filter(existing -> Arrays.equals(existing.content(), content))
          .orElseThrow(() -> createExistingKeyError(key))
          .etag();
    }
  }

  @Override
  public void close() {
    publisher.close();
    store.close();
  }

  /** Keeps metadata in memory, and sends segment objects to another store. */
  private static final class StagingStore extends InterceptingObjectStore {
    private final ObjectStore dataStore;
    private final ObjectStore metadataStore;

    StagingStore(ObjectStore dataStore) {
      this(dataStore, new InMemoryObjectStore());
    }

    private StagingStore(ObjectStore dataStore, ObjectStore metadataStore) {
      super(metadataStore);
      this.dataStore = dataStore;
      this.metadataStore = metadataStore;
    }

    private ObjectStore selectStore(String key) {
      return key.startsWith(ObjectKey.PREFIX) ? dataStore : metadataStore;
    }

    @Override
    protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
      return request.get();
    }

    @Override
    public String put(String key, byte[] content, WriteCondition condition) {
      return selectStore(key).put(key, content, condition);
    }

    @Override
    public String createUpload(String key) {
      return selectStore(key).createUpload(key);
    }

    @Override
    public String uploadPart(
        String key, String uploadId, int partNumber, byte[] content, int length) {
      return selectStore(key).uploadPart(key, uploadId, partNumber, content, length);
    }

    @Override
    public void completeUpload(String key, String uploadId, List<String> partEtags) {
      selectStore(key).completeUpload(key, uploadId, partEtags);
    }

    @Override
    public void abortUpload(String key, String uploadId) {
      selectStore(key).abortUpload(key, uploadId);
    }
  }
}
