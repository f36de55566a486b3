package io.roost.storage.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.RestoreGuard;
import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.metadata.HistoryKeyKind;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.PointerSettings;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.awscore.exception.AwsServiceException;

/** A backup without errors restores whole, and no backup replaces a copy with a worse one. */
class BackupSafetyTest extends BackupFixture {
  private static final Backup.Options FULL = new Backup.Options(1, true);
  private static final Backup.Options KEEP_THREE = new Backup.Options(3, false);
  private static final String POINTER_KEY = Pointer.getKey("opted-out");

  @BeforeEach
  void publishSegments() {
    publishSamples();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacesEachCorruptOrUnreadableBlob(boolean isUnreadable) {
    LoadOptions annotated = LoadOptions.DEFAULT.withNote("padding", "x".repeat(60_000));
    for (int version = 1; version <= 6; version++) {
      publisher.publishSegment("long", IdSet.of(version), annotated);
      store.put("history/long/later-kind/" + version, new byte[60_000], WriteCondition.NONE);
    }
    createBackup();
    for (ObjectSummary blob : location.list(Blob.PREFIX)) {
      ObjectStore damaged = createStore();
      copyObjects(location, damaged);
      if (isUnreadable) {
        damaged = createUnreadableView(damaged, blob.key());
      } else {
        invertBit(damaged, blob.key());
      }

      assertThat(createBackup(store, damaged, KEEP_ONE).errors()).isEmpty();

      ObjectStore restored = restoreAndVerify(damaged);
      assertThat(readPointers(restored)).isEqualTo(readPointers(store));
      assertThat(restored.list("history/long/later-kind/")).hasSize(6);
    }
  }

  @Test
  void writesOnlyAManifestForAnUnchangedStore() {
    createBackup(store, location, KEEP_THREE);

    assertThat(createBackup(store, location, KEEP_THREE).copiedCount()).isZero();

    assertThat(location.list(Blob.PREFIX)).filteredOn(blob -> blob.key().endsWith("-2")).hasSize(1);
  }

  @Test
  void reportsAPointerThatWentBackToThePreviousCopy() {
    byte[] oldPointer = readContent(POINTER_KEY);
    Backup.Report first = createBackup();
    time.sleep(Duration.ofHours(1));
    addIds(publisher, "opted-out", 20);
    store.put(POINTER_KEY, oldPointer, WriteCondition.NONE);
    new CatalogWriter(store, environment).rebuildCatalog();

    assertThat(createBackup().errors()).singleElement().asString().contains("opted-out");

    assertThat(restoreBackup(createStore(), location).segments().getLast().replayFrom())
        .isEqualTo(first.startTime());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsThePolicyThatAnOldPointerLacks(boolean areSettingsOld) {
    publisher.publishSegment("vip", IdSet.of(1));
    byte[] oldPointer = readContent(Pointer.getKey("vip"));
    byte[] oldSettings = readContent(PointerSettings.getKey("vip"));
    publisher.updatePolicy("vip", _ -> SegmentPolicy.STRICTEST);
    List<Pointer> expected = readPointers(store);
    createBackup();
    store.put(Pointer.getKey("vip"), oldPointer, WriteCondition.NONE);
    if (areSettingsOld) {
      store.put(PointerSettings.getKey("vip"), oldSettings, WriteCondition.NONE);
    }

    assertThat(createBackup().errors()).singleElement().asString().contains("vip");

    assertThat(readPointers(restoreAndVerify(location))).isEqualTo(expected);
  }

  @Test
  void copiesTheStartRecordOfAnIdleSegment() {
    publisher.publishSegment("vip", IdSet.of(1));
    createBackup();
    var _ = publisher.startLoad("vip", LoadOptions.DEFAULT.withLoadId("interrupted"));

    createBackup();

    assertThat(restoreAndVerify(location).list("history/vip/starts/")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFullBackupKeepsTheIntactCopyOfDamagedUpdateIds(boolean isMissing) {
    createBackup();
    String key = listKeys("history/opted-out/updates/").getFirst();
    byte[] expected = readContent(key);
    if (isMissing) {
      store.delete(key);
    } else {
      invertBit(store, key);
    }

    assertThat(createBackup(store, location, FULL).errors())
        .singleElement()
        .asString()
        .contains(key, "keeps its version 10");

    assertThat(restoreAndVerify(location).get(key).orElseThrow().content()).isEqualTo(expected);
  }

  @Test
  void aFullBackupKeepsTheCopyOfUpdateIdsThatWereDeclaredLost() {
    createBackup();
    String key = listKeys("history/opted-out/updates/").getFirst();
    byte[] expected = readContent(key);
    store.put(key, HistoryKeyKind.encodeLoss(key), WriteCondition.NONE);

    assertThat(createBackup(store, location, FULL).errors()).isEmpty();

    assertThat(restoreAndVerify(location).get(key).orElseThrow().content()).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void copiesALostKeyAgainOnceItIsRepaired(boolean isRecord) {
    String key =
        isRecord
            ? VersionRecord.getKey("opted-out", 1)
            : listKeys("history/opted-out/updates/").getFirst();
    byte[] expected = readContent(key);
    store.put(
        key,
        isRecord
            ? VersionRecord.createLost("opted-out", 1).encode()
            : HistoryKeyKind.encodeLoss(key),
        WriteCondition.NONE);
    assertThat(createBackup().errors()).isEmpty();
    assertThat(createBackup().copiedCount()).isZero();
    store.put(key, expected, WriteCondition.NONE);

    assertThat(createBackup().errors()).isEmpty();

    assertThat(restoreAndVerify(location).get(key).orElseThrow().content()).isEqualTo(expected);
  }

  @Test
  void aDamagedSegmentKeepsItsCopyAcrossAConfirmedRestoreUntilItIsRepaired() {
    publisher.publishSegment("vip", IdSet.of(1));
    ObjectStore old = new InMemoryObjectStore();
    copyObjects(store, old);
    addIds(publisher, "vip", 2);
    Pointer expected = publisher.readPointer("vip");
    createBackup();
    new RestoreGuard(old, environment.createRetrier()).finishRestore(true, environment);
    invertBit(old, Pointer.getKey("vip"));

    for (int run = 0; run < 2; run++) {
      assertThat(createBackup(old, location, KEEP_ONE).errors())
          .singleElement()
          .asString()
          .contains("keeps its version 2");
      assertThat(readPointers(restoreAndVerify(location))).contains(expected);
    }

    invertBit(old, Pointer.getKey("vip"));
    assertThat(createBackup(old, location, KEEP_ONE).errors()).isEmpty();
    assertThat(readPointers(restoreAndVerify(location))).isEqualTo(readPointers(old));
  }

  @Test
  void aDamagedSegmentKeepsAnOlderCopyIfTheLatestManifestIsCorrupt() {
    createBackup(store, location, KEEP_THREE);
    createBackup(store, location, KEEP_THREE);
    List<Pointer> expected = readPointers(store);
    location.list(Blob.PREFIX).stream()
        .filter(blob -> blob.key().endsWith("-2"))
        .forEach(blob -> invertBit(location, blob.key()));
    invertBit(store, POINTER_KEY);

    assertThat(createBackup().errors()).singleElement().asString().contains("keeps its version 10");

    assertThat(readPointers(restoreAndVerify(location))).isEqualTo(expected);
  }

  @Test
  void anUnreadableObjectAffectsOnlyItsSegment() {
    createBackup();
    addIds(publisher, "opted-out", 20);
    publisher.publishSegment("vip", IdSet.of(1));
    String key = publisher.readPointer("opted-out").getData().getObjectKey();

    assertThat(createBackup(createUnreadableView(store, key), location, KEEP_ONE).errors())
        .singleElement()
        .asString()
        .contains(key + " is unreadable", "keeps its version 10");

    assertThat(readPointers(restoreAndVerify(location))).contains(publisher.readPointer("vip"));
  }

  @Test
  void refusesAnotherStoreWithTheSameUrl() {
    createBackup();
    ObjectStore reloaded = new InMemoryObjectStore();
    new Publisher(reloaded, environment).publishSegment("opted-out", IdSet.of(1));
    ObjectStore clone = new InMemoryObjectStore();
    restoreBackup(clone, location);
    List<ObjectSummary> expected = location.list("");

    // The last one has the same keys and times, as a snapshot of the disks does.
    for (ObjectStore other :
        List.of(
            reloaded,
            setEndpoint(reloaded, "http://b"),
            setEndpoint(clone, "http://b"),
            setEndpoint(store, "http://b"))) {
      assertThatThrownBy(() -> createBackup(other, location, FULL))
          .hasMessageContaining("its own location");
    }

    assertThat(location.list("")).isEqualTo(expected);
  }

  @Test
  void acceptsItsStoreWithANewOriginAndAfterARestoreInPlace() {
    createBackup();

    store.delete("guard/origin");
    addIds(new Publisher(store, environment), "opted-out", 20);
    assertThat(createBackup().errors()).isEmpty();

    listKeys("").forEach(store::delete);
    restoreBackup(store, location);
    assertThat(createBackup().errors()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"corrupt", "missing", "unreadable"})
  void findsTheBackupsOfALostHead(String damage) {
    createBackup(store, location, KEEP_THREE);
    addIds(publisher, "opted-out", 20);
    createBackup(store, location, KEEP_THREE);
    switch (damage) {
      case "corrupt" -> invertBit(location, BackupHead.KEY);
      case "missing" -> location.delete(BackupHead.KEY);
      default -> {}
    }
    ObjectStore damaged =
        damage.equals("unreadable") ? createUnreadableView(location, BackupHead.KEY) : location;

    assertThat(readPointers(restoreAndVerify(damaged))).isEqualTo(readPointers(store));
    assertThat(createBackup(store, damaged, KEEP_THREE).errors()).isEmpty();

    assertThat(BackupHead.decode(damaged.get(BackupHead.KEY).orElseThrow().content()).manifests())
        .extracting(Blob::backupNumber)
        .containsExactly(1L, 2L, 3L);
    assertThat(readPointers(restoreAndVerify(damaged))).isEqualTo(readPointers(store));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failedReadsOfIntactKeysChangeNothingAtTheLocation(boolean areOtherKeysReadable) {
    createBackup(store, location, KEEP_THREE);
    createBackup(store, location, KEEP_THREE);
    List<ObjectSummary> expected = location.list("backup-");
    // The only blob of the second backup is its manifest.
    ObjectStore failing =
        failReads(key -> !areOtherKeysReadable || key.equals(BackupHead.KEY) || key.endsWith("-2"));

    assertFails(ErrorCode.STORE_UNAVAILABLE, () -> createBackup(store, failing, KEEP_THREE));

    assertThat(location.list("backup-")).isEqualTo(expected);
  }

  @Test
  void aRestoreSkipsNoSegmentWhileNoKeyIsReadable() {
    createBackup();
    ObjectStore target = createStore();
    ObjectStore failing = failReads(_ -> !target.list("guard/restore-id").isEmpty());

    assertFails(
        ErrorCode.STORE_UNAVAILABLE,
        () ->
            Restore.restoreBackup(
                target,
                failing,
                environment,
                new Restore.Options(null, true),
                new TransferProgress()));

    restoreBackup(target, location);
    assertThat(readPointers(target)).isEqualTo(readPointers(store));
  }

  /** Returns a view of the location that fails the reads of the existing keys in {@code filter}. */
  private ObjectStore failReads(Predicate<String> filter) {
    Set<Operation> reads = Set.of(Operation.GET, Operation.GET_RANGE, Operation.OPEN_STREAM);
    return createView(
        location,
        (operation, key, request) ->
            reads.contains(operation) && filter.test(key) && location.get(key).isPresent()
                ? throwTimeout()
                : request.get());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFullLocationRecoversFromTheRunThatFilledIt(boolean isRunKilled) {
    ObjectStore limited = limitCapacity(location, 100_000);
    createBackup(store, limited, KEEP_ONE);
    List<Pointer> expected = readPointers(store);
    var random = new Random(1);
    List<String> names = IntStream.range(0, 20).mapToObj(index -> "send-" + index).toList();
    names.forEach(
        name -> publisher.publishSegment(name, IdSet.of(random.ints(4000, 0, 1 << 20).toArray())));
    ObjectStore killed =
        createView(
            limited,
            (operation, _, request) -> {
              if (operation == Operation.DELETE) {
                throw new IllegalStateException("killed");
              }
              return request.get();
            });
    assertThatThrownBy(() -> createBackup(store, isRunKilled ? killed : limited, KEEP_ONE))
        .hasMessageContaining(isRunKilled ? "killed" : "No space");
    if (isRunKilled) {
      location.put("other-file", new byte[100_000 - sumLengths(location)], WriteCondition.NONE);
      assertFails(ErrorCode.INTERNAL, () -> createBackup(store, limited, KEEP_ONE));
    }
    assertThat(readPointers(restoreAndVerify(location))).isEqualTo(expected);
    names.forEach(name -> publisher.deleteSegment(name, LoadOptions.DEFAULT));

    assertThat(createBackup(store, limited, KEEP_ONE).errors()).isEmpty();

    assertThat(readPointers(restoreAndVerify(location))).isEqualTo(readPointers(store));
  }

  @Test
  void aLocationThatReportsAFullDiskAsATransientErrorIsFreedToo() {
    ObjectStore limited = limitCapacity(location, 100_000);
    ObjectStore minio =
        createView(
            limited,
            (_, _, request) -> {
              try {
                return request.get();
              } catch (StoreException failure) {
                throw failure.getKind() == StoreException.Kind.REJECTED
                    ? new StoreException(
                        StoreException.Kind.UNAVAILABLE,
                        "XMinioStorageFull",
                        AwsServiceException.builder().statusCode(507).build())
                    : failure;
              }
            });
    createBackup(store, minio, KEEP_ONE);
    List<ObjectSummary> expected = location.list(Blob.PREFIX);
    var random = new Random(1);
    for (int index = 0; index < 20; index++) {
      publisher.publishSegment("send-" + index, IdSet.of(random.ints(4000, 0, 1 << 20).toArray()));
    }

    assertFails(ErrorCode.STORE_UNAVAILABLE, () -> createBackup(store, minio, KEEP_ONE));

    assertThat(location.list(Blob.PREFIX)).isEqualTo(expected);
  }

  @Test
  void largeUpdatesAreStreamedIntoOnePackEach() {
    IdSet ids = IdSet.of(new Random(1).ints(100_000).toArray());
    publisher.publishSegment("openers", IdSet.of(1));
    IntStream.range(0, 6).forEach(_ -> publisher.addIds("openers", ids, LoadOptions.DEFAULT));
    long updateLength = store.list("history/openers/updates/").getFirst().length();
    // A GET has a timeout for its whole length, which a slow link exceeds.
    ObjectStore slow = interceptAll(Operation.GET, "history/openers/updates/", _ -> throwTimeout());

    assertThat(createBackup(slow, location, KEEP_ONE).errors()).isEmpty();

    List<String> objectKeys = listObjectBlobKeys("openers");
    assertThat(location.list(Blob.PREFIX))
        .allMatch(blob -> objectKeys.contains(blob.key()) || blob.length() < 2 * updateLength);
    assertThat(restoreAndVerify(location).list("history/openers/updates/")).hasSize(6);
  }

  private byte[] readContent(String key) {
    return store.get(key).orElseThrow().content();
  }

  private static int sumLengths(ObjectStore target) {
    return (int) target.list("").stream().mapToLong(ObjectSummary::length).sum();
  }

  /** As in a file system, an overwrite needs the space of both contents. */
  private static ObjectStore limitCapacity(ObjectStore target, int maxBytes) {
    return new InterceptingObjectStore(target) {
      @Override
      public String put(String key, byte[] content, WriteCondition condition) {
        if (sumLengths(target) + content.length > maxBytes) {
          throw new StoreException(StoreException.Kind.REJECTED, "No space left on device");
        }
        return super.put(key, content, condition);
      }

      @Override
      protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
        return request.get();
      }
    };
  }

  private static ObjectStore setEndpoint(ObjectStore target, String endpoint) {
    return new InterceptingObjectStore(target) {
      @Override
      public String getEndpoint() {
        return endpoint;
      }

      @Override
      protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
        return request.get();
      }
    };
  }
}
