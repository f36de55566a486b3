package io.roost.storage.publish;

import static java.util.Objects.requireNonNull;

import io.roost.bitmap.SegmentObject;
import io.roost.protocol.RoostException;
import io.roost.storage.ObjectLoader;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.evidence.VerifiedPointer;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.StoreException;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A segment's current version, read under its {@link TicketLock}. Not thread-safe. */
final class LockedBase implements AutoCloseable {
  private static final int MAX_RECORD_POLL_COUNT = 6;

  private final SegmentPublisher publisher;
  private final boolean needsObject;
  private final TicketLock.Lease lease;

  private final @Nullable CommittedBase previous;

  /** Runs beside the lock's requests, and is current unless the lock was contended. */
  private final CompletableFuture<VerifiedPointer> earlyRead;

  /** Verifies the stored pointer beside the upload, if the base comes from {@code previous}. */
  private CompletableFuture<?> deferredRead = CompletableFuture.allOf();

  private @Nullable VerifiedPointer verified;
  private @Nullable SegmentVersion objectData;
  private @Nullable SegmentObject object;

  /** Sets {@code object}, beside the write of the ticket. */
  private CompletableFuture<Void> earlyDownload = CompletableFuture.allOf();

  /** Waits for the lock. */
  LockedBase(SegmentPublisher publisher, boolean needsObject, @Nullable CommittedBase previous) {
    this.previous = previous;
    this.publisher = publisher;
    this.needsObject = needsObject;
    Executor executor = publisher.environment.executor();
    this.earlyRead =
        CompletableFuture.supplyAsync(
            () ->
                previous != null && previous.isRecorded.join()
                    ? previous.pointer
                    : publisher.readPointer(),
            executor);
    this.lease =
        publisher.lock.acquireLease(
            previous,
            pointer ->
                earlyDownload =
                    earlyDownload.thenRunAsync(() -> prefetchObject(pointer), executor));
  }

  /** Verifies the pointer. With {@code needsObject}, it downloads the version meanwhile. */
  void readBase() {
    publisher.environment.runInParallel(
        this::verifyPointer,
        () -> {
          StorageEnvironment.joinFuture(earlyDownload);
          prefetchObject(lease.getPointer());
        });
    if (previous != null && previous.pointer.equals(verified)) {
      deferredRead =
          CompletableFuture.supplyAsync(publisher::readPointer, publisher.environment.executor());
    }
  }

  /** Returns recent updates whose ids need not be read, by their objects. */
  Map<SegmentVersion, IdUpdate> getKnownUpdates() {
    return previous == null ? Map.of() : previous.updates;
  }

  /** Reads the pointer again if it is older than {@code version} or {@code revision}. */
  void requirePosition(long version, long revision) {
    if (getPointer().getVersion() < version || getPointer().revision() < revision) {
      verified = publisher.readPointer();
    }
  }

  Pointer getPointer() {
    return requireNonNull(verified).getPointer();
  }

  /** Returns the ids of the verified pointer's version. */
  SegmentObject readObject() {
    Load load = createLoad(LoadOptions.DEFAULT, LoadLookup.createUnused(""));
    object = load.readBase();
    objectData = load.getBaseData();
    return object;
  }

  Load createLoad(LoadOptions options, LoadLookup lookup) {
    Load load = new Load(publisher, requireNonNull(verified), options, lookup);
    if (object != null && Objects.equals(load.getBaseData(), objectData)) {
      load.setBase(object);
    } else {
      object = null;
    }
    return load;
  }

  /** As {@link #createLoad}, for an update. {@code onCommit} runs before its announcement. */
  Load createUpdate(LoadOptions options, LoadLookup lookup, Consumer<CommittedBase> onCommit) {
    Load load = createLoad(options, lookup);
    load.setListener(
        new PointerTransaction.SwapListener() {
          private boolean hasAwaitedDeletions;

          @Override
          public void beforeSwap() {
            StorageEnvironment.joinFuture(deferredRead);
            // A refused deletion changes the pointer's ETag, so a swap that waits for it fails.
            if (!hasAwaitedDeletions) {
              hasAwaitedDeletions = true;
              publisher.awaitDeletions();
            }
          }

          @Override
          public void afterSwap(VerifiedPointer pointer, CompletableFuture<Boolean> isRecorded) {
            VersionRecord record = pointer.getPointer().history().getLast();
            String etag = lease.getEtag(record.version());
            lease.recordResult(record);
            UpdatedSet ids = requireNonNull(load.getUpdatedSet());
            onCommit.accept(new CommittedBase(pointer, isRecorded, etag, ids, previous));
          }
        });
    return load;
  }

  void recordResult(VersionRecord record) {
    lease.recordResult(record);
  }

  void recordLoss() {
    lease.recordLoss();
  }

  @Override
  public void close() {
    lease.close();
  }

  private void verifyPointer() {
    StorageEnvironment.joinFuture(earlyRead);
    verified = earlyRead.join();
    long version = lease.getPointer().getVersion();
    // The previous holder is about to write this record. Without it, verification lists the
    // segment's objects and the load writes the whole short history again.
    for (int pollCount = 0;
        getPointer().getVersion() < version && pollCount < MAX_RECORD_POLL_COUNT;
        pollCount++) {
      if (publisher.metadata.findArchivedRecord(publisher.segment, version).isPresent()) {
        break;
      }
    }
    requirePosition(version, 0);
  }

  private void prefetchObject(Pointer pointer) {
    SegmentVersion data = pointer.getData();
    if (!needsObject || data == null || data.equals(objectData)) {
      return;
    }
    objectData = data;
    object = previous == null ? null : previous.deriveObject(data);
    if (object != null) {
      return;
    }
    try {
      object = new ObjectLoader(publisher.store, publisher.environment).loadObject(data);
    } catch (RoostException failure) {
      if (failure instanceof StoreException outage && outage.areRetriesExhausted()) {
        throw outage;
      }
      // The lease's pointer is not verified. The load reads its own base and reports that failure.
    }
  }
}
