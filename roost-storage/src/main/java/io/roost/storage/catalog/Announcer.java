package io.roost.storage.catalog;

import io.roost.protocol.RoostException;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.store.ObjectStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Combines one process's announcements, since the head takes only about ten writes a second.
 *
 * <p>This is a group commit. The first thread to join a batch is its leader: it waits for the
 * previous write, and then writes its batch. A write that loses the head takes the next batch
 * along. A batch is closed before its head is read, so every caller's result comes from a request
 * sent after its call.
 */
public final class Announcer implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Announcer.class);

  private static final class Batch {
    final List<CatalogEntry> entries = new ArrayList<>();

    /** Completes with false if an earlier batch's write takes this one along. */
    final CompletableFuture<Boolean> startsWrite = new CompletableFuture<>();

    final CompletableFuture<CatalogHead> result = new CompletableFuture<>();
  }

  private final CatalogWriter catalog;
  private final Executor executor;
  private final Semaphore snapshotPermit = new Semaphore(1);

  // Guarded by this.
  private Batch openBatch = new Batch();
  private boolean isWriting;

  public Announcer(ObjectStore store, StorageEnvironment environment) {
    this.catalog = new CatalogWriter(store, environment);
    this.executor = environment.executor();
  }

  /** Returns once the catalog shows the committed {@code entry} or a newer version. */
  public void announceEntry(CatalogEntry entry) {
    Batch batch;
    boolean isLeader;
    synchronized (this) {
      batch = openBatch;
      isLeader = batch.entries.isEmpty();
      batch.entries.add(entry);
      if (!isWriting) {
        startNextWrite();
      }
    }
    if (isLeader && batch.startsWrite.join()) {
      var _ = batch.result.completeAsync(() -> writeBatch(batch), Runnable::run);
    }
    StorageEnvironment.joinFuture(batch.result);
  }

  /** Waits for a compaction or rebuild that is running in the background. */
  @Override
  public void close() {
    snapshotPermit.acquireUninterruptibly();
    snapshotPermit.release();
  }

  private synchronized void startNextWrite() {
    isWriting = !openBatch.entries.isEmpty();
    if (isWriting) {
      closeBatch().startsWrite.complete(true);
    }
  }

  private synchronized Batch closeBatch() {
    Batch closed = openBatch;
    openBatch = new Batch();
    return closed;
  }

  /** Adds the open batch to {@code written}, and returns all entries. */
  private List<CatalogEntry> extendBatch(Batch written) {
    Batch next = closeBatch();
    written.entries.addAll(next.entries);
    var _ =
        written.result.whenComplete((head, failure) -> {
          if (failure == null) {
            next.result.complete(head);
          } else {
            next.result.completeExceptionally(failure);
          }
        });
    next.startsWrite.complete(false);
    return List.copyOf(written.entries);
  }

  private CatalogHead writeBatch(Batch batch) {
    CatalogHead head;
    try {
      head = catalog.announceEntries(() -> extendBatch(batch));
    } finally {
      startNextWrite();
    }
    if ((head.isRebuilding() || catalog.isSnapshotDue(head)) && snapshotPermit.tryAcquire()) {
      executor.execute(() -> writeSnapshot(head));
    }
    return head;
  }

  private void writeSnapshot(CatalogHead head) {
    try {
      if (head.isRebuilding()) {
        catalog.claimRebuild(head);
      } else {
        catalog.writeSnapshot(head);
      }
    } catch (RoostException failure) {
      LOGGER.warn(
          "Left the catalog snapshot to a later publisher or collector: {}", failure.getMessage());
    } finally {
      snapshotPermit.release();
    }
  }
}
