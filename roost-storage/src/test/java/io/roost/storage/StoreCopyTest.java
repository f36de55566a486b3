package io.roost.storage;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the ids of a bucket's copy that has the same name and content. */
class StoreCopyTest extends StorageFixture {
  private StoreIdentity startServer() {
    var identity = new StoreIdentity(store);
    identity.refreshIds();
    return identity;
  }

  private void replaceStoreWithCopy() {
    time.sleep(Duration.ofSeconds(1));
    listKeys("")
        .forEach(
            key -> store.put(key, store.get(key).orElseThrow().content(), WriteCondition.NONE));
  }

  @Test
  void serversOfACopyShareNoIdWithTheOriginal() {
    StoreIdentity original = startServer();
    String boundId = original.selectId(null);
    publisher.publishSegment("vip", IdSet.of(1));
    original.refreshIds();
    assertThat(startServer().getIds()).isEqualTo(original.getIds()).startsWith(boundId);

    replaceStoreWithCopy();

    assertThat(startServer().getIds())
        .isEqualTo(startServer().getIds())
        .doesNotContainAnyElementsOf(original.getIds());
  }

  @Test
  void aRestoredBucketReusesNoVersionNumberUntilTheRestoreIsConfirmed() {
    publisher.publishSegment("vip", IdSet.of(1));
    Map<String, byte[]> backup =
        listKeys("").stream()
            .collect(toMap(key -> key, key -> store.get(key).orElseThrow().content()));
    publisher.publishSegment("other", IdSet.of(7));
    listKeys("").forEach(store::delete);
    time.sleep(Duration.ofSeconds(1));
    backup.forEach((key, content) -> store.put(key, content, WriteCondition.NONE));

    for (Publisher process : List.of(publisher, new Publisher(store, environment))) {
      assertThatThrownBy(() -> process.publishSegment("vip", IdSet.of(8)))
          .hasMessageContaining("was restored from a copy");
    }
    assertThat(metadata.readPointer("vip").pointer().getVersion()).isOne();

    new RestoreGuard(store, environment.createRetrier()).confirmRestore();
    assertThat(publisher.publishSegment("vip", IdSet.of(8)).version()).isEqualTo(2);

    replaceStoreWithCopy();
    assertThatThrownBy(() -> publisher.publishSegment("vip", IdSet.of(9)))
        .hasMessageContaining("was restored from a copy");
  }

  @Test
  void aRestoreOfOnlyTheChangedKeysIsRefusedUntilItIsConfirmed() {
    publisher.publishSegment("vip", IdSet.of(1));
    Map<String, byte[]> backup =
        listKeys("").stream()
            .collect(toMap(key -> key, key -> store.get(key).orElseThrow().content()));
    time.sleep(RenewedMarker.INTERVAL);
    publisher.publishSegment("vip", IdSet.of(7));
    time.sleep(RenewedMarker.INTERVAL);
    listKeys("").stream().filter(key -> !backup.containsKey(key)).forEach(store::delete);
    backup.forEach((key, content) -> {
      if (!Arrays.equals(content, store.get(key).orElseThrow().content())) {
        store.put(key, content, WriteCondition.NONE);
      }
    });
    var restarted = new Publisher(store, environment);

    for (int attempt = 0; attempt < 2; attempt++) {
      assertThatThrownBy(() -> restarted.publishSegment("vip", IdSet.of(8)))
          .hasMessageContaining("was restored from a copy");
    }

    long floor =
        new RestoreGuard(store, environment.createRetrier())
            .finishRestore(false, environment)
            .orElseThrow();
    assertThat(restarted.publishSegment("vip", IdSet.of(8)).version()).isEqualTo(floor);
  }

  @Test
  void aDamagedRenewedMarkerIsNoRestore() {
    publisher.publishSegment("vip", IdSet.of(1));
    assertThat(listKeys("guard/origin-renewals/")).hasSize(2);
    for (String key : listKeys("guard/origin-renewals/")) {
      new Publisher(createUnreadableView(store, key), environment)
          .publishSegment("vip", IdSet.of(2));
      time.sleep(Duration.ofSeconds(1));
      flipByte(key, 0);
      new Publisher(store, environment).publishSegment("vip", IdSet.of(3));
      store.delete(key);
      new Publisher(store, environment).publishSegment("vip", IdSet.of(4));
    }
    assertContent("vip", 4);
  }

  @Test
  void aLostOrCorruptOriginKeyIsNoRestore() {
    publisher.publishSegment("vip", IdSet.of(1));
    StoreIdentity server = startServer();
    List<String> expectedIds = server.getIds();
    long version = 1;
    for (String key : listKeys(RestoreGuard.ORIGIN_KEY).reversed()) {
      for (Runnable damage :
          List.<Runnable>of(
              () -> store.delete(key), () -> store.put(key, new byte[3], WriteCondition.NONE))) {
        time.sleep(Duration.ofSeconds(5));
        damage.run();
        assertThat(new Publisher(store, environment).publishSegment("vip", IdSet.of(2)).version())
            .isEqualTo(++version);
        server.refreshIds();
      }
    }
    assertThat(version).isEqualTo(9);
    assertThat(server.getIds()).isEqualTo(expectedIds);
  }

  @Test
  void serversThatRunThroughARestoreRefuseTheirEarlierClients() {
    publisher.publishSegment("vip", IdSet.of(1));
    List<StoreIdentity> servers = List.of(startServer(), startServer());
    List<String> originalIds = servers.getFirst().getIds();

    replaceStoreWithCopy();
    servers.forEach(StoreIdentity::refreshIds);

    List<String> restoredIds = startServer().getIds();
    assertThat(restoredIds).doesNotContainAnyElementsOf(originalIds);
    assertThat(servers).allMatch(server -> server.getIds().equals(restoredIds));
  }

  @Test
  void idThatAServerWroteIntoTheEmptiedBucketDoesNotSurviveTheRestore() {
    List<String> originalIds = startServer().getIds();
    byte[] keyWithoutFingerprint = store.get(StoreIdentity.KEY).orElseThrow().content();
    publisher.publishSegment("vip", IdSet.of(1));
    assertThat(startServer().getIds()).containsAll(originalIds);

    replaceStoreWithCopy();
    store.put(StoreIdentity.KEY, keyWithoutFingerprint, WriteCondition.NONE);

    assertThat(startServer().getIds()).doesNotContainAnyElementsOf(originalIds);
  }

  @Test
  void confirmationRetiresAnIdThatTheRestoreLeftInPlace() {
    publisher.publishSegment("vip", IdSet.of(1));
    String boundId = startServer().selectId(null);
    time.sleep(Duration.ofSeconds(1));
    String key = RestoreGuard.ORIGIN_KEY;
    store.put(key, store.get(key).orElseThrow().content(), WriteCondition.NONE);

    assertThat(
            new RestoreGuard(store, environment.createRetrier()).finishRestore(false, environment))
        .isPresent();

    assertThat(startServer().getIds()).doesNotContain(boundId).isEqualTo(startServer().getIds());
  }

  @Test
  void idsThatAnOlderServerMergesIntoACopyAreIgnored() {
    publisher.publishSegment("vip", IdSet.of(1));
    List<String> originalIds = startServer().getIds();
    replaceStoreWithCopy();
    StoreIdentity copy = startServer();
    List<String> expectedIds = copy.getIds();
    List<String> mergedNonces =
        Stream.concat(originalIds.stream(), expectedIds.stream())
            .map(id -> id.substring(0, id.indexOf('-')))
            .toList();
    store.put(StoreIdentity.KEY, StoreIdentity.encodeNonces(mergedNonces), WriteCondition.NONE);

    copy.refreshIds();

    assertThat(copy.getIds()).isEqualTo(expectedIds).isEqualTo(startServer().getIds());
  }

  @Test
  void serverWhoseEndpointMovesToAnotherStoreMergesNoIds() {
    publisher.publishSegment("vip", IdSet.of(1));
    StoreIdentity moved = startServer();
    replaceStoreWithCopy();
    store.delete(StoreIdentity.KEY);
    List<String> otherIds = startServer().getIds();

    moved.refreshIds();

    assertThat(moved.getIds()).isEqualTo(otherIds).isEqualTo(startServer().getIds());
  }

  @Test
  void runningServersKeepTheirIdWhenTheProbeKeyIsLost() {
    publisher.publishSegment("vip", IdSet.of(1));
    List<StoreIdentity> servers = List.of(startServer(), startServer());
    String boundId = servers.getFirst().selectId(null);

    store.delete(ConditionCheckingStore.PROBE_KEY);
    servers.getFirst().refreshIds();
    time.sleep(Duration.ofSeconds(1));
    ConditionCheckingStore.wrapStore(store, environment).checkConditions();
    servers.forEach(StoreIdentity::refreshIds);

    assertThat(servers).allMatch(server -> server.getIds().contains(boundId));
    assertThat(startServer().getIds()).contains(boundId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverThatStartsAfterARewriteOrLossOfTheProbeKeyKeepsTheId(boolean isDeleted) {
    publisher.publishSegment("vip", IdSet.of(1));
    StoreIdentity running = startServer();
    String boundId = running.selectId(null);

    time.sleep(Duration.ofSeconds(1));
    if (isDeleted) {
      store.delete(ConditionCheckingStore.PROBE_KEY);
    } else {
      store.put(ConditionCheckingStore.PROBE_KEY, new byte[0], WriteCondition.NONE);
    }
    assertThat(startServer().getIds()).startsWith(boundId);
    running.refreshIds();

    assertThat(running.getIds()).contains(boundId);
  }

  @Test
  void snapshotGetsItsOwnIdAfterTheDocumentedDeletions() {
    publisher.publishSegment("vip", IdSet.of(1));
    List<String> originalIds = startServer().getIds();

    store.delete(StoreIdentity.KEY);
    store.delete(ConditionCheckingStore.PROBE_KEY);

    assertThat(startServer().getIds()).isNotEmpty().doesNotContainAnyElementsOf(originalIds);
  }

  @ParameterizedTest
  @EnumSource(names = {"GET", "PUT"})
  void serverThatIsDeniedTheKeyHasAnIdOfItsOwnStoreOnly(Operation deniedOperation) {
    publisher.publishSegment("vip", IdSet.of(1));
    var denied =
        new StoreIdentity(
            interceptAll(
                deniedOperation,
                StoreIdentity.KEY,
                _ -> {
                  throw new StoreException(StoreException.Kind.REJECTED, "access is denied");
                }));
    assertThatThrownBy(denied::refreshIds).isInstanceOf(StoreException.class);

    assertThat(denied.getIds()).hasSize(1).isSubsetOf(startServer().getIds());
    replaceStoreWithCopy();
    assertThat(startServer().getIds()).doesNotContainAnyElementsOf(denied.getIds());
  }
}
