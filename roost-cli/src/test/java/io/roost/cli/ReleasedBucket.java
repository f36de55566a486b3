package io.roost.cli;

import io.roost.bitmap.IdSet;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.gc.CollectorOptions;
import io.roost.storage.gc.GarbageCollector;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.PendingUpdate;
import io.roost.storage.publish.Publisher;
import io.roost.storage.publish.UpdateBatch;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.KeyCreatingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.WriteCondition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import java.util.zip.ZipOutputStream;

/**
 * Writes and loads the archives of buckets that released code wrote. To add a release, run this
 * file on that release's jars. It must therefore use only the API of the last release:
 *
 * <pre>java -cp 'RELEASE/lib/*' ReleasedBucket.java RESOURCE_DIRECTORY/COMMIT</pre>
 */
final class ReleasedBucket {
  /** More versions than a pointer holds, so that the oldest are only in {@code history/}. */
  static final int VERSION_COUNT = 12;

  static final SegmentPolicy POLICY = new SegmentPolicy(0, Duration.ofDays(7));

  private ReleasedBucket() {}

  public static void main(String[] arguments) throws IOException {
    // An archive holds modification times in whole seconds, as S3 does.
    InstantSource clock = InstantSource.tick(InstantSource.system(), Duration.ofSeconds(1));
    writeArchive(
        new InMemoryObjectStore(clock),
        Path.of(arguments[0] + "-s3.zip"),
        ReleasedBucket::publishSegments);
    writeArchive(
        new KeyCreatingObjectStore(new InMemoryObjectStore(clock)),
        Path.of(arguments[0] + "-minio.zip"),
        ReleasedBucket::publishSegments);
    writeArchive(
        new InMemoryObjectStore(clock),
        Path.of(arguments[0] + "-updates.zip"),
        ReleasedBucket::publishUpdates);
  }

  /** Returns a store with the archive's objects and its kind of conditional writes. */
  static ObjectStore loadArchive(String resourceName) throws IOException {
    var clock = new AtomicReference<>(InstantSource.system());
    ObjectStore store = new InMemoryObjectStore(() -> clock.get().instant());
    try (var archive = new ZipInputStream(ReleasedBucket.class.getResourceAsStream(resourceName))) {
      for (ZipEntry entry; (entry = archive.getNextEntry()) != null; ) {
        // With another modification time of this key, the bucket would be a restored copy.
        // All other keys are new, so that no retention time has passed.
        if (entry.getName().equals("guard/origin")) {
          clock.set(InstantSource.fixed(entry.getLastModifiedTime().toInstant()));
        }
        store.put(entry.getName(), archive.readAllBytes(), WriteCondition.NONE);
        clock.set(InstantSource.system());
      }
    }
    return resourceName.endsWith("-minio.zip") ? new KeyCreatingObjectStore(store) : store;
  }

  /** Returns ascending ids that fill several pages with bitmap, run and array containers. */
  static int[] createMixedIds() {
    return Stream.of(
            IntStream.range(0, 200_000).map(i -> 3 * i),
            IntStream.range(1_000_000, 1_200_000),
            IntStream.rangeClosed(-1000, 0).map(i -> i * 3_000_017 - 1))
        .flatMapToInt(ids -> ids)
        .toArray();
  }

  /** Returns the ids of a version of {@code opted-out}. */
  static int[] createOptedOutIds(int version) {
    return IntStream.rangeClosed(1, version).toArray();
  }

  static LoadOptions createLoadOptions(int version) {
    return LoadOptions.DEFAULT
        .withLoadId("load-" + version)
        .withSource("export-" + version)
        .withNote("ticket", "é" + version);
  }

  private static void writeArchive(ObjectStore store, Path file, Consumer<ObjectStore> publish)
      throws IOException {
    publish.accept(store);
    new GarbageCollector(store, CollectorOptions.DEFAULT).collectGarbage();
    try (var archive = new ZipOutputStream(Files.newOutputStream(file))) {
      for (ObjectSummary object : store.list("")) {
        archive.putNextEntry(
            new ZipEntry(object.key()).setLastModifiedTime(FileTime.from(object.lastModified())));
        store.openStream(object.key()).transferTo(archive);
      }
    }
  }

  /** Version N from 2 to 40 adds the ids N and -N, and version 41 rolls back to version 39. */
  private static void publishUpdates(ObjectStore store) {
    try (var publisher = new Publisher(store)) {
      publisher.publishSegment("opted-out", IdSet.of(1));
      IntFunction<PendingUpdate> factory =
          id -> {
            PendingUpdate update =
                publisher.beginUpdate("opted-out", LoadOptions.DEFAULT.withLoadId("add-" + id));
            update.setChange(IdUpdate.of(IdSet.of(id), null));
            return update;
          };
      for (int version = 2; version <= 40; version++) {
        UpdateBatch batch = publisher.createBatch(factory.apply(version));
        var _ = batch.tryAdd(factory.apply(-version));
        batch.publishUpdates(() -> {});
      }
      publisher.rollBackSegment("opted-out", 39, LoadOptions.DEFAULT);
    }
  }

  private static void publishSegments(ObjectStore store) {
    try (var publisher = new Publisher(store)) {
      publisher.publishSegment("mixed", IdSet.of(createMixedIds()));
      publisher.publishSegment("deleted", IdSet.of(1));
      publisher.deleteSegment("deleted", LoadOptions.DEFAULT);
      // The segments above are in the snapshot, and those below only in the head's log.
      new CatalogWriter(store, StorageEnvironment.SYSTEM).rebuildCatalog();
      publisher.publishSegment("eu:empty.1", IdSet.of(), LoadOptions.DEFAULT.withAllowEmpty(true));
      for (int version = 1; version <= VERSION_COUNT; version++) {
        publisher.publishSegment(
            "opted-out", IdSet.of(createOptedOutIds(version)), createLoadOptions(version));
      }
      publisher.updatePolicy("opted-out", _ -> POLICY);
    }
  }
}
