package io.roost.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShardedObjectStoreTest extends ObjectStoreContract {
  private final List<ObjectStore> shards =
      Stream.<ObjectStore>generate(InMemoryObjectStore::new).limit(3).toList();

  @Override
  ObjectStore createStore() {
    return new ShardedObjectStore(shards);
  }

  @Override
  int getListedKeyCount() {
    return 7000;
  }

  @Test
  void largeObjectOccupiesEveryShardUntilDeleted() {
    try (UploadStream upload = new UploadStream(store, "data/large", StoreRetrier.NONE)) {
      upload.write(createContent(3 * UploadStream.PART_LENGTH));
      upload.complete();
    }
    assertThat(shards)
        .extracting(shard -> shard.list("").stream().mapToLong(ObjectSummary::length).sum())
        .containsOnly((long) UploadStream.PART_LENGTH);

    store.delete("data/large");
    assertThat(shards).allSatisfy(shard -> assertThat(shard.list("")).isEmpty());
  }

  @Test
  void retriedDeleteRemovesTheStripesOfADeletedPrimaryObject() {
    try (UploadStream upload = new UploadStream(store, "data/large", StoreRetrier.NONE)) {
      upload.write(createContent(UploadStream.PART_LENGTH + 1));
      upload.complete();
    }
    shards.forEach(shard -> shard.delete("data/large"));

    assertThat(store.list("data/")).extracting(ObjectSummary::key).containsExactly("data/large");
    assertThat(store.listPage("data/", "data/large", "").objects()).isEmpty();
    store.delete("data/large");
    assertThat(shards).allSatisfy(shard -> assertThat(shard.list("")).isEmpty());
  }

  @Test
  void abortAfterCompletionKeepsTheStripes() {
    byte[] content = createContent(UploadStream.PART_LENGTH + 1);
    try (UploadStream upload = new UploadStream(store, "data/large", StoreRetrier.NONE)) {
      upload.write(content);
      waitForPendingUpload();
      String uploadId = store.listUploads("").getFirst().uploadId();
      upload.complete();
      store.abortUpload("data/large", uploadId);
    }

    assertThat(readRange(store, "data/large", 0, content.length)).isEqualTo(content);
  }

  @Test
  void readsRangesOfALargeSinglePut() {
    byte[] content = createContent(UploadStream.PART_LENGTH + 100);
    store.put("data/large", content, WriteCondition.NONE);

    assertThat(readRange(store, "data/large", 0, content.length)).isEqualTo(content);
  }

  @Test
  void storeTimeIsTheEarliestClockAndSeldomReadsTheOthers() {
    var earlyTime = new AtomicReference<>(Instant.ofEpochSecond(100));
    var otherTime = new AtomicReference<>(Instant.ofEpochSecond(200));
    var otherReadCount = new AtomicInteger();
    ObjectStore other =
        new InMemoryObjectStore(() -> {
          otherReadCount.incrementAndGet();
          return otherTime.get();
        });
    var sharded = new ShardedObjectStore(List.of(other, new InMemoryObjectStore(earlyTime::get)));

    assertThat(sharded.getStoreTime()).isEqualTo(earlyTime.get());
    earlyTime.set(Instant.ofEpochSecond(129));
    assertThat(sharded.getStoreTime()).isEqualTo(earlyTime.get());
    assertThat(otherReadCount).hasValue(1);

    earlyTime.set(Instant.ofEpochSecond(3_700));
    assertThat(sharded.getStoreTime()).isEqualTo(otherTime.get());
  }
}
