package io.roost.storage.store;

import static io.roost.devstore.Polling.waitUntil;
import static io.roost.storage.store.ObjectStoreContract.FIRST;
import static io.roost.storage.store.ObjectStoreContract.SECOND;
import static io.roost.storage.store.ObjectStoreContract.assertFails;
import static io.roost.storage.store.ObjectStoreContract.createContent;
import static io.roost.storage.store.ObjectStoreContract.readRange;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.roost.devstore.Fault;
import io.roost.devstore.FaultRule;
import io.roost.devstore.StoreOperation;
import io.roost.devstore.StoreSettings;
import io.roost.devstore.StoreStatistics;
import io.roost.devstore.TestStore;
import io.roost.storage.store.StoreException.Kind;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks each injected fault, and how the S3 client reports it. */
@Timeout(120)
class TestStoreFaultTest {
  @TempDir Path directory;
  @AutoClose TestStore server;
  @AutoClose ObjectStore store;

  @BeforeEach
  void startStore() {
    server = TestStore.start(directory);
    store = openClient("client", Duration.ofSeconds(60));
  }

  private void restartStore() {
    store.close();
    server.close();
    startStore();
  }

  private ObjectStore openClient(String accessKeyId, Duration timeout) {
    return StoreLocation.parse("s3://bucket", server.getEndpoint().toString())
        .withCredentials(accessKeyId, "secret")
        .open(16, timeout);
  }

  private void waitUntilStored(String key) {
    waitUntil(() -> store.get(key).isPresent());
  }

  @ParameterizedTest
  @CsvSource({
    "OUTAGE,UNAVAILABLE",
    "THROTTLE,THROTTLED",
    "INTERNAL_ERROR,UNAVAILABLE",
    "CONFLICT,CONFLICT"
  })
  void refusedWriteIsSentOnceAndNotApplied(Fault fault, Kind expected) {
    FaultRule rule = FaultRule.of(fault, 1);
    server.getControl().addFault(rule);
    assertFails(expected, () -> store.put("key", createContent(3 << 20), WriteCondition.IF_ABSENT));

    assertThat(server.getControl().getStatistics().getRequestCount()).isEqualTo(1);
    server.getControl().removeFault(rule);
    assertThat(store.get("key")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"LOST_RESPONSE", "CLOSE_AFTER_APPLY", "LATE_APPLY"})
  void unansweredWriteIsStillApplied(Fault fault) throws InterruptedException {
    server.getControl().addFault(FaultRule.of(fault, 1).withClient("faulty").withDelayMillis(100));
    store.put("warm-up", FIRST, WriteCondition.NONE);
    try (ObjectStore faulty = openClient("faulty", Duration.ofSeconds(2))) {
      assertFails(Kind.UNAVAILABLE, () -> faulty.put("key", FIRST, WriteCondition.IF_ABSENT));
    }

    waitUntilStored("key");
    assertThat(server.getControl().getStatistics().filterByClient("faulty").getRequestCount())
        .isEqualTo(1);
  }

  @Test
  void lostRequestTimesOutOnlyUnderItsKeyPrefix() {
    server.getControl().addFault(FaultRule.of(Fault.LOST_REQUEST, 1).withKeyPrefix("data/"));
    try (ObjectStore client = openClient("client", Duration.ofMillis(200))) {
      assertFails(Kind.UNAVAILABLE, () -> client.put("data/key", FIRST, WriteCondition.NONE));
    }

    assertThat(store.list("")).isEmpty();
  }

  @Test
  void interruptAbortsARequestOnAVirtualThread() throws InterruptedException {
    server.getControl().addFault(FaultRule.of(Fault.LOST_REQUEST, 1));
    // More aborts than the pool has connections, so that a leak would block the last request.
    for (int i = 1; i <= 20; i++) {
      Thread reader =
          Thread.startVirtualThread(
              () -> assertFails(Kind.UNAVAILABLE, () -> readRange(store, "key", 0, 1)));
      int expectedCount = i;
      waitUntil(() -> server.getControl().getStatistics().getRequestCount() >= expectedCount);
      reader.interrupt();
      assertThat(reader.join(Duration.ofSeconds(30))).isTrue();
    }
  }

  @Test
  void cutBodyFailsEveryKindOfRead() throws IOException {
    store.put("key", createContent(1_200_000), WriteCondition.NONE);
    server.getControl().addFault(FaultRule.of(Fault.CUT_BODY, 1));

    assertFails(Kind.UNAVAILABLE, () -> store.get("key"));
    assertFails(Kind.UNAVAILABLE, () -> readRange(store, "key", 5, 1));
    try (InputStream stream = store.openStream("key")) {
      assertThatIOException().isThrownBy(stream::readAllBytes);
    }
  }

  @Test
  void corruptBodyDiffersInOneBit() {
    byte[] content = createContent(1_200_000);
    store.put("key", content, WriteCondition.NONE);
    server.getControl().addFault(FaultRule.of(Fault.CORRUPT_BODY, 1));

    BitSet difference = BitSet.valueOf(readRange(store, "key", 0, content.length));
    difference.xor(BitSet.valueOf(content));
    assertThat(difference.cardinality()).isEqualTo(1);
    server.getControl().clearFaults();
    assertThat(readRange(store, "key", 0, content.length)).isEqualTo(content);
  }

  @Test
  void damagedUploadWithoutCredentialsIsRefused() {
    server.getControl().addFault(FaultRule.of(Fault.CORRUPT_REQUEST, 1));
    try (var _ = new AwsSettings(directory);
        ObjectStore anonymous =
            StoreLocation.parse("s3://bucket", server.getEndpoint().toString()).open()) {
      assertFails(Kind.UNAVAILABLE, () -> anonymous.put("key", FIRST, WriteCondition.NONE));
      String uploadId = anonymous.createUpload("key");
      assertFails(Kind.UNAVAILABLE, () -> anonymous.uploadPart("key", uploadId, 1, FIRST, 2));
      server.getControl().clearFaults();
      anonymous.uploadPart("key", uploadId, 1, FIRST, 2);
    }
    assertThat(store.get("key")).isEmpty();
  }

  @Test
  void retriedUploadOutlastsASlowLink() {
    server.getControl().setSettings(StoreSettings.UNLIMITED.withBandwidth(300_000));
    byte[] content = createContent(300_000);
    try (ObjectStore client = openClient("client", Duration.ofMillis(300));
        var upload =
            new UploadStream(client, "key", StoreRetrier.withBackoff(Duration.ofSeconds(30)))) {
      upload.write(content);
      upload.complete();
    }
    assertThat(store.list("")).singleElement().returns(300_000L, ObjectSummary::length);
  }

  @Test
  void latencyAndBandwidthSetAMinimumDuration() {
    store.put("key", createContent(2_000_000), WriteCondition.NONE);
    server
        .getControl()
        .setSettings(StoreSettings.UNLIMITED.withLatency(100, 100).withBandwidth(10_000_000));

    long startNanos = System.nanoTime();
    readRange(store, "key", 0, 2_000_000);
    assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
        .isGreaterThanOrEqualTo(Duration.ofMillis(300));
  }

  @Test
  void clockOffsetMovesTheStoreTime() {
    server.getControl().setSettings(StoreSettings.UNLIMITED.withClockOffset(7_200_000));
    store.put("key", FIRST, WriteCondition.NONE);

    Instant inOneHour = Instant.now().plusSeconds(3600);
    assertThat(store.getStoreTime()).isAfter(inOneHour);
    assertThat(store.get("key").orElseThrow().lastModified()).isAfter(inOneHour);
  }

  @Test
  void countsRequestsAndBytes() {
    store.put("data/a", createContent(1000), WriteCondition.NONE);
    StoreStatistics before = server.getControl().getStatistics();
    readRange(store, "data/a", 10, 100);
    store.get("pointers/a");

    StoreStatistics reads = server.getControl().getStatistics().subtract(before);
    assertThat(before.filterByOperation(StoreOperation.PUT).getBytesReceived()).isEqualTo(1000);
    assertThat(reads.getRequestCount()).isEqualTo(2);
    assertThat(reads.filterByKeyPrefix("data/").getBytesSent()).isEqualTo(100);
    assertThat(server.getControl().getObjectBytesSent("bucket", "data/a")).isEqualTo(100);
  }

  @Test
  void uploadSurvivesFailedPartsAndALostCompletionResponse() {
    ObjectStore failingOnce =
        new InterceptingObjectStore(store) {
          private final Set<Operation> failedOperations = EnumSet.noneOf(Operation.class);

          @Override
          protected synchronized <T> T intercept(
              Operation operation, String key, Supplier<T> request) {
            T result = request.get();
            if (failedOperations.add(operation)) {
              throw new StoreException(Kind.UNAVAILABLE, "the response was lost");
            }
            return result;
          }
        };
    byte[] content = createContent(UploadStream.PART_LENGTH + 1);
    try (var upload =
        new UploadStream(failingOnce, "key", StoreRetrier.withBackoff(Duration.ofMinutes(1)))) {
      upload.write(content);
      upload.complete();
    }

    assertThat(store.get("key").orElseThrow().content()).isEqualTo(content);
  }

  @Test
  void readsDuringOverwritesSeeOneWholeVersion() {
    store.put("key", FIRST, WriteCondition.NONE);

    ParallelRequests.callAll(
        6,
        thread -> {
          for (int i = 0; i < 60; i++) {
            if (thread < 2) {
              store.put("key", i % 2 == 0 ? FIRST : SECOND, WriteCondition.NONE);
            } else {
              assertThat(store.get("key").orElseThrow().content()).isIn(FIRST, SECOND);
            }
          }
          return true;
        });
  }

  @Test
  void restartKeepsObjectsAndPendingUploads() throws IOException {
    store.put("replaced", FIRST, WriteCondition.NONE);
    store.put("replaced", SECOND, WriteCondition.NONE);
    String uploadId = store.createUpload("multipart");
    String partEtag = store.uploadPart("multipart", uploadId, 1, FIRST, FIRST.length);
    List<ObjectSummary> expected = store.list("");
    Files.writeString(directory.resolve("objects/tmp-99"), "torn write");

    restartStore();
    assertThat(store.list("")).isEqualTo(expected);
    store.completeUpload("multipart", uploadId, List.of(partEtag));
    restartStore();
    assertThat(store.get("multipart").orElseThrow().content()).isEqualTo(FIRST);

    store.delete("multipart");
    store.delete("replaced");
    assertThat(directory.resolve("objects")).isEmptyDirectory();
  }
}
