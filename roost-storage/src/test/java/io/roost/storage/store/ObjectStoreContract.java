package io.roost.storage.store;

import static io.roost.devstore.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.storage.store.StoreException.Kind;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The behaviour that every {@link ObjectStore} must show. */
abstract class ObjectStoreContract {
  static final byte[] FIRST = "first".getBytes(UTF_8);
  static final byte[] SECOND = "second".getBytes(UTF_8);

  ObjectStore store;

  /** Returns a client of an empty store or prefix. */
  abstract ObjectStore createStore();

  @BeforeEach
  void openStore() {
    store = createStore();
  }

  @AfterEach
  void closeStore() {
    store.close();
  }

  @Test
  void readsListingsAndWritesAgreeOnTheEtag() {
    String etag = store.put("a/b", FIRST, WriteCondition.NONE);

    assertThat(store.get("a/b").orElseThrow().content()).isEqualTo(FIRST);
    assertThat(store.get("a/b").orElseThrow().etag()).isEqualTo(etag);
    assertThat(store.list("a/")).extracting(ObjectSummary::etag).containsExactly(etag);
  }

  @Test
  void storesAnEmptyObject() {
    store.put("empty", new byte[0], WriteCondition.NONE);

    assertThat(store.get("empty").orElseThrow().content()).isEmpty();
  }

  @Test
  void deletedObjectIsMissingForEveryRead() {
    String etag = store.put("key", FIRST, WriteCondition.NONE);
    store.delete("key");
    store.delete("key");

    assertThat(store.get("key")).isEmpty();
    assertThat(store.getIfChanged("key", etag)).isInstanceOf(ConditionalRead.Missing.class);
    assertThat(store.list("")).isEmpty();
    assertFails(Kind.NOT_FOUND, () -> readRange(store, "key", 0, 1));
    assertFails(Kind.NOT_FOUND, () -> store.openStream("key").close());
  }

  @Test
  void conditionalReadReturnsOnlyChangedContent() {
    String etag = store.put("key", FIRST, WriteCondition.NONE);
    assertThat(store.getIfChanged("key", etag)).isInstanceOf(ConditionalRead.Unchanged.class);

    store.put("key", SECOND, WriteCondition.NONE);
    assertThat(((StoredObject) store.getIfChanged("key", etag)).content()).isEqualTo(SECOND);
  }

  @Test
  void unmetWriteConditionLeavesTheObject() {
    String etag = store.put("key", FIRST, WriteCondition.IF_ABSENT);
    store.put("key", SECOND, WriteCondition.ifMatch(etag));

    assertFails(Kind.PRECONDITION_FAILED, () -> store.put("key", FIRST, WriteCondition.IF_ABSENT));
    assertFails(
        Kind.PRECONDITION_FAILED, () -> store.put("key", FIRST, WriteCondition.ifMatch(etag)));
    assertThat(store.get("key").orElseThrow().content()).isEqualTo(SECOND);
  }

  @Test
  void readsExactRangesAndRefusesOnesPastTheEnd() {
    byte[] content = createContent(1_500_000);
    store.put("data/key", content, WriteCondition.NONE);

    assertThat(readRange(store, "data/key", 0, content.length)).isEqualTo(content);
    assertThat(readRange(store, "data/key", 777, 1)).containsExactly(content[777]);
    assertFails(Kind.INVALID_RANGE, () -> readRange(store, "data/key", content.length - 1, 2));
    assertFails(Kind.INVALID_RANGE, () -> readRange(store, "data/key", content.length, 1));
  }

  @Test
  void openRangesAreReadInAnyOrderOrAbandoned() {
    byte[] content = createContent(1_500_000);
    store.put("data/key", content, WriteCondition.NONE);
    byte[] actual = new byte[content.length];
    MemorySegment destination = MemorySegment.ofArray(actual);

    store.openRange("data/key", 1, 1_000_000).close();
    try (RangeResponse first = store.openRange("data/key", 0, 1_000_000);
        RangeResponse second = store.openRange("data/key", 1_000_000, 500_000)) {
      second.readBody(destination.asSlice(1_000_000));
      first.readBody(destination.asSlice(0, 1_000_000));
    }
    assertThat(actual).isEqualTo(content);
  }

  @Test
  void keysKeepReservedCharacters() {
    List<String> keys = List.of("k/ a", "k/%41", "k/<&>\"", "k/A:b", "k/a+b", "k/a?b#c;d", "k/é");
    keys.forEach(key -> store.put(key, key.getBytes(UTF_8), WriteCondition.NONE));

    assertThat(store.list("k/")).extracting(ObjectSummary::key).isEqualTo(keys);
    for (String key : keys) {
      assertThat(store.get(key).orElseThrow().content()).asString(UTF_8).isEqualTo(key);
      assertThat(readRange(store, key, 0, key.getBytes(UTF_8).length))
          .asString(UTF_8)
          .isEqualTo(key);
      assertThat(store.list(key)).hasSize(1);
    }
  }

  @Test
  void listsSeveralPagesInKeyOrder() {
    List<String> keys =
        IntStream.range(0, getListedKeyCount()).mapToObj("data/%05d"::formatted).toList();
    for (int start = 0; start < keys.size(); start += 10) {
      List<String> batch = keys.subList(start, start + 10);
      ParallelRequests.callAll(10, i -> store.put(batch.get(i), FIRST, WriteCondition.NONE));
    }
    store.put("data0", FIRST, WriteCondition.NONE);

    assertThat(store.listPage("data/", "", "").isTruncated()).isTrue();
    assertThat(store.list("data/")).extracting(ObjectSummary::key).isEqualTo(keys);
  }

  /** Returns a multiple of 10 that exceeds one page. */
  int getListedKeyCount() {
    return 1010;
  }

  /** An {@link UploadStream} creates its multipart upload in the background. */
  void waitForPendingUpload() {
    waitUntil(() -> !store.listUploads("").isEmpty());
  }

  @Test
  void storeClockStampsObjects() {
    Instant before = store.getStoreTime();
    store.put("key", FIRST, WriteCondition.NONE);

    assertThat(store.list("key").getFirst().lastModified())
        .isBetween(before, store.getStoreTime().plusSeconds(1));
  }

  @Test
  void multipartObjectAppearsWholeOnCompletion() throws IOException {
    byte[] content = createContent(2 * UploadStream.PART_LENGTH + 123);
    try (UploadStream upload = new UploadStream(store, "data/large", StoreRetrier.NONE)) {
      upload.write(content);
      waitForPendingUpload();
      assertThat(store.get("data/large")).isEmpty();
      assertThat(store.listUploads("data/"))
          .extracting(PendingUpload::key)
          .containsExactly("data/large");
      upload.complete();
    }

    assertThat(store.listUploads("")).isEmpty();
    assertThat(store.list(""))
        .extracting(ObjectSummary::length)
        .containsExactly((long) content.length);
    assertThat(store.get("data/large").orElseThrow().content()).isEqualTo(content);
    try (InputStream stream = store.openStream("data/large")) {
      assertThat(stream.readAllBytes()).isEqualTo(content);
    }
    int offset = 2 * UploadStream.PART_LENGTH - 10;
    assertThat(readRange(store, "data/large", offset, 133))
        .isEqualTo(Arrays.copyOfRange(content, offset, content.length));
    assertFails(Kind.INVALID_RANGE, () -> readRange(store, "data/large", offset, 134));
    store.delete("data/large");
    assertFails(Kind.NOT_FOUND, () -> readRange(store, "data/large", offset, 1));
  }

  @Test
  void closingAnIncompleteUploadAbortsIt() {
    try (UploadStream upload = new UploadStream(store, "data/large", StoreRetrier.NONE)) {
      upload.write(createContent(2 * UploadStream.PART_LENGTH + 1));
    }

    assertThat(store.listUploads("")).isEmpty();
    assertThat(store.list("")).isEmpty();
  }

  @Test
  void abortedUploadCannotComplete() {
    String uploadId = store.createUpload("key");
    String etag = store.uploadPart("key", uploadId, 1, FIRST, FIRST.length);
    store.abortUpload("key", uploadId);
    store.abortUpload("key", uploadId);

    assertFails(Kind.NOT_FOUND, () -> store.completeUpload("key", uploadId, List.of(etag)));
  }

  @Test
  void passesTheStoreCheckWithRacingWriters() {
    assertThat(new StoreChecker(store, 16, 10).runChecks())
        .extracting(StoreChecker.Result::violation)
        .containsOnlyNulls();
    assertThat(store.list("")).isEmpty();
  }

  static byte[] createContent(int length) {
    byte[] content = new byte[length];
    new SplittableRandom(length).nextBytes(content);
    return content;
  }

  static byte[] readRange(ObjectStore store, String key, long offset, int length) {
    try (Arena arena = Arena.ofShared()) {
      MemorySegment destination = arena.allocate(length);
      store.getRange(key, offset, destination);
      return destination.toArray(ValueLayout.JAVA_BYTE);
    }
  }

  static void assertFails(Kind expected, ThrowingCallable request) {
    assertThatThrownBy(request)
        .isInstanceOfSatisfying(
            StoreException.class,
            failure -> assertThat(failure.getKind()).as(failure::getMessage).isEqualTo(expected));
  }
}
