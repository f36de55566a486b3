package io.roost.storage.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.admin.PointerRepairer;
import io.roost.storage.admin.StoreInspector;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreLocation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Inverts bits on the disk of the MinIO server that {@code .ci/checks/minio} starts. */
@EnabledIfEnvironmentVariable(named = "ROOST_TEST_MINIO_DIRECTORY", matches = ".+")
class MinioBitRotTest {
  private static final StorageEnvironment ENVIRONMENT =
      StorageEnvironment.SYSTEM.withRetryTimeout(Duration.ofMillis(200));

  private final List<ObjectStore> openStores = new ArrayList<>();
  private final ObjectStore store = openStore();
  private final ObjectStore location = openStore();
  private VersionRecord update;

  @BeforeEach
  void publishAndBackUp() {
    try (var publisher = new Publisher(store)) {
      publisher.publishSegment("other", IdSet.of(1));
      publisher.publishSegment("list", IdSet.of(1));
      // MinIO stores an object of over 128 KiB in a file of its own.
      update =
          publisher.addIds(
              "list", IdSet.of(new Random(1).ints(100_000).toArray()), LoadOptions.DEFAULT);
    }
    assertThat(createBackup(false).errors()).isEmpty();
  }

  @AfterEach
  void closeStores() {
    openStores.forEach(ObjectStore::close);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aDamagedKeyAffectsOnlyItsSegmentAndIsRepaired(boolean isObject) throws IOException {
    String key = isObject ? update.data().getObjectKey() : UpdateIds.getKey(update);
    invertDiskBit(store, key);

    assertThat(createBackup(true).errors())
        .singleElement()
        .asString()
        .contains(key + " is unreadable", "keeps its version 2");

    var repairer = new PointerRepairer(store, ENVIRONMENT);
    if (!isObject) {
      repairer.setBackup(new SegmentBackups(location, ENVIRONMENT, "list"));
    }
    repairer.repairPointer("list", null);
    assertVerifies(store);
  }

  /** The other kinds of key in {@link DamageMatrixTest} that a small store has. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "pointers/list",
        "settings/list",
        "history/list/versions/",
        "history/list/loads/",
        "history/list/starts/",
        "history/list/aborts/",
        "catalog/head",
        "guard/origin"
      })
  void aDamagedKeyOfAnyKindIsReportedAndLosesNothing(String prefix) throws IOException {
    try (var publisher = new Publisher(store)) {
      var _ = publisher.startLoad("list", LoadOptions.DEFAULT.withLoadId("interrupted"));
      var _ = publisher.cancelLoad("list", "cancelled");
      for (int id = 0; id < Pointer.MAX_HISTORY_LENGTH; id++) {
        publisher.addIds("list", IdSet.of(id), LoadOptions.DEFAULT);
      }
    }
    assertThat(createBackup(false).errors()).isEmpty();
    List<Pointer> expected = BackupFixture.readPointers(store);
    String key = store.list(prefix).getFirst().key();
    invertDiskBit(store, key);

    assertThat(listVerificationErrors()).isNotEmpty();
    assertThat(createBackup(true).errors()).allMatch(error -> error.startsWith("segment list:"));
    ObjectStore restored = openStore();
    Restore.restoreBackup(
        restored, location, ENVIRONMENT, Restore.Options.DEFAULT, new TransferProgress());
    assertThat(BackupFixture.readPointers(restored)).isEqualTo(expected);

    // The manual's steps for a key that the store cannot read.
    store.delete(key);
    var repairer = new PointerRepairer(store, ENVIRONMENT);
    repairer.setBackup(new SegmentBackups(location, ENVIRONMENT, "list"));
    PointerRepairer.RepairResult result = repairer.repairPointer("list", null);
    assertThat(result.lostKeys()).isEmpty();
    assertThat(result.pointer().history()).isEqualTo(expected.getFirst().history());
    assertVerifies(store);
  }

  private List<String> listVerificationErrors() {
    try {
      return new StoreInspector(store, ENVIRONMENT).verifySegments(List.of()).errors();
    } catch (StoreException failure) {
      return List.of(failure.toString());
    }
  }

  @Test
  void aBackupReplacesDamagedKeysOfTheLocation() throws IOException {
    for (ObjectSummary object : location.list("backup-")) {
      if (object.length() > 128 << 10 || object.key().equals(BackupHead.KEY)) {
        invertDiskBit(location, object.key());
      }
    }

    Backup.Report report = createBackup(false);

    assertThat(report.errors()).isEmpty();
    assertThat(report.warnings()).hasSize(3);
    ObjectStore restored = openStore();
    Restore.restoreBackup(
        restored, location, ENVIRONMENT, Restore.Options.DEFAULT, new TransferProgress());
    assertVerifies(restored);
  }

  private Backup.Report createBackup(boolean isFull) {
    return Backup.createBackup(
        store, location, ENVIRONMENT, new Backup.Options(1, isFull), new TransferProgress());
  }

  private static void assertVerifies(ObjectStore target) {
    assertThat(new StoreInspector(target, ENVIRONMENT).verifySegments(List.of()).errors())
        .isEmpty();
  }

  private ObjectStore openStore() {
    openStores.add(
        StoreLocation.parse(
                "s3://roost/" + UUID.randomUUID(), System.getenv("ROOST_TEST_MINIO_ENDPOINT"))
            .withCredentials("testkey", "testsecret123")
            .open(64, Duration.ofSeconds(60)));
    return openStores.getLast();
  }

  /** A small object's content is at the end of its metadata file. */
  private static void invertDiskBit(ObjectStore target, String key) throws IOException {
    Path directory =
        Path.of(
            System.getenv("ROOST_TEST_MINIO_DIRECTORY"),
            target.getUrl().substring("s3://".length()),
            key);
    Path file;
    try (Stream<Path> files = Files.walk(directory)) {
      file =
          files
              .filter(path -> path.endsWith("part.1"))
              .findAny()
              .orElse(directory.resolve("xl.meta"));
    }
    byte[] content = Files.readAllBytes(file);
    content[content.length - 10] ^= 1;
    Files.write(file, content);
  }
}
