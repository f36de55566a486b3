package io.roost.reader.cluster;

import static java.util.stream.Collectors.groupingBy;

import io.roost.protocol.Member;
import io.roost.protocol.Placement;
import io.roost.query.cache.SegmentCache;
import io.roost.query.cache.WarmHint;
import io.roost.query.version.VersionResolver;
import io.roost.storage.SegmentVersion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/**
 * Moves the cached content of slots between readers before their ownership moves. Only hints
 * travel; the receiver reads and verifies the data from the store. Every step is best effort.
 */
final class Handover {
  /** Leaves a draining reader time to exit within the usual grace period of 30 s. */
  private static final Duration WARM_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration PULL_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_HINTS_IN_FLIGHT = 128;

  private final Membership membership;
  private final SegmentCache cache;
  private final VersionResolver resolver;
  private final Semaphore hintPermits = new Semaphore(MAX_HINTS_IN_FLIGHT, true);

  Handover(Membership membership, SegmentCache cache, VersionResolver resolver) {
    this.membership = membership;
    this.cache = cache;
    this.resolver = resolver;
  }

  /** Starts to warm this joining reader from each current owner's hints. */
  List<CompletableFuture<?>> pullHints() {
    List<CompletableFuture<?>> transfers = new ArrayList<>();
    for (Member member : membership.refreshView().getPlacement().getMembers()) {
      if (!member.address().equals(membership.getRegistration().address())) {
        transfers.add(
            membership
                .sendMessage(member.address(), PeerMessage.Type.PULL_HINTS, List.of(), PULL_TIMEOUT)
                .thenAcceptAsync(reply -> applyHints(reply.hints()), Thread::startVirtualThread));
      }
    }
    return transfers;
  }

  /** Starts to warm the next owners of this draining reader's slots. */
  List<CompletableFuture<?>> pushHints() {
    FleetView view = membership.refreshView();
    Placement next = view.getNextPlacement();
    List<CompletableFuture<?>> transfers = new ArrayList<>();
    if (next.getMemberCount() > 0) {
      cache.exportHints(view::ownsSlotNow).stream()
          .collect(groupingBy(hint -> next.getMember(next.getOwnerIndex(hint.slot())).address()))
          .forEach((address, hints) ->
              transfers.add(
                  membership.sendMessage(
                      address, PeerMessage.Type.HAND_OVER, hints, WARM_TIMEOUT)));
    }
    return transfers;
  }

  /** Describes what is cached in the slots that {@code joiner} will take from this reader. */
  List<WarmHint> exportHints(Member joiner) {
    FleetView view = membership.refreshView();
    Set<Member> members = new HashSet<>(view.getNextPlacement().getMembers());
    members.add(joiner);
    Placement joined = new Placement(members);
    int joinerIndex = joined.getMembers().indexOf(joiner);
    return cache.exportHints(
        slot -> view.ownsSlotNow(slot) && joined.getOwnerIndex(slot) == joinerIndex);
  }

  /** Applies {@code hints} in order, and blocks until they are loaded or the timeout expires. */
  void applyHints(List<WarmHint> hints) {
    membership.refreshView();
    long deadlineNanos = System.nanoTime() + WARM_TIMEOUT.toNanos();
    Semaphore completions = new Semaphore(0);
    int startedCount = 0;
    try {
      while (startedCount < hints.size()
          && isWarmingUseful()
          && acquireBefore(hintPermits, 1, deadlineNanos)) {
        var _ =
            applyHint(hints.get(startedCount++))
                .whenComplete((_, _) -> {
                  hintPermits.release();
                  completions.release();
                });
      }
      acquireBefore(completions, startedCount, deadlineNanos);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  CompletableFuture<?> applyHint(WarmHint hint) {
    SegmentVersion version = resolver.findLatestVersion(hint.segment());
    return version == null ? CompletableFuture.completedFuture(false) : cache.warm(version, hint);
  }

  void onPlacementChange() {
    cache.onPlacementChange();
  }

  private boolean isWarmingUseful() {
    return membership.getState().compareTo(MemberState.DRAINING) < 0 && resolver.isReady();
  }

  private static boolean acquireBefore(Semaphore semaphore, int permitCount, long deadlineNanos)
      throws InterruptedException {
    long remainingNanos = deadlineNanos - System.nanoTime();
    return remainingNanos > 0
        && semaphore.tryAcquire(permitCount, remainingNanos, TimeUnit.NANOSECONDS);
  }
}
