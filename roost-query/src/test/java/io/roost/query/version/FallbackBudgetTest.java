package io.roost.query.version;

import static io.roost.query.version.ResolverFixture.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.ErrorCode;
import io.roost.query.fetch.StoreReadQueue;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.SnapshotReference;
import io.roost.storage.store.StoreException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Pointer reads that replace a stale catalog yield to the work that makes it fresh. */
class FallbackBudgetTest {
  private final ResolverFixture fixture = new ResolverFixture();

  @BeforeEach
  void publishSnapshot() {
    fixture.publishIds("vip", 1);
    fixture.catalog.writeSnapshot(new MetadataReader(fixture.store).readHead().orElseThrow());
  }

  @Test
  void startsNoPointerReadUntilTheFirstSnapshotIsConfirmed() {
    runDuringSnapshotLoad(() -> {
      var request = fixture.resolver.resolveSegment("vip");
      assertThat(fixture.pendingReads).isEmpty();
      assertFailsWith(ErrorCode.OVERLOADED, request::join);
      fixture.advanceMillis(2000);
      fixture.resolver.pollCatalog();
    });

    // The poll that loaded the snapshot is too old to confirm it.
    assertThat(fixture.resolver.isReady()).isFalse();
    assertThat(countAdmittedReads()).isZero();
    fixture.resolver.pollCatalog();
    assertThat(fixture.resolver.isReady()).isTrue();
    assertThat(fixture.resolver.resolveSegment("vip").join().version()).isOne();
  }

  @Test
  void servesFewSegmentsFromPointersDuringAReload() {
    fixture.resolver.pollCatalog();
    fixture.store.delete(CatalogHead.KEY);
    fixture.catalog.repairHead();
    fixture.advanceMillis(2000);

    runDuringSnapshotLoad(() -> {
      var request = fixture.resolver.resolveSegment("vip");
      assertThat(countAdmittedReads()).isBetween(1, 20);
      assertThat(request.join().version()).isOne();
      assertThat(fixture.resolver.isReady()).isTrue();
    });
  }

  @Test
  void servesFromPointersAndSpacesItsLoadsIfTheSnapshotNeverLoads() {
    fixture.requestListener =
        key -> failRequest(key, SnapshotReference.PREFIX, StoreException.Kind.UNAVAILABLE);
    fixture.resolver.pollCatalog();
    assertThat(countAdmittedReads()).isZero();
    for (int i = 0; i < 8; i++) {
      fixture.advanceMillis(200);
      fixture.resolver.pollCatalog();
    }

    assertThat(fixture.countRequests(SnapshotReference.PREFIX)).isEqualTo(3);
    assertThat(fixture.resolver.isReady()).isTrue();
    assertThat(countAdmittedReads()).isEqualTo(300);
    assertThat(fixture.pollAndResolve("vip").version()).isOne();

    fixture.requestListener = _ -> {};
    fixture.advanceMillis(2000);
    fixture.resolver.pollCatalog();
    assertThat(fixture.resolver.listSegments("", "", 10)).hasSize(1);
  }

  @Test
  void paysEveryPointerReadFromTheStoresBudget() {
    fixture.store.delete(CatalogHead.KEY);
    fixture.resolver.pollCatalog();
    fixture.resolver.limitPointerReads(new Semaphore(7)::tryAcquire);

    assertThat(countAdmittedReads()).isEqualTo(7);
    assertFailsWith(ErrorCode.OVERLOADED, fixture.resolver.resolveSegment("vip")::join);
  }

  @Test
  void yieldsTheStoresRequestRateToARebuildAndThenRecovers() {
    var queue = new StoreReadQueue<Void>(0);
    var nowNanos = new AtomicLong();
    fixture.resolver.limitPointerReads(() -> queue.tryStartPointerRead(nowNanos.get()));
    fixture.store.delete(CatalogHead.KEY);
    fixture.requestListener =
        key -> {
          // As FetchScheduler.reserveRequests reports it.
          queue.recordReservedResponse(
              key, key.startsWith("pointers/"), nowNanos.get(), nowNanos.get());
          failRequest(key, "pointers/", StoreException.Kind.THROTTLED);
        };
    int admittedCount = 0;
    for (int i = 0; i < 10; i++) {
      fixture.advanceMillis(400);
      nowNanos.addAndGet(400_000_000);
      fixture.resolver.pollCatalog();
      admittedCount = countAdmittedReads();
    }
    assertThat(admittedCount).isLessThan(5);

    fixture.requestListener = _ -> {};
    fixture.advanceMillis(60_000);
    nowNanos.addAndGet(60_000_000_000L);
    fixture.resolver.pollCatalog();
    assertThat(countAdmittedReads()).isEqualTo(300);
  }

  /** Requests 300 segments at once, runs the reads that start, and returns their number. */
  private int countAdmittedReads() {
    int pendingCount = fixture.pendingReads.size();
    for (int i = 0; i < 300; i++) {
      var _ = fixture.resolver.resolveSegment("segment-" + i);
    }
    int admittedCount = fixture.pendingReads.size() - pendingCount;
    fixture.runPendingReads();
    return admittedCount;
  }

  /** Polls, and runs {@code action} while that poll reads the snapshot. */
  private void runDuringSnapshotLoad(Runnable action) {
    List<String> snapshotKeys = new ArrayList<>();
    fixture.requestListener =
        key -> {
          if (key.startsWith(SnapshotReference.PREFIX)) {
            snapshotKeys.add(key);
            // The poller's lock is reentrant, so an overlapping poll needs its own thread.
            CompletableFuture.runAsync(action).join();
          }
        };
    fixture.resolver.pollCatalog();
    assertThat(snapshotKeys).hasSize(1);
    assertThat(fixture.resolver.getStatistics().pollFailureCount()).isZero();
  }

  private static void failRequest(String key, String prefix, StoreException.Kind kind) {
    if (key.startsWith(prefix)) {
      throw new StoreException(kind, "injected failure of " + key);
    }
  }
}
