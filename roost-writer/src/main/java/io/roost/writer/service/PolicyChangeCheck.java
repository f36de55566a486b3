package io.roost.writer.service;

import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.PointerSettings;
import io.roost.storage.publish.LoadDroppedException;
import io.roost.storage.store.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * Drops a load whose caller has closed the connection, if the segment's policy has changed since it
 * arrived. The earlier policy may have refused a balancer's copy of it. Blocking and thread-safe.
 */
final class PolicyChangeCheck {
  private static final Duration STORE_CLOCK_RESOLUTION = Duration.ofSeconds(1);

  private final ObjectStore store;
  private final MetadataReader metadata;

  PolicyChangeCheck(ObjectStore store) {
    this.store = store;
    this.metadata = new MetadataReader(store);
  }

  /** Makes no store request while {@code caller} is connected. */
  void checkCaller(String segment, Caller caller) {
    try {
      caller.checkConnection();
    } catch (LoadDroppedException dropped) {
      if (hasChangedSince(segment, caller.getArrivalNanos()) && !isAtVersionFloor(segment)) {
        throw dropped;
      }
    }
  }

  /** A segment's first load after a restore rewrites the settings itself, to add a version gap. */
  private boolean isAtVersionFloor(String segment) {
    Pointer pointer = metadata.readPointer(segment).pointer();
    return pointer.getNextVersion() > pointer.getVersion() + 1;
  }

  /** A collector's fence counts as a change, because it rewrites the settings too. */
  private boolean hasChangedSince(String segment, long arrivalNanos) {
    Optional<Instant> changeTime =
        metadata.readObject(
            PointerSettings.getKey(segment),
            // A segment's first load writes revision 0 itself.
            object ->
                PointerSettings.decode(segment, object.content()).revision() == 0
                    ? Instant.MIN
                    : object.lastModified());
    Instant storeTime = StorageEnvironment.SYSTEM.createRetrier().call(store::getStoreTime);
    Instant arrivalTime = storeTime.minusNanos(System.nanoTime() - arrivalNanos);
    return changeTime.filter(arrivalTime.plus(STORE_CLOCK_RESOLUTION)::isBefore).isPresent();
  }
}
