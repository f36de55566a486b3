package io.roost.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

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
