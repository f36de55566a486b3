package io.roost.storage.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The replay procedures of docs/backup.md, where only the additions have load ids. */
class ReplayTest extends BackupFixture {
  /** A negative value removes its id. The load at index N publishes version N + 2. */
  private static final List<Integer> UPDATES = List.of(-7, 7, -8, 9, -1);

  private static final int BACKED_UP_COUNT = 3;

  private final ObjectStore restored = createStore();
  private long restoredVersion;

  @BeforeEach
  void restoreAnEarlierBackup() {
    publisher.publishSegment("opted-out", IdSet.of(1, 7, 8));
    applyUpdates(publisher, 0, BACKED_UP_COUNT, "event-");
    createBackup();
    applyUpdates(publisher, BACKED_UP_COUNT, UPDATES.size(), "event-");
    restoredVersion = restoreBackup(restored, location).segments().getFirst().version();
  }

  @Test
  void theLoadsAfterTheRestoredVersionGiveTheOriginalIds() {
    assertThat(replayUpdates((int) restoredVersion - 1, "event-")).isTrue();
  }

  @Test
  void anEarlierStartGivesTheOriginalIdsIfEveryLoadIdIsNew() {
    assertThat(replayUpdates(0, "replay-")).isTrue();
  }

  @Test
  void anEarlierStartWithTheOriginalLoadIdsRepeatsOnlyTheRemovals() {
    assertThat(replayUpdates(0, "event-")).isFalse();
  }

  /** Returns whether the restored segment ends with the ids of the original. */
  private boolean replayUpdates(int startIndex, String loadIdPrefix) {
    var replayer = new Publisher(restored, environment);
    applyUpdates(replayer, startIndex, UPDATES.size(), loadIdPrefix);
    return replayer
        .readPointer("opted-out")
        .getData()
        .object()
        .equals(publisher.readPointer("opted-out").getData().object());
  }

  private void applyUpdates(Publisher target, int startIndex, int endIndex, String loadIdPrefix) {
    IntStream.range(startIndex, endIndex)
        .forEach(index -> {
          time.sleep(Duration.ofSeconds(10));
          int update = UPDATES.get(index);
          if (update > 0) {
            target.addIds(
                "opted-out",
                IdSet.of(update),
                LoadOptions.DEFAULT.withLoadId(loadIdPrefix + index));
          } else {
            target
                .beginLoad("opted-out", LoadOptions.DEFAULT)
                .publishUpdate(IdUpdate.of(null, IdSet.of(-update)));
          }
        });
  }
}
