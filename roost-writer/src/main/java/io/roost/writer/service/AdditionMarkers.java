package io.roost.writer.service;

import static java.util.Objects.requireNonNull;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.TimeSource;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.publish.StartQuery;
import io.roost.writer.service.RequestMarkers.Deletion;
import io.roost.writer.service.RequestMarkers.Marker;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a possible copy of an addition without {@code load_id} or base. Thread-safe.
 *
 * <p>A copy is published again, unless it would add a removed id back. It may be a new request, and
 * sharing the original's version would expose it to a removal that was sent between them.
 */
final class AdditionMarkers {
  private record GroupKey(String markerKey, long startVersion) {}

  /**
   * This writer's identical additions with one start version. They share their markers, so that a
   * stream of them has a few markers to list. Guarded by the enclosing instance.
   */
  private final class Group {
    final GroupKey key;
    final String loadId;
    final RequestMarkers.Claim claim;

    /** The additions that are running, or whose response may still be received. */
    final Set<Addition> members = new HashSet<>();

    boolean hasFinalResponse;
    boolean hasUnansweredRequest;
    boolean hasUnreachableCaller;

    Group(GroupKey key) {
      this.key = key;
      this.loadId = MarkerIds.createId(LoadOptions.DEFAULT.withStartVersion(key.startVersion()));
      this.claim = markers.new Claim(key.markerKey());
    }
  }

  private final RequestMarkers markers;
  private final RemovalScanner removals;
  private final Publisher publisher;

  /** Holds no group without members. Guarded by {@code this}. */
  private final Map<GroupKey, Group> groups = new HashMap<>();

  AdditionMarkers(RequestMarkers markers, RemovalScanner removals, Publisher publisher) {
    this.removals = removals;
    this.markers = markers;
    this.publisher = publisher;
  }

  /** One request. Not thread-safe. */
  final class Addition {
    private final String segment;
    private final Caller caller;

    /** The markers of other groups, by start version. */
    private final List<Marker> otherMarkers = new ArrayList<>();

    private volatile boolean isRunning = true;
    private @Nullable Group group;
    private @Nullable IdSet addedIds;
    private boolean mayBeCopy;
    private boolean isRefused;

    /** No version between the first request and this one removed any of {@code addedIds}. */
    private long checkedVersion;

    Addition(String segment, Caller caller) {
      this.segment = segment;
      this.caller = caller;
    }

    /** Runs {@code load}, which calls {@link #claimRequest} when it has read its input. */
    <T> T runLoad(Supplier<T> load) {
      boolean isFinal = false;
      try {
        T result = load.get();
        isFinal = true;
        return result;
      } catch (RoostException failure) {
        isFinal = isRefused || UnansweredRequests.isFinal(failure);
        throw failure;
      } finally {
        isRunning = false;
        releaseMarkers(isFinal);
      }
    }

    void claimRequest(byte[] digest, IdSet ids) {
      addedIds = ids;
      String key = RequestMarkers.getKey(digest);
      checkedVersion = publisher.getObservedVersion(segment, System.nanoTime());
      Group joined = joinGroup(new GroupKey(key, checkedVersion), this);
      group = joined;
      Queue<Marker> found = new ConcurrentLinkedQueue<>();
      StorageEnvironment.SYSTEM.runInParallel(
          () -> found.addAll(markers.listSecondaries(key)),
          () -> {
            Marker primary = joined.claim.claimPrimary(joined.loadId);
            if (!primary.loadId().equals(joined.loadId)) {
              joined.claim.writeSecondary(joined.loadId);
              found.add(primary);
            }
          });
      found.stream()
          .filter(marker -> !marker.loadId().equals(joined.loadId))
          .sorted(Comparator.comparingLong(Marker::getStartVersion))
          .forEach(otherMarkers::add);
      if (!otherMarkers.isEmpty()) {
        checkOtherMarkers(ids);
      }
      mayBeCopy = hasUnansweredOriginal(this, joined);
    }

    /** Adds a check of the versions that commit while a possible copy or original is queued. */
    LoadOptions addCheck(LoadOptions options) {
      return options.withOrigin(
          requireNonNull(options.origin()).withAdditionCheck((base, _) -> checkAttempt(base)));
    }

    private void checkAttempt(Pointer base) {
      IdSet ids = requireNonNull(addedIds);
      if (mayBeCopy && removals.mayHaveRemoved(base, checkedVersion, ids)) {
        throw refuseCopy();
      }
      checkedVersion = base.getVersion();
      // A caller that has left may have had a copy acknowledged, and then removed the ids.
      if (!caller.isConnected() && mayHaveRemovedSinceArrival(base, ids)) {
        caller.checkConnection();
      }
    }

    /** The observed version needs no request, but may be older than the start version. */
    private boolean mayHaveRemovedSinceArrival(Pointer base, IdSet ids) {
      long observedVersion = publisher.getObservedVersion(segment, caller.getArrivalNanos());
      if (observedVersion > 0 && !removals.mayHaveRemoved(base, observedVersion, ids)) {
        return false;
      }
      var query = new StartQuery(caller.getArrivalNanos(), 0, base.getVersion(), false, null);
      return removals.mayHaveRemoved(
          base, publisher.readStartVersion(segment, query).version(), ids);
    }

    /** Later loads are queued behind this one, so it waits only before a refusal. */
    private void checkOtherMarkers(IdSet ids) {
      Pointer pointer = publisher.readPointer(segment);
      int pollCount = 0;
      while (!otherMarkers.isEmpty()
          && removals.mayHaveRemoved(pointer, otherMarkers.getFirst().getStartVersion(), ids)) {
        while (markers.isActive(otherMarkers.getFirst())) {
          if (++pollCount > RequestMarkers.MAX_POLL_COUNT) {
            throw refuseCopy();
          }
          TimeSource.SYSTEM.sleep(RequestMarkers.POLL_INTERVAL);
        }
        otherMarkers.removeFirst();
      }
      if (!otherMarkers.isEmpty()) {
        checkedVersion = pointer.getVersion();
      }
    }

    private RoostException refuseCopy() {
      isRefused = true;
      return new RoostException(
          ErrorCode.OUTCOME_UNKNOWN,
          "The response to an identical addition to %s was not received, and its ids may have been removed since. This request changed nothing, because it may be a copy of that one. If it is a new load, send it with a new load_id"
              .formatted(segment));
    }

    private void releaseMarkers(boolean isFinal) {
      Group joined = group;
      if (joined != null && isFinal) {
        otherMarkers.forEach(markers::deleteAfterCopyTimeout);
        var _ =
            caller
                .watchDelivery()
                .thenAccept(isDelivered -> leaveGroup(joined, this, true, isDelivered));
      } else if (joined != null) {
        leaveGroup(joined, this, false, false);
      }
    }
  }

  private synchronized Group joinGroup(GroupKey key, Addition addition) {
    Group group = groups.computeIfAbsent(key, Group::new);
    group.members.add(addition);
    return group;
  }

  private synchronized void leaveGroup(
      Group group, Addition addition, boolean isFinal, boolean isAnswered) {
    group.hasFinalResponse |= isFinal;
    group.hasUnansweredRequest |= !isAnswered;
    group.hasUnreachableCaller |= addition.caller.isUnreachable();
    group.members.remove(addition);
    if (group.members.isEmpty()) {
      groups.remove(group.key);
      group.claim.release(
          group.hasFinalResponse
              ? Deletion.afterResponse(!group.hasUnansweredRequest, group.hasUnreachableCaller)
              : Deletion.AT_EXPIRY);
    }
  }

  private synchronized boolean hasUnansweredOriginal(Addition addition, Group ownGroup) {
    for (Marker marker : addition.otherMarkers) {
      Group group = groups.get(new GroupKey(ownGroup.key.markerKey(), marker.getStartVersion()));
      if (group == null
          || !group.loadId.equals(marker.loadId())
          || mayCopyMember(addition, group)) {
        return true;
      }
    }
    return mayCopyMember(addition, ownGroup);
  }

  /** A proxy closes its first connection before it sends a copy. */
  private static boolean mayCopyMember(Addition addition, Group group) {
    return group.hasUnansweredRequest
        || !group.members.stream()
            .allMatch(member ->
                member.equals(addition) || (member.isRunning && member.caller.isConnected()));
  }
}
