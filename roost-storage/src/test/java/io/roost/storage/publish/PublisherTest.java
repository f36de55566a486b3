package io.roost.storage.publish;

import static io.roost.storage.publish.LoadOptions.DEFAULT;
import static io.roost.storage.store.InterceptingObjectStore.Operation.PUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.ObjectKey;
import io.roost.storage.ObjectLoader;
import io.roost.storage.StorageFixture;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.WriteCondition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PublisherTest extends StorageFixture {
  @Test
  void publishesIntoAnEmptyBucket() {
    assertThat(publisher.publishSegment("vip", IdSet.of(1, -1)).version()).isEqualTo(1);

    assertContent("vip", 1, -1);
    assertThat(readCatalog()).isEqualTo(Map.of("vip", 1L));
  }

  @Test
  void secondLoadOnTheSameBaseGetsAConflict() {
    Load loser = publisher.beginLoad("vip", DEFAULT);
    publisher.publishSegment("vip", IdSet.of(1));

    assertFails(ErrorCode.CONFLICT, () -> loser.publishIds(IdSet.of(2)));
    assertContent("vip", 1);
  }

  @Test
  void baseZeroMeansNewOrDeleted() {
    LoadOptions create = DEFAULT.withBaseVersion(0L);
    publisher.publishSegment("vip", IdSet.of(1), create);
    assertFails(ErrorCode.CONFLICT, () -> publisher.beginLoad("vip", create));
    assertThat(publisher.deleteSegment("vip", DEFAULT).isDeleted()).isTrue();
    assertFails(ErrorCode.SEGMENT_NOT_FOUND, () -> publisher.deleteSegment("vip", DEFAULT));

    assertThat(publisher.publishSegment("vip", IdSet.of(2), create).version()).isEqualTo(3);
  }

  @Test
  void refusesInvalidArgumentsWithoutWriting() {
    assertFails(ErrorCode.INVALID_ARGUMENT, () -> publisher.beginLoad("a/b", DEFAULT));
    assertFails(
        ErrorCode.INVALID_ARGUMENT, () -> publisher.beginLoad("vip", DEFAULT.withBaseVersion(1L)));
    assertFails(ErrorCode.INVALID_ARGUMENT, () -> DEFAULT.withBaseVersion(-1L));
    assertFails(ErrorCode.INVALID_ARGUMENT, () -> DEFAULT.withLoadId(""));
    assertFails(ErrorCode.INVALID_ARGUMENT, () -> DEFAULT.withLoadId("a\nb"));
    assertFails(ErrorCode.INVALID_ARGUMENT, () -> DEFAULT.withSource("x".repeat(70_000)));
    assertThat(listKeys("")).isEmpty();
  }

  @Test
  void winnerWithALostResponseFindsItsVersionBeyondTheShortHistory() {
    createEmptyPointer();
    ObjectStore lossy =
        interceptOnce(
            PUT,
            Pointer.PREFIX,
            request -> {
              var _ = request.get();
              publishLaterVersions();
              return throwTimeout();
            });

    assertThat(new Publisher(lossy, environment).publishSegment("vip", IdSet.of(1)).version())
        .isEqualTo(1);
  }

  @Test
  void swapThatLandsAfterThePointerWasReadBackWins() {
    createEmptyPointer();
    List<Supplier<?>> swaps = new ArrayList<>();
    ObjectStore delaying =
        interceptAll(
            PUT,
            Pointer.PREFIX,
            request -> {
              swaps.add(request);
              if (swaps.size() == 1) {
                return throwTimeout();
              }
              var _ = swaps.getFirst().get();
              return request.get();
            });

    assertThat(new Publisher(delaying, environment).publishSegment("vip", IdSet.of(1)).version())
        .isEqualTo(1);
    assertThat(swaps).hasSize(2);
    assertThat(readCatalog()).isEqualTo(Map.of("vip", 1L));
  }

  @Test
  void unknownOutcomeGivesTheArgumentsThatResolveIt() {
    createEmptyPointer();
    List<Supplier<?>> swaps = new ArrayList<>();
    ObjectStore silent =
        interceptAll(
            PUT,
            Pointer.PREFIX,
            request -> {
              swaps.add(request);
              return throwTimeout();
            });

    assertThatThrownBy(() -> new Publisher(silent, environment).publishSegment("vip", IdSet.of(1)))
        .isInstanceOfSatisfying(
            OutcomeUnknownException.class,
            unknown -> {
              var _ = swaps.getFirst().get();
              LoadOptions retry =
                  DEFAULT.withBaseVersion(unknown.getBaseVersion()).withLoadId(unknown.getLoadId());
              publisher.publishSegment("vip", IdSet.of(1), retry);
            });
    assertThat(readCatalog()).isEqualTo(Map.of("vip", 1L));
  }

  @Test
  void unannouncedVersionIsNotAcknowledgedAndALoserAnnouncesIt() {
    Load loser = publisher.beginLoad("vip", DEFAULT);
    Publisher failing =
        new Publisher(interceptAll(PUT, CatalogHead.KEY, _ -> throwTimeout()), environment);

    assertFails(ErrorCode.OUTCOME_UNKNOWN, () -> failing.publishSegment("vip", IdSet.of(1)));
    assertFails(ErrorCode.CONFLICT, () -> loser.publishIds(IdSet.of(2)));
    assertThat(readCatalog()).isEqualTo(Map.of("vip", 1L));
  }

  @Test
  void failedUploadIsADefiniteFailure() {
    Publisher failing =
        new Publisher(interceptAll(PUT, ObjectKey.PREFIX, _ -> throwTimeout()), environment);

    assertFails(ErrorCode.STORE_UNAVAILABLE, () -> failing.publishSegment("vip", IdSet.of(1)));
    assertThat(metadata.readPointer("vip").pointer().getVersion()).isZero();
    assertThat(listKeys(ObjectKey.PREFIX)).isEmpty();
  }

  @Test
  void repeatedLoadIdReturnsItsVersionOnlyForTheSameContent() {
    LoadOptions options = DEFAULT.withLoadId("nightly/../2027 ü");
    VersionRecord original = publisher.publishSegment("vip", IdSet.of(7), options);
    publishLaterVersions();

    assertThat(publisher.publishSegment("vip", IdSet.of(7), options)).isEqualTo(original);
    assertFails(
        ErrorCode.INVALID_ARGUMENT, () -> publisher.publishSegment("vip", IdSet.of(8), options));
    assertFails(ErrorCode.INVALID_ARGUMENT, () -> publisher.deleteSegment("vip", options));
  }

  @Test
  void publisherStalledPastTheGracePeriodUploadsAgain() {
    createEmptyPointer();
    ObjectStore stalling =
        stallFirstPut(
            Pointer.PREFIX,
            () -> {
              runCollections(2);
              assertThat(listKeys(ObjectKey.PREFIX)).isEmpty();
            });

    assertThat(
            new Publisher(stalling, environment).publishSegment("vip", IdSet.of(5)).data().epoch())
        .isEqualTo(1);
    assertContent("vip", 5);
  }

  @Test
  void abortedMultipartUploadIsRepeated() {
    ObjectStore stalling =
        interceptOnce(
            InterceptingObjectStore.Operation.COMPLETE_UPLOAD,
            "",
            request -> {
              runCollections(1);
              assertThat(store.listUploads("")).isEmpty();
              return request.get();
            });
    IdSet ids = IdSet.of(IntStream.range(0, 4_500_000).map(index -> index * 17).toArray());

    VersionRecord record = new Publisher(stalling, environment).publishSegment("large", ids);

    assertThat(SetDiff.compute(new ObjectLoader(store, environment).loadObject(record.data()), ids))
        .isEqualTo(new SetDiff(0, 0));
  }

  @Test
  void rollbackCopiesContentSoThatItOutlivesTheOriginal() {
    publisher.publishSegment("vip", IdSet.of(1, 2));
    publisher.publishSegment("vip", IdSet.of(3));

    assertThat(publisher.rollBackSegment("vip", 1, DEFAULT).version()).isEqualTo(3);
    runCollections(2);

    assertContent("vip", 1, 2);
    assertFails(ErrorCode.VERSION_EXPIRED, () -> publisher.rollBackSegment("vip", 1, DEFAULT));
    assertFails(ErrorCode.VERSION_NOT_FOUND, () -> publisher.rollBackSegment("vip", 4, DEFAULT));
  }

  private void publishLaterVersions() {
    for (int index = 0; index < 2 * Pointer.MAX_HISTORY_LENGTH; index++) {
      publisher.publishSegment("vip", IdSet.of(100 + index));
    }
  }

  @Test
  void repeatedRollbackSucceedsAfterItsSourceIsCollected() {
    publisher.publishSegment("rolled", IdSet.of(1));
    publisher.publishSegment("rolled", IdSet.of(2));
    LoadOptions options = LoadOptions.DEFAULT.withLoadId("undo");
    var original = publisher.rollBackSegment("rolled", 1, options);
    runCollections(2);

    assertThat(publisher.rollBackSegment("rolled", 1, options)).isEqualTo(original);
    assertFails(ErrorCode.INVALID_ARGUMENT, () -> publisher.rollBackSegment("rolled", 2, options));
  }

  /** Makes the commit the first write of the pointer that a test intercepts. */
  private void createEmptyPointer() {
    store.put(
        Pointer.getKey("vip"),
        Pointer.createInitial("vip").withNextRevision().encode(),
        WriteCondition.IF_ABSENT);
  }
}
