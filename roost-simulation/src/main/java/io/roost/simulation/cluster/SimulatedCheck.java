package io.roost.simulation.cluster;

import static io.roost.reader.fleet.planner.FleetTimeouts.TICK;
import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.roost.bitmap.PageDirectory;
import io.roost.cache.SegmentCache;
import io.roost.client.rpc.CallListener;
import io.roost.client.rpc.Endpoint;
import io.roost.protocol.Deadline;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Member;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.SegmentPlacement;
import io.roost.protocol.wire.FrameType;
import io.roost.protocol.wire.Request;
import io.roost.storage.SegmentVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** The path of one check's attempts through the readers. It is never encoded. */
final class SimulatedCheck implements Request<Boolean> {
  private final SimulatedCluster cluster;
  private final SegmentVersion[] operands;
  private final int id;
  private final IntPredicate isDecisive;

  /** The readers that load a page for the latest attempt. */
  private List<SimulatedReader> loaders = List.of();

  SimulatedCheck(
      SimulatedCluster cluster, SegmentVersion[] operands, int id, IntPredicate isDecisive) {
    this.cluster = cluster;
    this.operands = operands;
    this.id = id;
    this.isDecisive = isDecisive;
  }

  void countRouting(SimulatedReader reader, String clientZone, ClusterCounters counters) {
    counters.requestCounts[reader.machineIndex]++;
    int selfIndex = reader.getDriver().getAssignment().getServingIndex();
    boolean hasAllOperands = true;
    for (SegmentVersion operand : operands) {
      hasAllOperands &= reader.locateVersion(operand).isReplica(id, selfIndex);
    }
    counters.forwardedCount += hasAllOperands ? 0 : 1;
    counters.inZoneCount +=
        hasAllOperands && reader.getDriver().getSelf().zone().equals(clientZone) ? 1 : 0;
    counters.singleCopyCount += countSingleCopies(reader.locateVersion(operands[0]), operands[0]);
  }

  /** Returns the loads that the answer waits for, or null if the caches decide it. */
  @Nullable CompletableFuture<?> evaluate(SimulatedReader reader, ClusterCounters counters) {
    int selfIndex = reader.getDriver().getAssignment().getServingIndex();
    var missedOperands = new BitSet();
    for (int i = 0; i < operands.length; i++) {
      boolean isReplica = reader.locateVersion(operands[i]).isReplica(id, selfIndex);
      if (!reader.probeCache(operands[i], id, isReplica)) {
        missedOperands.set(i);
      } else if (isDecisive.test(i)) {
        return null;
      }
    }
    boolean isForwarded = false;
    boolean isDecided = false;
    loaders = new ArrayList<>();
    List<CompletableFuture<?>> loads = new ArrayList<>();
    for (int i = missedOperands.nextSetBit(0); i >= 0; i = missedOperands.nextSetBit(i + 1)) {
      SimulatedReader replica = reader.findReplica(reader.locateVersion(operands[i]), id);
      isForwarded |= !replica.equals(reader);
      counters.requestCounts[replica.machineIndex] += replica.equals(reader) ? 0 : 1;
      if (replica.probeCache(operands[i], id, /* isReplica= */ true)) {
        isDecided |= isDecisive.test(i);
      } else {
        loaders.add(replica);
        loads.add(loadPage(replica, operands[i], counters));
      }
    }
    if (isForwarded && operands.length > 1) {
      reader.recordForwardedCheck(Arrays.stream(operands).map(SegmentVersion::segment).toList());
    }
    return loads.isEmpty() || isDecided
        ? null
        : CompletableFuture.allOf(loads.toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<?> loadPage(
      SimulatedReader replica, SegmentVersion version, ClusterCounters counters) {
    SegmentCache cache = requireNonNull(replica.cache);
    counters.missCount += cluster.getMissWeight();
    counters.twoReadMissCount += cache.needsTwoReads(version, id) ? cluster.getMissWeight() : 0;
    int servingIndex = replica.getDriver().getAssignment().getServingIndex();
    counters.replicaMissCounts[replica.machineIndex] +=
        replica.locateVersion(version).isReplica(id, servingIndex) ? 1 : 0;
    replica.pendingCheckCount++;
    return cache.load(version, id).whenComplete((_, _) -> replica.pendingCheckCount--);
  }

  /** Starts an attempt after the first, whose requests and misses are not counted. */
  void startRetry(Endpoint endpoint, Deadline deadline, CallListener<Boolean> listener) {
    SimulatedReader reader = SimulatedEndpoints.connect(endpoint);
    CompletableFuture<?> answer =
        reader == null
            ? CompletableFuture.failedFuture(createError(ErrorCode.READER_UNAVAILABLE))
            : evaluate(reader, cluster.retryCounters);
    watchAttempt(endpoint, answer == null ? CompletableFuture.allOf() : answer, deadline, listener);
  }

  void watchAttempt(
      Endpoint endpoint,
      CompletableFuture<?> answer,
      Deadline deadline,
      CallListener<Boolean> listener) {
    var _ =
        answer.whenCompleteAsync(
            (_, failure) -> {
              if (deadline.isExpired(cluster.clock.getNanos())) {
                listener.onFailure(createError(ErrorCode.READER_UNAVAILABLE));
              } else if (failure != null) {
                listener.onFailure(RoostException.from(failure));
              } else {
                listener.onReply(true, 0);
              }
            },
            task -> cluster.clock.schedule(0, task));
    watchReaders(endpoint, loaders, answer, deadline);
  }

  /** Ends an attempt whose deadline passes, or whose reader or loader stops answering. */
  private void watchReaders(
      Endpoint endpoint,
      List<SimulatedReader> watched,
      CompletableFuture<?> answer,
      Deadline deadline) {
    if (answer.isDone()) {
      return;
    }
    if (deadline.isExpired(cluster.clock.getNanos()) || !SimulatedEndpoints.sendPing(endpoint)) {
      answer.completeExceptionally(createError(ErrorCode.READER_UNAVAILABLE));
    } else if (!watched.stream().allMatch(loader -> loader.process.isRunning())) {
      answer.completeExceptionally(createError(ErrorCode.OVERLOADED));
    } else {
      cluster.clock.schedule(
          TICK.toNanos(), () -> watchReaders(endpoint, watched, answer, deadline));
    }
  }

  private static RoostException createError(ErrorCode code) {
    return new RoostException(code, "the attempt got no answer");
  }

  /** An empty key, or a standby with a modelled cache, counts as a second copy. */
  private double countSingleCopies(SegmentPlacement placement, SegmentVersion version) {
    if (placement.getChoiceCount() <= 1 || placement.getReplicaCount() > 1) {
      return placement.getChoiceCount() <= 1 ? 1 : 0;
    }
    Member member = placement.getTopology().getMember(placement.getChoice(id, 1));
    SimulatedReader standby = cluster.findReader(member.address().port() - 1);
    PageDirectory directory = cluster.catalog.getObject(version).directory;
    int page = directory.findPage(id >>> 16);
    return page < 0
            || standby == null
            || standby.cache == null
            || standby.cache.hasPage(version, directory.getFirstKey(page))
        ? 0
        : cluster.getMissWeight();
  }

  @Override
  public FrameType getType() {
    return FrameType.CONTAINS;
  }

  @Override
  public void writePayload(ByteBuf output) {
    throw new UnsupportedOperationException();
  }

  @Override
  public Boolean readReply(ByteBuf payload) {
    throw new UnsupportedOperationException();
  }
}
