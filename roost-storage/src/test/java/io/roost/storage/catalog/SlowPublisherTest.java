package io.roost.storage.catalog;

import static io.roost.storage.metadata.AnnouncementHint.PAUSE_KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.StorageFixture;
import io.roost.storage.TimeSource;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.HeadGuard;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A process competes for the head with a writer that announces between any two of its requests. */
class SlowPublisherTest extends StorageFixture {
  /** Both processes run on one thread, so the fast one abandons an announcement that must wait. */
  private final TimeSource nonBlockingTime =
      new TimeSource() {
        @Override
        public long nanoTime() {
          return time.nanoTime();
        }

        @Override
        public long currentTimeMillis() {
          return time.currentTimeMillis();
        }

        @Override
        public void sleep(Duration duration) {
          throw new CancellationException();
        }
      };

  private final CatalogWriter fastWriter =
      new CatalogWriter(
          store,
          new StorageEnvironment(
              nonBlockingTime, environment.random(), Runnable::run, environment.retryTimeout()));
  private long fastVersion;
  private int pauseCount;

  private final ObjectStore slowStore =
      new InterceptingObjectStore(store) {
        @Override
        protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
          time.sleep(Duration.ofMillis(250));
          try {
            announceVersion(fastWriter, "opted-out", ++fastVersion);
          } catch (CancellationException _) {
            pauseCount++;
          }
          return request.get();
        }
      };

  private static void announceVersion(CatalogWriter writer, String segment, long version) {
    writer.announceEntries(List.of(new CatalogEntry(segment, version, null, segment.hashCode())));
  }

  @BeforeEach
  void createCatalog() {
    publisher.publishSegment("vip", IdSet.of(1));
  }

  @Test
  void publishIsAcknowledgedWithoutPausingTheWriter() {
    new Publisher(slowStore, environment).publishSegment("vip", IdSet.of(2));

    assertThat(readCatalog()).containsEntry("vip", 2L);
    assertThat(pauseCount).isZero();
  }

  @Test
  void rebuildFinishesAndEndsItsPause() {
    long oldIncarnation = readHead().incarnation();

    new CatalogWriter(slowStore, environment).rebuildCatalog();

    assertThat(readHead().incarnation()).isNotEqualTo(oldIncarnation);
    assertThat(readCatalog()).containsEntry("vip", 1L);
    assertThat(store.get(PAUSE_KEY)).isEmpty();
  }

  @Test
  void pauseOfACrashedProcessExpiresAndIsCollected() {
    store.put(PAUSE_KEY, new byte[0], WriteCondition.NONE);
    long startMillis = time.currentTimeMillis();

    for (int id = 0; id < 20; id++) {
      time.sleep(Duration.ofSeconds(1));
      publisher.publishSegment("vip", IdSet.of(id));
    }

    assertThat(time.currentTimeMillis() - startMillis).isBetween(21_000L, 25_000L);
    runCollections(1);
    assertThat(store.get(PAUSE_KEY)).isEmpty();
  }

  @Test
  void guardOnAnotherBranchAcknowledgesNothing() {
    byte[] oldHead = store.get(CatalogHead.KEY).orElseThrow().content();
    ObjectStore stalling =
        stallFirstPut(
            HeadGuard.KEY,
            () -> {
              store.put(CatalogHead.KEY, oldHead, WriteCondition.NONE);
              announceVersion(fastWriter, "opted-out", 1);
              announceVersion(fastWriter, "opted-out", 2);
            });

    announceVersion(new CatalogWriter(stalling, environment), "vip", 2);

    assertThat(readCatalog()).containsEntry("vip", 2L);
  }
}
