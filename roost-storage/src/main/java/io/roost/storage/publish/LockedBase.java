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
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A segment's current version, read under its {@link TicketLock}. Not thread-safe. */
final class LockedBase implements AutoCloseable {
  private static final int MAX_RECORD_POLL_COUNT = 6;

  private final SegmentPublisher publisher;
  private final boolean needsObject;
  private final TicketLock.Lease lease;

  /** Runs beside the lock's requests, and is current unless the lock was contended. */
  private final CompletableFuture<VerifiedPointer> earlyRead;

  private @Nullable VerifiedPointer verified;
  private @Nullable SegmentVersion objectData;
  private @Nullable SegmentObject object;

  /** Sets {@code object}, beside the write of the ticket. */
  private CompletableFuture<Void> earlyDownload = CompletableFuture.allOf();

  /** Waits for the lock. */
  LockedBase(SegmentPublisher publisher, boolean needsObject) {
    this.publisher = publisher;
    this.needsObject = needsObject;
    Executor executor = publisher.environment.executor();
    this.earlyRead = CompletableFuture.supplyAsync(publisher::readPointer, executor);
    this.lease =
        publisher.lock.acquireLease(pointer ->
            earlyDownload = CompletableFuture.runAsync(() -> prefetchObject(pointer), executor));
  }

  /** Verifies the pointer. With {@code needsObject}, it downloads the version meanwhile. */
  void readBase() {
    publisher.environment.runInParallel(
        this::verifyPointer,
        () -> {
          StorageEnvironment.joinFuture(earlyDownload);
          prefetchObject(lease.getPointer());
        });
  }

  /** Reads the pointer again if it is older than {@code version}. */
  void requireVersion(long version) {
    if (getPointer().getVersion() < version) {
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

  void recordResult(VersionRecord record) {
    lease.recordResult(record);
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
    requireVersion(version);
  }

  private void prefetchObject(Pointer pointer) {
    SegmentVersion data = pointer.getData();
    if (!needsObject || data == null || data.equals(objectData)) {
      return;
    }
    objectData = data;
    object = null;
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
