package io.roost.reader.cluster;

import static java.util.stream.Collectors.groupingBy;

import io.roost.cache.SegmentCache;
import io.roost.cache.WarmHint;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.Placement;
import io.roost.query.version.VersionResolver;
import io.roost.storage.SegmentVersion;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * Moves the cached content of slots between readers before their ownership moves. Only hints
 * travel; the receiver reads and verifies the data from the store. Every step is best effort.
 */
final class Handover {
  /** Leaves a draining reader time to exit within the usual grace period of 30 s. */
  private static final Duration WARM_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration PULL_TIMEOUT = Duration.ofSeconds(5);
  private static final long STANDBY_INTERVAL_MILLIS = 30_000;
  private static final int MAX_HINTS_IN_FLIGHT = 128;

  private final Membership membership;
  private final SegmentCache cache;
  private final VersionResolver resolver;
  private final StandbyHints standbyHints = new StandbyHints();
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
                .sendMessage(
                    membership.getEndpoint(member),
                    PeerMessage.Type.PULL_HINTS,
                    List.of(),
                    PULL_TIMEOUT)
                .thenAcceptAsync(reply -> applyHints(reply.hints()), Thread::startVirtualThread));
      }
    }
    return transfers;
  }

  /** Starts to warm the next owners of this draining reader's slots. */
  List<CompletableFuture<?>> pushHints() {
    List<CompletableFuture<?>> transfers = new ArrayList<>();
    exportHintsBySuccessor()
        .forEach((successor, hints) ->
            transfers.add(
                membership.sendMessage(
                    membership.getEndpoint(successor),
                    PeerMessage.Type.HAND_OVER,
                    hints,
                    WARM_TIMEOUT)));
    return transfers;
  }

  /** Keeps this reader's successors prepared for its failure, until the thread is interrupted. */
  void runStandbyUpdates() throws InterruptedException {
    while (true) {
      Thread.sleep(
          ThreadLocalRandom.current()
              .nextLong(STANDBY_INTERVAL_MILLIS / 2, STANDBY_INTERVAL_MILLIS));
      sendStandbyHints();
    }
  }

  List<CompletableFuture<?>> sendStandbyHints() {
    List<CompletableFuture<?>> transfers = new ArrayList<>();
    int peerCount = membership.getView().getPlacement().getMemberCount() - 1;
    if (membership.getState() == MemberState.ACTIVE && peerCount > 0) {
      exportHintsBySuccessor()
          .forEach((successor, hints) -> {
            byte[] payload =
                membership
                    .createMessage(PeerMessage.Type.STANDBY, hints)
                    .encode(StandbyHints.MAX_TOTAL_BYTES / peerCount);
            transfers.add(
                membership.sendPayload(membership.getEndpoint(successor), payload, PULL_TIMEOUT));
          });
    }
    return transfers;
  }

  /** Handles {@code message}, which was decoded from {@code payload}. Returns the reply's hints. */
  CompletableFuture<List<WarmHint>> handleMessage(PeerMessage message, byte[] payload) {
    Member sender = message.getSenderMember();
    switch (message.type()) {
      case STATUS -> {}
      case STANDBY -> standbyHints.putMessage(sender, payload);
      case READ_AHEAD -> message.hints().stream().findFirst().ifPresent(this::applyReadAhead);
      case PULL_HINTS -> {
        return CompletableFuture.supplyAsync(() -> exportHints(sender), Thread::startVirtualThread);
      }
      case HAND_OVER -> {
        standbyHints.removeMessage(sender);
        return CompletableFuture.runAsync(
                () -> applyHints(message.hints()), Thread::startVirtualThread)
            .thenApply(_ -> List.of());
      }
    }
    return CompletableFuture.completedFuture(List.of());
  }

  void applyReadAhead(WarmHint hint) {
    var _ = applyHint(hint);
  }

  void onPlacementChange() {
    cache.onPlacementChange();
    for (byte[] payload :
        standbyHints.takeMessagesOfDeparted(membership.getView().getPlacement().getMembers())) {
      Thread.startVirtualThread(() -> applyHints(PeerMessage.decode(payload).hints()));
    }
  }

  /** Describes what is cached in this reader's slots, by the reader that would inherit them. */
  private Map<Member, List<WarmHint>> exportHintsBySuccessor() {
    FleetView view = membership.refreshView();
    HostPort selfAddress = membership.getRegistration().address();
    Placement successors =
        new Placement(
            view.getNextPlacement().getMembers().stream()
                .filter(member -> !member.address().equals(selfAddress))
                .toList());
    return successors.getMemberCount() == 0
        ? Map.of()
        : cache.exportHints(view::ownsSlotNow).stream()
            .collect(
                groupingBy(hint -> successors.getMember(successors.getOwnerIndex(hint.slot()))));
  }

  /** Describes what is cached in the slots that {@code joiner} will take from this reader. */
  private List<WarmHint> exportHints(Member joiner) {
    FleetView view = membership.refreshView();
    Set<Member> members = new HashSet<>(view.getNextPlacement().getMembers());
    members.add(joiner);
    Placement joined = new Placement(members);
    int joinerIndex = joined.getMembers().indexOf(joiner);
    return cache.exportHints(
        slot -> view.ownsSlotNow(slot) && joined.getOwnerIndex(slot) == joinerIndex);
  }

  /** Applies {@code hints} in order, and blocks until they are loaded or the timeout expires. */
  private void applyHints(List<WarmHint> hints) {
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

  private CompletableFuture<?> applyHint(WarmHint hint) {
    SegmentVersion version = resolver.findLatestVersion(hint.segment());
    return version == null ? CompletableFuture.completedFuture(false) : cache.warm(version, hint);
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
