package io.roost.storage.gc;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.ExpiryMark;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.WriteCondition;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Deletes a segment whose last version is older than its policy's {@code expireAfter}. Blocking and
 * thread-safe.
 *
 * <p>The age counts from the first collection that saw the version with such a policy. The clock
 * log has no reading at the publication, so it cannot show that the clocks were behind then. See
 * journal/bugs/clocks-behind-expire-segment.md. A policy change that turns the expiry on deletes
 * the {@link ExpiryMark} first, so no time under an earlier expiry counts.
 *
 * <p>Invariant: the tombstone replaces exactly the version and the policy revision that were
 * judged, however long the collector stalls.
 */
final class SegmentExpirer {
  static final String SOURCE = "expire-after";

  private final ObjectStore store;
  private final StorageEnvironment environment;
  private final MetadataReader metadata;

  /** By segment, the expiry of its last verified pointer. */
  private final Map<String, Deadline> deadlines = new ConcurrentHashMap<>();

  SegmentExpirer(ObjectStore store, StorageEnvironment environment) {
    this.store = store;
    this.environment = environment;
    this.metadata = new MetadataReader(store, environment.createRetrier());
  }

  Optional<Deadline> findDeadline(String segment) {
    return Optional.ofNullable(deadlines.get(segment));
  }

  boolean isDue(String segment, RetentionClock clock) {
    Deadline deadline = deadlines.get(segment);
    return deadline != null && clock.hasPassed(deadline);
  }

  /** Returns whether it deleted, or would delete, the segment of the verified {@code pointer}. */
  boolean expireSegment(Pointer pointer, RetentionClock clock, boolean isDryRun) {
    String segment = pointer.segment();
    SegmentPolicy policy = pointer.policy();
    if (!policy.expiresSegment() || pointer.getData() == null) {
      deadlines.remove(segment);
      return false;
    }
    ExpiryMark mark =
        ExpiryMark.readMark(metadata, segment)
            .filter(found -> found.version() >= pointer.getVersion())
            .orElse(null);
    if (mark == null) {
      if (!isDryRun) {
        byte[] content =
            ExpiryMark.encodeMark(segment, pointer.getVersion(), clock.getCurrentTime());
        environment
            .createRetrier()
            .run(() -> store.put(ExpiryMark.getKey(segment), content, WriteCondition.NONE));
      }
      deadlines.put(segment, clock.createDeadline(policy.expireAfter()));
      return false;
    }
    var deadline = new Deadline(mark.start().wallTime(), mark.storeTime(), policy.expireAfter());
    deadlines.put(segment, deadline);
    return clock.hasPassed(deadline, mark.start()) && (isDryRun || publishTombstone(pointer));
  }

  private boolean publishTombstone(Pointer pointer) {
    LoadOptions options =
        LoadOptions.DEFAULT.withBaseVersion(pointer.getVersion()).withSource(SOURCE);
    try (var publisher = new Publisher(store, environment)) {
      var _ =
          publisher
              .beginLoad(pointer.segment(), options)
              .publishExpiry(pointer.settings().revisedPolicy());
      return true;
    } catch (RoostException failure) {
      if (failure.getCode() != ErrorCode.CONFLICT) {
        throw failure;
      }
      return false;
    }
  }
}
