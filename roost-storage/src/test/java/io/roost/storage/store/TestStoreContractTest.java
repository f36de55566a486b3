package io.roost.storage.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.devstore.Fault;
import io.roost.devstore.FaultRule;
import io.roost.devstore.StoreSettings;
import io.roost.devstore.TestStore;
import io.roost.protocol.HostPort;
import io.roost.storage.store.StoreException.Kind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the contract through the S3 client against a test store that verifies signatures. */
class TestStoreContractTest extends ObjectStoreContract {
  static final String TOKEN = "contract-token";

  @TempDir Path directory;
  @AutoClose TestStore server;
  private StoreLocation location;

  @Override
  ObjectStore createStore() {
    location = startServer();
    return openStore(location.withCredentials("client", TOKEN));
  }

  ObjectStore openStore(StoreLocation authorized) {
    return authorized.open(64, Duration.ofSeconds(60));
  }

  StoreLocation startServer() {
    server =
        TestStore.start(directory, StoreSettings.UNLIMITED, new HostPort("127.0.0.1", 0), TOKEN);
    return getServerLocation();
  }

  StoreLocation getServerLocation() {
    return StoreLocation.parse("s3://bucket/some/prefix", server.getEndpoint().toString());
  }

  @Test
  void ifMatchDoesNotCreateAMissingObject() {
    assertFails(
        Kind.PRECONDITION_FAILED, () -> store.put("key", FIRST, WriteCondition.ifMatch("\"0\"")));
  }

  @Test
  void uploadsThatAreDamagedInTransitAreRefused() {
    store.put("key", FIRST, WriteCondition.NONE);
    String uploadId = store.createUpload("multipart");
    server.getControl().addFault(FaultRule.of(Fault.CORRUPT_REQUEST, 1));

    assertFails(Kind.UNAVAILABLE, () -> store.put("key", SECOND, WriteCondition.NONE));
    assertFails(
        Kind.UNAVAILABLE, () -> store.uploadPart("multipart", uploadId, 1, FIRST, FIRST.length));
    assertThat(store.get("key").orElseThrow().content()).isEqualTo(FIRST);
  }

  @Test
  void requestsCorrectClockSkewAfterOneRefusal() {
    store.put("key", FIRST, WriteCondition.NONE);
    for (long offsetMillis : new long[] {3_600_000, -3_600_000, 0}) {
      server.getControl().setSettings(StoreSettings.UNLIMITED.withClockOffset(offsetMillis));

      assertFails(Kind.UNAVAILABLE, () -> readRange(store, "key", 0, FIRST.length));
      assertThat(readRange(store, "key", 0, FIRST.length)).isEqualTo(FIRST);
      assertFails(Kind.UNAVAILABLE, () -> store.get("key", _ -> {}));
      assertThat(store.get("key", _ -> {})).isPresent();
    }
  }

  @Test
  void wrongSecretIsRejected() {
    try (ObjectStore client = location.withCredentials("client", "wrong").open()) {
      assertFails(Kind.REJECTED, () -> client.get("key"));
      assertFails(Kind.REJECTED, () -> client.put("key", FIRST, WriteCondition.NONE));
    }
  }

  @Test
  void shortPagesListEveryKeyOnce() {
    List<String> keys = IntStream.range(10, 40).mapToObj(index -> "k/" + index).toList();
    keys.forEach(key -> store.put(key, FIRST, WriteCondition.NONE));
    server.getControl().setSettings(StoreSettings.UNLIMITED.withShortPages());

    for (int round = 0; round < 20; round++) {
      assertThat(store.list("k/")).extracting(ObjectSummary::key).isEqualTo(keys);
      assertThat(store.findObject("k/10", StoreRetrier.NONE)).isPresent();
    }
  }
}
