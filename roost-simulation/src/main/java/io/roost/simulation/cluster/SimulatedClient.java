package io.roost.simulation.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.roost.bitmap.PageDirectory;
import io.roost.cache.SegmentCache;
import io.roost.client.rpc.Endpoint;
import io.roost.client.rpc.ReplicaSelector.Scope;
import io.roost.client.rpc.Router;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.placement.SegmentPlacement;
import io.roost.storage.SegmentVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One zone's client, with the real {@link Router}, and the path of its checks through the readers.
 * It knows every segment's layout, and fails a check once no reader is left to try, or its read has
 * been refused until its deadline.
 */
final class SimulatedClient {
  private static final int MAX_SEED_COUNT = 24;
  private static final int MAX_ATTEMPT_COUNT = 32;

  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);
  private static final long RETRY_DELAY_NANOS = TIMEOUT_NANOS / 10;

  final Router router;
  private final SimulatedCluster cluster;
  private final String zone;

  SimulatedClient(SimulatedCluster cluster, int zoneIndex, long randomSeed) {
    this.cluster = cluster;
    int readerCount = cluster.settings.readerCount();
    zone = cluster.settings.getZone(zoneIndex);
    List<HostPort> seeds =
        IntStream.range(0, Math.min(readerCount, MAX_SEED_COUNT))
            .mapToObj(SimulatedNetwork::getAddress)
            .toList();
    var endpoints =
        new SimulatedEndpoints(
            cluster, new SimulatedProcess(cluster.clock, 0), readerCount + zoneIndex);
    router =
        new Router(
            endpoints, new Router.Settings(seeds, true, zone), cluster.clock::getNanos, randomSeed);
  }

  /** See {@link SimulatedCluster#runCheck}. */
  boolean runCheck(SegmentVersion[] operands, int id, IntPredicate isDecisive) {
    ClusterCounters counters = cluster.counters;
    counters.checkCount++;
    SimulatedReader reader = findReader(operands, id);
    if (reader == null) {
      counters.failedCount++;
      return false;
    }
    counters.requestCounts[reader.machineIndex]++;
    int selfIndex = reader.getDriver().getAssignment().getServingIndex();
    var placements = new SegmentPlacement[operands.length];
    boolean hasAllOperands = true;
    for (int i = 0; i < operands.length; i++) {
      placements[i] = reader.locateVersion(operands[i]);
      hasAllOperands &= placements[i].isReplica(id, selfIndex);
    }
    counters.forwardedCount += hasAllOperands ? 0 : 1;
    counters.inZoneCount +=
        hasAllOperands && reader.getDriver().getSelf().zone().equals(zone) ? 1 : 0;
    counters.singleCopyCount += countSingleCopies(placements[0], operands[0], id);
    var missedOperands = new BitSet();
    for (int i = 0; i < operands.length; i++) {
      if (!reader.probeCache(operands[i], id, placements[i].isReplica(id, selfIndex))) {
        missedOperands.set(i);
      } else if (isDecisive.test(i)) {
        return false;
      }
    }
    boolean isForwarded = false;
    boolean isDecided = false;
    List<CompletableFuture<?>> loads = new ArrayList<>();
    for (int i = missedOperands.nextSetBit(0); i >= 0; i = missedOperands.nextSetBit(i + 1)) {
      SimulatedReader replica = reader.findReplica(placements[i], id);
      isForwarded |= !replica.equals(reader);
      counters.requestCounts[replica.machineIndex] += replica.equals(reader) ? 0 : 1;
      if (replica.probeCache(operands[i], id, /* isReplica= */ true)) {
        isDecided |= isDecisive.test(i);
      } else {
        SegmentCache cache = requireNonNull(replica.cache);
        counters.missCount += cluster.getMissWeight();
        counters.twoReadMissCount +=
            cache.needsTwoReads(operands[i], id) ? cluster.getMissWeight() : 0;
        int servingIndex = replica.getDriver().getAssignment().getServingIndex();
        counters.replicaMissCounts[replica.machineIndex] +=
            replica.locateVersion(operands[i]).isReplica(id, servingIndex) ? 1 : 0;
        loads.add(loadPage(replica, operands[i], id, cluster.clock.getNanos() + TIMEOUT_NANOS));
      }
    }
    if (isForwarded && operands.length > 1) {
      reader.recordForwardedCheck(Arrays.stream(operands).map(SegmentVersion::segment).toList());
    }
    if (loads.isEmpty() || isDecided) {
      return false;
    }
    var _ =
        CompletableFuture.allOf(loads.toArray(CompletableFuture<?>[]::new))
            .whenComplete((_, failure) ->
                counters.failedCount += failure == null ? 0 : cluster.getMissWeight());
    return true;
  }

  /** A refused check is routed again after a backoff, until its deadline. */
  private CompletableFuture<?> loadPage(
      SimulatedReader replica, SegmentVersion version, int id, long deadlineNanos) {
    replica.pendingCheckCount++;
    return requireNonNull(replica.cache)
        .load(version, id)
        .whenComplete((_, _) -> replica.pendingCheckCount--)
        .thenAccept(_ -> {})
        .exceptionallyComposeAsync(
            failure -> {
              SimulatedReader reader = findReader(new SegmentVersion[] {version}, id);
              if (reader == null || cluster.clock.getNanos() >= deadlineNanos) {
                return CompletableFuture.failedFuture(failure);
              }
              SimulatedReader next = reader.findReplica(reader.locateVersion(version), id);
              return next.cache == null
                  ? CompletableFuture.allOf()
                  : loadPage(next, version, id, deadlineNanos).thenAccept(_ -> {});
            },
            task -> cluster.clock.schedule(RETRY_DELAY_NANOS, task));
  }

  /** Returns the number of ids that miss. */
  int runBatch(SegmentVersion version, int[] sortedIds) {
    SimulatedReader reader = findReader(new SegmentVersion[] {version}, sortedIds[0]);
    if (reader == null) {
      return 0;
    }
    SegmentPlacement placement = reader.locateVersion(version);
    Map<SimulatedReader, IntStream.Builder> missesByReplica = new LinkedHashMap<>();
    int missCount = 0;
    for (int id : sortedIds) {
      SimulatedReader replica = reader.findReplica(placement, id);
      if (!replica.probeCache(version, id, /* isReplica= */ true)) {
        missesByReplica.computeIfAbsent(replica, _ -> IntStream.builder()).accept(id);
        missCount++;
      }
    }
    missesByReplica.forEach((replica, ids) -> {
      var _ = requireNonNull(replica.cache).loadAll(version, ids.build().toArray());
    });
    return missCount;
  }

  private @Nullable SimulatedReader findReader(SegmentVersion[] operands, int id) {
    var route =
        new Router.Route(
            placement -> {
              var placements = new SegmentPlacement[operands.length];
              Arrays.setAll(
                  placements,
                  i -> placement.locateSegment(operands[i].segment(), operands[i].chooseLayout()));
              return placements;
            },
            id);
    List<Endpoint> failed = new ArrayList<>();
    while (failed.size() < MAX_ATTEMPT_COUNT) {
      Endpoint endpoint = router.findEndpoint(route, Scope.ALL, failed, cluster.clock.getNanos());
      if (endpoint == null) {
        break;
      }
      SimulatedReader reader = SimulatedEndpoints.connect(endpoint);
      if (reader != null) {
        router.recordEpoch(endpoint, reader.getDriver().getAssignment().getAssignment().epoch());
        return reader;
      }
      failed.add(endpoint);
    }
    return null;
  }

  /** An empty key, or a standby with a modelled cache, counts as a second copy. */
  private double countSingleCopies(SegmentPlacement placement, SegmentVersion version, int id) {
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
}
