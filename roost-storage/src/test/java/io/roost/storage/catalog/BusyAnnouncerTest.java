package io.roost.storage.catalog;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.storage.StorageFixture;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Each write of the head takes 50 ms, and a rival process wins before the first. */
@Timeout(60)
class BusyAnnouncerTest extends StorageFixture {
  private static final Duration WRITE_DURATION = Duration.ofMillis(50);

  private Runnable firstWriteListener = () -> {};
  private int writeCount;

  private final Announcer announcer =
      new Announcer(
          interceptAll(
              Operation.PUT,
              CatalogHead.KEY,
              request -> {
                time.sleep(WRITE_DURATION);
                if (++writeCount == 1) {
                  new CatalogWriter(store, environment)
                      .announceEntries(List.of(createEntry("rival")));
                  firstWriteListener.run();
                }
                return request.get();
              }),
          environment);

  @BeforeEach
  void createCatalog() {
    publisher.publishSegment("vip", IdSet.of(1));
  }

  @Test
  void theRetryOfALostWriteIncludesTheEntriesThatHaveArrived() throws Exception {
    var second = new FutureTask<>(() -> announcer.announceEntry(createEntry("second")), true);
    firstWriteListener =
        () -> {
          Thread thread = Thread.ofPlatform().start(second);
          waitUntil(() -> thread.getState() == Thread.State.WAITING);
        };

    announcer.announceEntry(createEntry("first"));
    second.get();

    assertThat(readCatalog()).containsOnlyKeys("vip", "rival", "first", "second");
    assertThat(writeCount).isEqualTo(2);
  }

  @Test
  void aProcessLeavesGapsBetweenItsWritesOnlyAfterARecentLoss() {
    announcer.announceEntry(createEntry("first"));
    assertThat(measureAnnouncement("second")).isEqualTo(WRITE_DURATION.multipliedBy(2));

    time.sleep(Duration.ofSeconds(5));
    announcer.announceEntry(createEntry("third"));
    assertThat(measureAnnouncement("fourth")).isEqualTo(WRITE_DURATION);
  }

  private Duration measureAnnouncement(String segment) {
    long startNanos = time.nanoTime();
    announcer.announceEntry(createEntry(segment));
    return Duration.ofNanos(time.nanoTime() - startNanos);
  }

  private static CatalogEntry createEntry(String segment) {
    return new CatalogEntry(segment, 1, null, segment.hashCode());
  }
}
