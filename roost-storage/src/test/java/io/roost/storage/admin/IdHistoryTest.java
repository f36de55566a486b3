package io.roost.storage.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.UpdateFixture;
import io.roost.storage.admin.IdHistory.Action;
import io.roost.storage.admin.IdHistory.Entry;
import io.roost.storage.metadata.TokenNames;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.PendingUpdate;
import io.roost.storage.publish.TimedReplacement;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IdHistoryTest extends UpdateFixture {
  private static final int[] IDS = {0, 1, 2, 65_536, Integer.MAX_VALUE, Integer.MIN_VALUE, -1};

  private record Change(int id, long version, Action action, String loadId) {}

  @Test
  void isExactWithoutAnIndexWithOneAndWithADamagedOne() {
    List<Change> changes = publishRandomLoads(800);
    assertHistories(changes);

    runCollections(3);
    List<String> blockKeys = listKeys("history/list/ids/");
    assertThat(blockKeys).hasSize(3);
    assertHistories(changes);

    byte[] block = store.get(blockKeys.get(0)).orElseThrow().content();
    store.put(blockKeys.get(0), new byte[block.length], WriteCondition.NONE);
    store.put(blockKeys.get(1), block, WriteCondition.NONE);
    store.put(blockKeys.get(2), new byte[0], WriteCondition.NONE);
    assertHistories(changes);
  }

  @Test
  void readsOnlyTheMatchingAndTheUnindexedVersions() {
    IntStream.rangeClosed(2, 1040).forEach(this::addId);
    runCollections(1);
    var readCount = new AtomicInteger();

    List<String> history =
        describeHistory(
            interceptAll(
                Operation.GET,
                "history/list/updates/",
                request -> {
                  readCount.incrementAndGet();
                  return request.get();
                }),
            300);

    assertThat(history).containsExactly("300 ADD", "1 REPLACE");
    assertThat(readCount).hasValue(1 + 1040 - 1023);
  }

  @Test
  void splitsARangeWhoseIdsExceedOneBlock() {
    IdSet largest = IdSet.of(IntStream.range(0, UpdateIds.MAX_ID_COUNT).toArray());
    IntStream.rangeClosed(2, 6).forEach(_ -> publisher.addIds("list", largest, OPTIONS));
    IntStream.rangeClosed(7, 270).forEach(version -> addId(-version));
    runCollections(1);

    assertThat(listKeys("history/list/ids/")).hasSize(2);
    assertThat(describeHistory(store, 77_777))
        .containsExactly("6 ADD", "5 ADD", "4 ADD", "3 ADD", "2 ADD", "1 REPLACE");
  }

  @Test
  void attributesEachChangeOfACombinedVersionToItsLoad() {
    publishBatch(
        List.of(
            beginUpdate(createOptions("a", "shop", "web"), IdUpdate.of(null, IdSet.of(7, 8))),
            beginUpdate(createOptions("b", "shop", "other"), IdUpdate.of(IdSet.of(9), null)),
            beginUpdate(
                createOptions("c", "mail link", "mailer"), IdUpdate.of(IdSet.of(7), null))));

    assertThat(readHistory(store, 7).entries().subList(0, 2))
        .extracting(Entry::version, Entry::action, Entry::loadId, Entry::source, Entry::tokenName)
        .containsExactly(
            tuple(2L, Action.ADD, "c", "mail link", "mailer"),
            tuple(2L, Action.REMOVE, "a", "shop", "web"));
  }

  @Test
  void showsEventTimesAndSupersededEvents() {
    enableEventTime();
    Instant now = getCurrentTime();
    publishEvent(7, true, now);
    publishEvent(7, false, now.minusSeconds(1));
    publisher.publishReplacement(
        "list",
        new TimedReplacement(IdSet.of(1), now.minusSeconds(2), Map.of(), Map.of()),
        OPTIONS);

    assertThat(readHistory(store, 7).entries())
        .extracting(Entry::action, Entry::asOf, Entry::isSuperseded)
        .containsExactly(
            tuple(Action.REPLACE, now.minusSeconds(2), false),
            tuple(Action.REMOVE, now.minusSeconds(1), true),
            tuple(Action.ADD, now, false),
            tuple(Action.REPLACE, null, false));
  }

  @Test
  void reportsEveryVersionThatMayHaveChangedTheId() {
    addId(1);
    store.delete(listKeys("history/list/updates/").getFirst());
    publisher.addIds(
        "list", IdSet.of(IntStream.rangeClosed(0, UpdateIds.MAX_ID_COUNT).toArray()), OPTIONS);
    publisher.rollBackSegment("list", 1, OPTIONS);
    publisher.deleteSegment("list", OPTIONS);

    assertThat(describeHistory(store, -5))
        .containsExactly("5 DELETE", "4 ROLLBACK", "3 UNKNOWN", "2 UNKNOWN", "1 REPLACE");
    assertFails(
        ErrorCode.SEGMENT_NOT_FOUND, () -> IdHistory.readPage(store, environment, "x", 1, 1, 1));
  }

  @Test
  void pagesByVersion() {
    IntStream.of(7, 8, 7, 7).forEach(this::addId);

    IdHistory first = IdHistory.readPage(store, environment, "list", 7, 2, Long.MAX_VALUE);
    IdHistory second = IdHistory.readPage(store, environment, "list", 7, 2, first.nextVersion());

    assertThat(first.entries()).extracting(Entry::version).containsExactly(5L, 4L);
    assertThat(second.entries()).extracting(Entry::version).containsExactly(2L, 1L);
    assertThat(second.nextVersion()).isNull();
  }

  @Test
  void startsAfterTheExpiredUpdatesWhoseIdsNoBlockKeeps() {
    List<Change> changes = publishRandomLoads(300);
    long firstKeptVersion = addId(5).version() + 1;
    collectAfter(Duration.ofDays(50));
    changes.addAll(publishRandomLoads(300));
    collectAfter(Duration.ZERO);

    collectAfter(Duration.ofDays(50));

    assertThat(readHistory(store, 0).firstVersion()).isEqualTo(firstKeptVersion);
    assertThat(listKeys("history/list/ids/"))
        .containsExactly("history/list/ids/first-undeleted-version");
    changes.removeIf(change -> change.version() < firstKeptVersion);
    assertHistories(changes);
  }

  private static LoadOptions createOptions(String loadId, String source, String tokenName) {
    return OPTIONS.withLoadId(loadId).withSource(source).withNote(TokenNames.NOTE, tokenName);
  }

  /** Each load names one of {@code IDS} among many others. Removals precede additions. */
  private List<Change> publishRandomLoads(int versionCount) {
    var random = new Random(versionCount);
    List<Change> changes = new ArrayList<>();
    long firstVersion = publisher.readVersion("list") + 1;
    for (long version = firstVersion; version < firstVersion + versionCount; version++) {
      time.sleep(Duration.ofSeconds(2));
      List<PendingUpdate> updates = new ArrayList<>();
      int removalCount = random.nextInt(2);
      for (int count = removalCount + random.nextInt(1 - removalCount, 3);
          updates.size() < count; ) {
        int id = IDS[random.nextInt(IDS.length)];
        IdSet ids =
            IdSet.of(IntStream.concat(IntStream.of(id), random.ints(20, 10, 60_000)).toArray());
        boolean isRemoval = updates.size() < removalCount;
        String loadId = version + "-" + updates.size();
        updates.add(
            beginUpdate(
                OPTIONS.withLoadId(loadId).withStartVersion(version - 1),
                isRemoval ? IdUpdate.of(null, ids) : IdUpdate.of(ids, null)));
        changes.add(new Change(id, version, isRemoval ? Action.REMOVE : Action.ADD, loadId));
      }
      assertThat(publishBatch(updates).version()).isEqualTo(version);
    }
    return changes;
  }

  private void assertHistories(List<Change> changes) {
    for (int id : IDS) {
      assertThat(readHistory(store, id).entries())
          .filteredOn(entry -> entry.version() > 1)
          .map(entry -> new Change(id, entry.version(), entry.action(), entry.loadId()))
          .isEqualTo(changes.reversed().stream().filter(change -> change.id() == id).toList());
    }
  }
}
