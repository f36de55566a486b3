package io.roost.storage.catalog;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.SegmentNames;
import io.roost.storage.StorageFixture;
import io.roost.storage.metadata.AnnouncementHint;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.CatalogFollower;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.SnapshotReference;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatalogTest extends StorageFixture {
  private final CatalogFollower follower = new CatalogFollower(metadata);
  private final Map<String, Long> followed = new HashMap<>();

  @BeforeEach
  void startFollowing() {
    publisher.publishSegment("vip", IdSet.of(1));
    followCatalog(follower, followed);
  }

  @Test
  void followerPausedAcrossACompactionReadsTheSnapshot() {
    for (int index = 0; index < 600; index++) {
      publisher.publishSegment("segment-" + index % 400, IdSet.of(index));
      time.sleep(Duration.ofSeconds(6));
      assertThat(readHead().encode().length).isLessThan(8 << 10);
    }

    assertThat(follower.needsSnapshot(readHead())).isTrue();
    followCatalog(follower, followed);
    assertThat(followed)
        .hasSize(401)
        .containsEntry("segment-199", 2L)
        .containsEntry("segment-200", 1L);
  }

  @Test
  void bulkLoadSendsNoPollingFollowerToTheSnapshot() {
    CatalogWriter writer = new CatalogWriter(store, environment);
    for (int start = 0; start < 20_000; start += 500) {
      CatalogHead head =
          writer.announceEntries(
              IntStream.range(start, start + 500)
                  .mapToObj(index -> new CatalogEntry("segment-" + index, 1, null, index))
                  .toList());
      if (writer.isSnapshotDue(head)) {
        writer.writeSnapshot(head);
      }
      time.sleep(Duration.ofMillis(500));
      assertThat(follower.needsSnapshot(readHead())).isFalse();
      followCatalog(follower, followed);
    }

    assertThat(readHead().log().changes()).hasSizeLessThan(7000);
    assertThat(followed).hasSize(20_001).isEqualTo(readCatalog());
  }

  @Test
  void publishThatRacesARebuildSurvivesIt() {
    new CatalogWriter(
            stallFirstPut(
                SnapshotReference.PREFIX,
                () -> {
                  assertThat(follower.advance(readHead(), _ -> {})).isFalse();
                  publisher.publishSegment("vip", IdSet.of(2));
                  assertThat(readHead().isRebuilding()).isTrue();
                }),
            environment)
        .rebuildCatalog();

    followCatalog(follower, followed);
    assertThat(followed).isEqualTo(Map.of("vip", 2L)).isEqualTo(readCatalog());
  }

  @Test
  void compactorStalledPastTheGracePeriodInstallsNothing() {
    publisher.publishSegment("vip", IdSet.of(2));
    CatalogHead before = readHead();

    new CatalogWriter(stallFirstPut(CatalogHead.KEY, () -> runCollections(1)), environment)
        .writeSnapshot(before);

    assertThat(listKeys(SnapshotReference.PREFIX)).containsExactly(before.snapshot().getKey());
    assertThat(readCatalog()).isEqualTo(Map.of("vip", 2L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void publisherRebuildsADeletedOrCorruptHead(boolean isDeleted) {
    if (isDeleted) {
      store.delete(CatalogHead.KEY);
    } else {
      flipByte(CatalogHead.KEY, 10);
    }

    publisher.publishSegment("other", IdSet.of(1));

    assertThat(readCatalog()).isEqualTo(Map.of("vip", 1L, "other", 1L));
  }

  @Test
  void followerDetectsARestoredHeadThatReusedSequenceNumbers() {
    byte[] oldHead = readHead().encode();
    publisher.publishSegment("lost", IdSet.of(1));
    followCatalog(follower, followed);
    store.put(CatalogHead.KEY, oldHead, WriteCondition.NONE);
    publisher.publishSegment("later", IdSet.of(1));

    followCatalog(follower, followed);
    runCollections(1);

    assertThat(followed).containsOnlyKeys("vip", "lost", "later").isEqualTo(readCatalog());
  }

  @Test
  void contendingPublisherAnnouncesAnotherOnesHintButNotADamagedOne() {
    store.disableShortPages(); // A publisher reads only the first page of hints.
    String waiting = "w".repeat(SegmentNames.MAX_LENGTH);
    Publisher starved =
        new Publisher(
            interceptAll(Operation.PUT, CatalogHead.KEY, _ -> throwTimeout()),
            environment.withRetryTimeout(Duration.ZERO));
    assertFails(ErrorCode.OUTCOME_UNKNOWN, () -> starved.publishSegment(waiting, IdSet.of(1)));
    String key =
        AnnouncementHint.encodeKey(
            new CatalogEntry("damaged", 1, null, 0), time.currentTimeMillis() / 1000);
    store.put(key.replaceFirst("AAAA", "AABA"), new byte[0], WriteCondition.NONE);

    new Publisher(interceptOnce(Operation.PUT, CatalogHead.KEY, _ -> throwTimeout()), environment)
        .publishSegment("winner", IdSet.of(1));

    assertThat(readCatalog()).containsOnlyKeys("vip", waiting, "winner");
  }

  @Test
  void announcementsThatArriveDuringAWriteShareTheNextOne() throws InterruptedException {
    AtomicInteger writeCount = new AtomicInteger();
    CompletableFuture<Void> release = new CompletableFuture<>();
    Announcer announcer =
        new Announcer(
            interceptAll(
                Operation.PUT,
                CatalogHead.KEY,
                request -> {
                  writeCount.incrementAndGet();
                  release.join();
                  return request.get();
                }),
            environment);
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      CatalogEntry entry = new CatalogEntry("segment-" + index, 1, null, index);
      threads.add(Thread.ofPlatform().start(() -> announcer.announceEntry(entry)));
      waitUntil(
          () -> writeCount.get() > 0 && threads.getLast().getState() != Thread.State.RUNNABLE);
    }

    release.complete(null);
    for (Thread thread : threads) {
      thread.join();
    }

    assertThat(writeCount.get()).isLessThanOrEqualTo(3);
    assertThat(readCatalog()).hasSize(21);
  }

  @Test
  void publisherTakesOverARebuildOnlyAfterItsLeaseExpires() {
    store.delete(CatalogHead.KEY);
    CatalogWriter failing =
        new CatalogWriter(
            interceptAll(Operation.PUT, SnapshotReference.PREFIX, _ -> throwTimeout()),
            environment.withRetryTimeout(Duration.ZERO));
    assertFails(ErrorCode.STORE_UNAVAILABLE, failing::repairHead);

    publisher.publishSegment("early", IdSet.of(1));
    assertThat(readHead().isRebuilding()).isTrue();
    time.sleep(Duration.ofSeconds(5));
    publisher.publishSegment("late", IdSet.of(1));
    assertThat(readCatalog()).containsOnlyKeys("vip", "early", "late");
  }
}
