package io.roost.cli;

import static io.roost.cli.ReleasedBucket.VERSION_COUNT;
import static io.roost.cli.ReleasedBucket.createLoadOptions;
import static io.roost.cli.ReleasedBucket.createOptedOutIds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.client.ResultIterator;
import io.roost.client.RoostClient;
import io.roost.protocol.ErrorCode;
import io.roost.reader.ReaderServer;
import io.roost.storage.ObjectKey;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.admin.StoreInspector;
import io.roost.storage.backup.Backup;
import io.roost.storage.backup.DirectoryStore;
import io.roost.storage.backup.Restore;
import io.roost.storage.backup.TransferProgress;
import io.roost.storage.gc.CollectorOptions;
import io.roost.storage.gc.GarbageCollector;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.ObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the buckets that each release wrote with {@link ReleasedBucket}. */
@ParameterizedClass
@ValueSource(
    strings = {
      "f3adcc0-s3.zip",
      "f3adcc0-minio.zip",
      "b4ced8b-s3.zip",
      "b4ced8b-minio.zip",
      "b050df6-s3.zip",
      "b050df6-minio.zip",
      "0cd6bf2-s3.zip",
      "0cd6bf2-minio.zip"
    })
@Timeout(60)
class ReleasedBucketTest {
  private static final List<String> GENERATED_NOTES =
      List.of("roost.links", "roost.sent", "roost.sent_store");

  private final ObjectStore store;
  @AutoClose private final Publisher publisher;

  ReleasedBucketTest(String archiveName) throws IOException {
    store = ReleasedBucket.loadArchive(archiveName);
    publisher = new Publisher(store);
  }

  @Test
  void readerServesEveryStoredVersionAndNewPublishes() throws InterruptedException {
    try (ReaderServer reader = TestReaders.startReader(store);
        RoostClient client = TestReaders.connectClient(reader)) {
      assertThat(listIds(client, "mixed")).isEqualTo(ReleasedBucket.createMixedIds());
      assertThat(listIds(client, "eu:empty.1")).isEmpty();
      assertThat(listIds(client, "deleted@1")).containsExactly(1);
      assertFailsWith(ErrorCode.SEGMENT_NOT_FOUND, () -> client.contains("deleted", 1));
      assertThat(listIds(client, "opted-out")).isEqualTo(createOptedOutIds(VERSION_COUNT));

      publisher.publishSegment("opted-out", IdSet.of(createOptedOutIds(VERSION_COUNT + 1)));
      publisher.rollBackSegment("deleted", 1, LoadOptions.DEFAULT);
      publisher.publishSegment("new", IdSet.of(7));
      assertThat(collectGarbage()).isEmpty();

      for (int version = 1; version <= VERSION_COUNT + 1; version++) {
        assertThat(listIds(client, "opted-out@" + version)).isEqualTo(createOptedOutIds(version));
      }
      assertThat(listIds(client, "deleted@>=3 OR new@>=1")).containsExactly(1, 7);
    }
  }

  @Test
  void verificationPassesBeforeAndAfterACollection() {
    var inspector = new StoreInspector(store, StorageEnvironment.SYSTEM);
    assertThat(inspector.verifySegments(List.of()).errors()).isEmpty();
    assertThat(collectGarbage()).isEmpty();
    assertThat(inspector.verifySegments(List.of()).errors()).isEmpty();
    assertThat(inspector.listSegments()).hasSize(4);
  }

  @Test
  void historyLoadIdsAndPolicyRemainInForce() {
    for (int version = 1; version <= VERSION_COUNT; version++) {
      LoadOptions options = createLoadOptions(version);
      VersionRecord record =
          publisher.publishSegment(
              "opted-out",
              IdSet.of(createOptedOutIds(version)),
              LoadOptions.DEFAULT.withLoadId(options.loadId()));
      assertThat(record.version()).isEqualTo(version);
      assertThat(record.source()).isEqualTo(options.source());
      assertThat(record.notes().entrySet())
          .filteredOn(note -> !GENERATED_NOTES.contains(note.getKey()))
          .containsExactlyElementsOf(options.notes().entrySet());
    }
    assertThat(publisher.beginLoad("opted-out", LoadOptions.DEFAULT).getPolicy())
        .isEqualTo(ReleasedBucket.POLICY);
  }

  @Test
  void aRestoredBackupHasTheSameSegmentsHistoryAndPolicy(@TempDir Path directory) {
    ObjectStore restored = restoreBackup(store, directory);
    var report = new StoreInspector(restored, StorageEnvironment.SYSTEM).verifySegments(List.of());

    assertThat(report.errors()).isEmpty();
    assertThat(report.warnings()).isEmpty();
    assertThat(report.segmentCount()).isEqualTo(4);
    for (String segment : List.of("mixed", "eu:empty.1", "deleted", "opted-out")) {
      assertThat(new MetadataReader(restored).readPointer(segment).pointer())
          .isEqualTo(publisher.readPointer(segment));
      assertThat(readRecords(restored, segment)).isEqualTo(readRecords(store, segment));
    }
  }

  /** Returns a new store that was restored from a backup of {@code store} in {@code directory}. */
  static ObjectStore restoreBackup(ObjectStore store, Path directory) {
    var location = new DirectoryStore(directory);
    var restored = new InMemoryObjectStore();
    var progress = new TransferProgress();
    Backup.createBackup(
        store, location, StorageEnvironment.SYSTEM, new Backup.Options(1, false), progress);
    Restore.restoreBackup(
        restored, location, StorageEnvironment.SYSTEM, Restore.Options.DEFAULT, progress);
    return restored;
  }

  private static List<VersionRecord> readRecords(ObjectStore target, String segment) {
    return new StoreInspector(target, StorageEnvironment.SYSTEM)
        .readHistory(segment, 1000).stream().map(StoreInspector.HistoryEntry::record).toList();
  }

  @Test
  void aDeletedPointerIsDamageAndNotANewSegment() {
    var objects = store.list(ObjectKey.PREFIX);
    store.delete(Pointer.getKey("mixed"));

    assertFailsWith(ErrorCode.CORRUPT_DATA, () -> publisher.publishSegment("mixed", IdSet.of(1)));
    assertThat(collectGarbage()).anyMatch(problem -> problem.contains("mixed"));
    assertThat(store.list(ObjectKey.PREFIX)).containsAll(objects);
  }

  /** Returns the problems that a collection reports. */
  private List<String> collectGarbage() {
    return new GarbageCollector(store, CollectorOptions.DEFAULT).collectGarbage().problems();
  }

  private static int[] listIds(RoostClient client, String expression) {
    IntStream.Builder ids = IntStream.builder();
    try (ResultIterator iterator = client.iterateMembers(expression).getValue()) {
      iterator.forEachRemaining((long id) -> ids.add((int) id));
    }
    return ids.build().toArray();
  }

  private static void assertFailsWith(ErrorCode expectedCode, ThrowingCallable call) {
    assertThatThrownBy(call).hasFieldOrPropertyWithValue("code", expectedCode);
  }
}
