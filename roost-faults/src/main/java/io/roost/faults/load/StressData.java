package io.roost.faults.load;

import io.roost.bitmap.IdSet;
import io.roost.devstore.StoreImporter;
import io.roost.devstore.cluster.LocalCluster;
import io.roost.faults.model.Oracle;
import io.roost.faults.model.SeededContent;
import io.roost.faults.model.Segment;
import io.roost.storage.ObjectKey;
import io.roost.storage.ObjectUploader;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.WriteCondition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;

/** The segments of a stress run. Each version's ids follow from the run's seed and its number. */
public record StressData(long seed) {
  /** The segments that fill the catalog, with a few ids each. */
  static final int TINY_COUNT = 990_000;

  /** Only these have objects. They exceed the index of a reader's cache. */
  static final int STORED_TINY_COUNT = 50_000;

  /** These are replaced during the run. */
  static final List<Segment> HOT = Segment.ALL.subList(0, Segment.HOT_COUNT);

  /** Together they exceed the readers' caches. */
  static final List<Segment> HUGE =
      IntStream.range(0, 5)
          .mapToObj(index -> new Segment(Segment.HUGE_INDEX + index, "huge-" + index, 4096))
          .toList();

  private static final String TINY_PREFIX = "audience-";
  private static final int TINY_CONTENT_COUNT = 61;

  static Segment getTinySegment(int index) {
    return new Segment(
        index, TINY_PREFIX + Integer.toString(1_000_000_000 + index).substring(1), 1);
  }

  SeededContent getContent(Segment segment, long version) {
    boolean isTiny = segment.name().startsWith(TINY_PREFIX);
    long hash =
        Oracle.updateDigest(
            Oracle.updateDigest(seed, version),
            isTiny ? segment.index() % TINY_CONTENT_COUNT : segment.index());
    return new SeededContent(segment, isTiny ? SeededContent.createSparseSeed(hash) : hash);
  }

  /** Writes the tiny segments into a store that has not started. Publishes would take hours. */
  public void importCatalog(Path storeDirectory) throws IOException {
    VersionRecord template;
    try (var publisher = new Publisher(new InMemoryObjectStore())) {
      template = publisher.publishSegment("template", IdSet.of(1));
    }
    List<IdSet> contents = new ArrayList<>();
    for (int index = 0; index < TINY_CONTENT_COUNT; index++) {
      byte[] bytes = getContent(getTinySegment(index), 1).encodeRoaring();
      contents.add(IdSet.of(new ImmutableRoaringBitmap(ByteBuffer.wrap(bytes)).toArray()));
    }
    var descriptor = Objects.requireNonNull(template.data()).object();
    var store = new InMemoryObjectStore();
    List<CatalogEntry> entries = new ArrayList<>();
    for (int index = 0; index < TINY_COUNT; index++) {
      String name = getTinySegment(index).name();
      long nonce = Oracle.updateDigest(seed, index);
      var data = new SegmentVersion(name, 1, 0, nonce, descriptor);
      if (index < STORED_TINY_COUNT) {
        IdSet ids = contents.get(index % TINY_CONTENT_COUNT);
        var key = new ObjectKey(name, 1, 0, nonce);
        data = ObjectUploader.uploadObject(store, StoreRetrier.NONE, key, ids);
        var record =
            new VersionRecord(name, 1, data, "seed", template.publishedAt(), "", template.notes());
        byte[] pointer = Pointer.createInitial(name).withVersion(record).encode();
        store.put(Pointer.getKey(name), pointer, WriteCondition.NONE);
      }
      entries.add(new CatalogEntry(name, 1, data, nonce));
    }
    new CatalogWriter(store, StorageEnvironment.SYSTEM).createCatalog(entries, () -> true);
    var importer = new StoreImporter(storeDirectory);
    store.list("").parallelStream()
        .forEach(object ->
            importer.importObject(
                LocalCluster.BUCKET + "/" + object.key(),
                List.of(store.get(object.key()).orElseThrow().content()),
                null,
                object.lastModified()));
  }
}
