package io.roost.reader.cluster;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.cache.SegmentCache;
import io.roost.protocol.Member;
import io.roost.protocol.Partitioning;
import io.roost.protocol.Placement;
import io.roost.query.check.CheckEngine;
import io.roost.query.version.RequestedVersions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class ClusterTest {
  private static final int SEGMENT_COUNT = 60;

  private final ObjectStore store = new InMemoryObjectStore();
  private final List<TestNode> nodes = new ArrayList<>();
  private TestNode first;
  private TestNode second;
  private TestNode third;

  @BeforeEach
  @Timeout(60)
  void startFleet() throws InterruptedException {
    try (Publisher publisher = new Publisher(store)) {
      for (int i = 0; i < SEGMENT_COUNT; i++) {
        publisher.publishSegment("s" + i, IdSet.of(i));
      }
    }
    first = startNode("a", 0, store);
    second = startNode("b", 0, store);
    third = startNode("c", 0, store);
    for (TestNode node : nodes) {
      waitForMembers(node, "a", "b", "c");
    }
  }

  @AfterEach
  void closeNodes() {
    nodes.forEach(TestNode::close);
  }

  @Test
  void answersThroughACrashAndRestoresThePlacementAfterTheRestart() throws InterruptedException {
    int memberListHash = first.cluster.getPlacement().getMemberListHash();
    assertAllAnswers(first);
    // A peer that was bypassed during a pause handles its forwarded checks after their answers.
    waitUntil(() -> third.cache.getStatistics().missCount() > 0);
    third.crash();
    assertAllAnswers(first);
    waitForMembers(first, "a", "b");

    startNode("c", third.getPort(), store);
    waitForMembers(first, "a", "b", "c");
    assertThat(first.cluster.getPlacement().getMemberListHash())
        .as("the hash tells clients of the new incarnation")
        .isNotEqualTo(memberListHash);
    assertAllAnswers(first);
  }

  @Test
  void acceptsAJoiningReaderWithoutListingTheStore() throws InterruptedException {
    var rejectsListings = new AtomicBoolean();
    ObjectStore observerStore =
        new InterceptingObjectStore(store) {
          @Override
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            if (operation == Operation.LIST && rejectsListings.get()) {
              throw new StoreException(
                  StoreException.Kind.REJECTED, "LIST " + key + " is rejected");
            }
            return request.get();
          }
        };
    TestNode observer = startNode("d", 0, observerStore);
    waitForMembers(observer, "a", "b", "c", "d");
    rejectsListings.set(true);

    startNode("e", 0, store);
    waitForMembers(observer, "a", "b", "c", "d", "e");
    assertAllAnswers(observer);
  }

  @Test
  void answersWhilePeersHoldDifferentMemberLists() throws InterruptedException {
    third.replyGate = new CompletableFuture<>();
    assertAllAnswers(first);
    waitForMembers(first, "a", "b");
    waitForMembers(third, "a", "b", "c");
    nodes.forEach(ClusterTest::assertAllAnswers);

    third.replyGate.complete(true);
    waitForMembers(first, "a", "b", "c");
  }

  @Test
  void servesAloneButKeepsItsMemberListWhenMostPeersAreUnreachable() throws InterruptedException {
    second.crash();
    waitForMembers(first, "a", "c");
    third.crash();
    waitForMembers(first, "a", "b", "c");
    assertAllAnswers(first);
  }

  @Test
  void bypassesAnOwnerThatCannotReachTheStore() throws InterruptedException {
    third.isStoreDown = true;
    waitUntil(() -> !third.resolver.isReady());
    assertAllAnswers(first);
    assertThat(first.engine.getStatistics().peerFailureCount()).isPositive();
  }

  @Test
  void excludesAReaderOfAnotherBucketThatTakesAMembersAddress() throws InterruptedException {
    third.crash();
    waitForMembers(first, "a", "b");
    TestNode foreign = startNode("c", third.getPort(), new InMemoryObjectStore());
    for (int i = 0; i < 150; i++) {
      assertThat(first.getMemberIds()).doesNotContain("c");
      Thread.sleep(10);
    }
    assertThat(foreign.getMemberIds()).containsExactly("c");
  }

  @Test
  void drainingLeavesThePlacementAndTheStore() throws InterruptedException {
    third.cluster.drain();
    assertThat(third.getMemberIds()).containsExactly("a", "b");
    assertThat(store.list(Registration.PREFIX)).hasSize(2);
    waitForMembers(first, "a", "b");
    assertAllAnswers(third);
  }

  @Test
  void rollingRestartCausesNoMiss() throws InterruptedException {
    warmCaches();
    third.cluster.drain();
    third.close();
    assertAllAnswersAreCached();

    startNode("c", third.getPort(), store);
    waitForMembers(first, "a", "b", "c");
    assertAllAnswersAreCached();
  }

  @Test
  void survivorsLoadTheDataOfACrashedReaderWithoutTraffic() throws InterruptedException {
    warmCaches();
    third.cluster.sendStandbyHints();
    third.crash();
    waitUntil(() ->
        first.cache.getStatistics().pageCount() + second.cache.getStatistics().pageCount()
            >= SEGMENT_COUNT);
    waitForMembers(first, "a", "b");
    assertAllAnswersAreCached();
  }

  /** Loads each segment on its owner alone, whatever the timing of peer requests. */
  private void warmCaches() throws InterruptedException {
    for (int round = 0; round < 20; round++) {
      for (int i = 0; i < SEGMENT_COUNT; i++) {
        CheckEngine owner = findOwner("s" + i).engine;
        owner.check(owner.prepare("s" + i), RequestedVersions.NONE, new int[] {i}, false).join();
      }
      Thread.sleep(10);
    }
  }

  private void assertAllAnswersAreCached() {
    for (int i = 0; i < SEGMENT_COUNT; i++) {
      TestNode owner = findOwner("s" + i);
      assertThat(owner.cache.probe(owner.resolver.findLatestVersion("s" + i), i))
          .as("s%d on %s", i, owner.cluster.getSelf())
          .isEqualTo(SegmentCache.PRESENT);
    }
  }

  private TestNode findOwner(String segment) {
    Placement placement = first.cluster.getPlacement();
    Member owner =
        placement.getMember(
            placement.getOwnerIndex(
                Partitioning.getSlot(segment, Partitioning.SINGLE_PARTITION, 1, 0)));
    return nodes.reversed().stream()
        .filter(node -> node.cluster.getSelf().equals(owner))
        .findFirst()
        .orElseThrow();
  }

  private TestNode startNode(String id, int port, ObjectStore nodeStore) {
    nodes.add(new TestNode(id, port, nodeStore));
    return nodes.getLast();
  }

  private static void assertAllAnswers(TestNode node) {
    for (int i = 0; i < SEGMENT_COUNT; i++) {
      assertThat(node.engine.check(node.engine.prepare("s" + i), i, i + 1).join().members())
          .containsExactly(true, false);
    }
  }

  private static void waitForMembers(TestNode node, String... ids) throws InterruptedException {
    waitUntil(() -> node.getMemberIds().equals(List.of(ids)));
  }
}
