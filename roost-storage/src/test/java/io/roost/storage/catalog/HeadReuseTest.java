package io.roost.storage.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.storage.StorageFixture;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.ChangeLog;
import io.roost.storage.metadata.HeadGuard;
import io.roost.storage.metadata.HeadTransaction;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.WriteCondition;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Announcements that do not read the head again. */
class HeadReuseTest extends StorageFixture {
  private final AtomicInteger readCount = new AtomicInteger();
  private final CatalogWriter writer =
      new CatalogWriter(
          interceptAll(
              Operation.GET,
              CatalogHead.KEY,
              request -> {
                readCount.incrementAndGet();
                return request.get();
              }),
          environment);

  @BeforeEach
  void createCatalog() {
    publisher.publishSegment("a", IdSet.of(1));
    announceSegment(writer, "b");
    readCount.set(0);
  }

  @Test
  void aBusyProcessReplacesItsOwnHead() {
    announceSegment(writer, "c");
    announceSegment(writer, "d");

    assertThat(readCount).hasValue(0);
    assertThat(readCatalog()).containsOnlyKeys("a", "b", "c", "d");
  }

  @Test
  void anOutdatedHeadDropsNoEntry() {
    announceSegment(new CatalogWriter(store, environment), "c");
    announceSegment(writer, "d");

    assertThat(readCatalog()).containsOnlyKeys("a", "b", "c", "d");
  }

  @Test
  void anEntryOfTheLastHeadIsConfirmedInTheStore() {
    store.delete(CatalogHead.KEY);

    announceSegment(writer, "b");

    assertThat(readHead().isRebuilding()).isTrue();
    assertThat(readHead().log().changes()).hasSize(1);
  }

  @Test
  void aRestoredCopyOfTheLastHeadIsNotContinued() {
    byte[] copy = store.get(CatalogHead.KEY).orElseThrow().content();
    announceSegment(new CatalogWriter(store, environment), "c");
    store.put(CatalogHead.KEY, copy, WriteCondition.NONE);

    announceSegment(writer, "d");

    assertThat(readHead().isRebuilding()).isTrue();
  }

  @Test
  void theLateGuardOfThePreviousHeadCostsNoSecondReadOfTheHead() {
    byte[] oldGuard = store.get(HeadGuard.KEY).orElseThrow().content();
    announceSegment(writer, "c");
    byte[] lateGuard = store.get(HeadGuard.KEY).orElseThrow().content();
    store.put(HeadGuard.KEY, oldGuard, WriteCondition.NONE);
    ObjectStore racing =
        stallFirstPut(
            HeadGuard.KEY, () -> store.put(HeadGuard.KEY, lateGuard, WriteCondition.NONE));
    HeadTransaction transaction = new MetadataReader(racing).beginHeadTransaction();
    CatalogHead head = transaction.readHead().orElseThrow();
    var change = new ChangeLog.Change(createEntry("d"), 0);
    CatalogHead next = head.withLog(head.log().withAppended(List.of(change)));
    transaction.writeHead(next);

    assertThat(transaction.ensureGuardCovers(next)).isTrue();
    assertThat(metadata.beginHeadTransaction().readGuard()).isEqualTo(HeadGuard.of(next));
  }

  private static void announceSegment(CatalogWriter target, String segment) {
    target.announceEntries(List.of(createEntry(segment)));
  }

  private static CatalogEntry createEntry(String segment) {
    return new CatalogEntry(segment, 1, null, segment.hashCode());
  }
}
