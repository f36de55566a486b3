package io.roost.storage.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.storage.StorageFixture;
import io.roost.storage.admin.StoreInspector;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.PendingUpdate;
import io.roost.storage.publish.Publisher;
import io.roost.storage.publish.UpdateBatch;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.WriteCondition;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A backup location beside the fixture's store, and views that observe or fail requests. */
abstract class BackupFixture extends StorageFixture {
  static final Backup.Options KEEP_ONE = new Backup.Options(1, false);

  final ObjectStore location = createStore();

  interface RequestHook {
    Object handleRequest(Operation operation, String key, Supplier<?> request);
  }

  /** Returns an empty store with another URL than the fixture's. */
  final ObjectStore createStore() {
    return renameStore(
        new InMemoryObjectStore(() -> Instant.ofEpochMilli(time.currentTimeMillis())));
  }

  static ObjectStore renameStore(ObjectStore target) {
    return new InterceptingObjectStore(target) {
      @Override
      public String getUrl() {
        return "memory://other";
      }

      @Override
      protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
        return request.get();
      }
    };
  }

  static ObjectStore createView(ObjectStore target, RequestHook hook) {
    return new InterceptingObjectStore(target) {
      @Override
      @SuppressWarnings("unchecked") // A hook returns its request's result.
      protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
        return (T) hook.handleRequest(operation, key, request);
      }
    };
  }

  final Backup.Report createBackup() {
    return createBackup(store, location, KEEP_ONE);
  }

  final Backup.Report createBackup(ObjectStore source, ObjectStore target, Backup.Options options) {
    return Backup.createBackup(source, target, environment, options, new TransferProgress());
  }

  final Restore.Report restoreBackup(ObjectStore target, ObjectStore source) {
    return Restore.restoreBackup(
        target, source, environment, Restore.Options.DEFAULT, new TransferProgress());
  }

  /** Restores the latest backup at {@code source} to a new store, which must verify. */
  final ObjectStore restoreAndVerify(ObjectStore source) {
    ObjectStore target = createStore();
    restoreBackup(target, source);
    assertVerifies(target);
    return target;
  }

  final void assertVerifies(ObjectStore target) {
    var report = new StoreInspector(target, environment).verifySegments(List.of());
    assertThat(report.errors()).isEmpty();
    assertThat(report.warnings()).isEmpty();
  }

  /** Returns every segment's pointer, which names its object's checksum. */
  static List<Pointer> readPointers(ObjectStore target) {
    var reader = new MetadataReader(target);
    return reader.listPointerEtags().keySet().stream()
        .map(segment -> reader.readPointer(segment).pointer())
        .toList();
  }

  /** Adds each id with the load id {@code event-ID}, all in one version. Returns its number. */
  static long addIds(Publisher target, String segment, int... ids) {
    List<PendingUpdate> updates = new ArrayList<>();
    for (int id : ids) {
      updates.add(target.beginUpdate(segment, LoadOptions.DEFAULT.withLoadId("event-" + id)));
      updates.getLast().setChange(IdUpdate.of(IdSet.of(id), null));
    }
    UpdateBatch batch = target.createBatch(updates.getFirst());
    updates.stream().skip(1).forEach(update -> assertThat(batch.tryAdd(update)).isTrue());
    batch.publishUpdates(() -> {});
    return target.readVersion(segment);
  }

  /** Publishes a history longer than a pointer's, a tombstone, a policy and an empty set. */
  final void publishSamples() {
    publisher.publishSegment("opted-out", IdSet.of(0), LoadOptions.DEFAULT.withLoadId("initial"));
    IntStream.rangeClosed(1, 9).forEach(id -> addIds(publisher, "opted-out", id, 100 + id));
    publisher.updatePolicy("opted-out", _ -> SegmentPolicy.STRICTEST);
    publisher.publishSegment("deleted", IdSet.of(1));
    publisher.deleteSegment("deleted", LoadOptions.DEFAULT);
    publisher.publishSegment("eu:empty", IdSet.of(), LoadOptions.DEFAULT.withAllowEmpty(true));
  }

  static void invertBit(ObjectStore target, String key) {
    byte[] content = target.get(key).orElseThrow().content();
    content[content.length / 2] ^= 1;
    target.put(key, content, WriteCondition.NONE);
  }

  static void copyObjects(ObjectStore source, ObjectStore target) {
    for (ObjectSummary object : source.list("")) {
      target.put(
          object.key(), source.get(object.key()).orElseThrow().content(), WriteCondition.NONE);
    }
  }

  /** Returns the keys at the location that hold the object of {@code segment}'s current version. */
  final List<String> listObjectBlobKeys(String segment) {
    String key = Blob.of(metadata.readPointer(segment).pointer().getData(), 1).getKey();
    return location.list(key.substring(0, key.length() - 1)).stream()
        .map(ObjectSummary::key)
        .toList();
  }
}
