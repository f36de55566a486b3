package io.roost.simulation.cluster;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.roost.client.rpc.CallContext;
import io.roost.client.rpc.Endpoint;
import io.roost.client.rpc.HedgedCall;
import io.roost.client.rpc.ReplicaSelector.Scope;
import io.roost.client.rpc.Router;
import io.roost.protocol.Deadline;
import io.roost.protocol.HostPort;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.placement.SegmentPlacement;
import io.roost.storage.SegmentVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One zone's client, with the real {@link Router}, and the path of its checks through the readers.
 * It knows every segment's layout. A check fails at once if no reader accepts it. One that waits
 * for a load becomes a real {@link HedgedCall}, with its backoff, retry budget and deadline.
 */
final class SimulatedClient {
  private static final int MAX_SEED_COUNT = 24;
  private static final int MAX_ATTEMPT_COUNT = 32;

  private static final long TIMEOUT_NANOS = SECONDS.toNanos(5);
  final Router router;
  private final SimulatedCluster cluster;
  private final String zone;
  private final CallContext context;

  /** Only the real caches miss, so only their share of the replies pays for retries. */
  private double uncreditedReplyCount;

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
    context =
        new CallContext(
            (_, _) -> {},
            TIMEOUT_NANOS,
            cluster.clock::getNanos,
            (task, delayNanos) -> cluster.clock.schedule(Math.max(0, delayNanos), task),
            new SplittableRandom(randomSeed));
  }

  /** See {@link SimulatedCluster#runCheck}. */
  boolean runCheck(SegmentVersion[] operands, int id, IntPredicate isDecisive) {
    ClusterCounters counters = cluster.counters;
    counters.checkCount++;
    Router.Route route = createRoute(operands, id);
    Endpoint endpoint = findEndpoint(route);
    SimulatedReader reader = endpoint == null ? null : SimulatedEndpoints.connect(endpoint);
    if (endpoint == null || reader == null) {
      counters.recordFailure(1, cluster.clock.getNanos());
      return false;
    }
    var check = new SimulatedCheck(cluster, operands, id, isDecisive);
    check.countRouting(reader, zone, counters);
    CompletableFuture<?> answer = check.evaluate(reader, counters);
    if (answer == null) {
      uncreditedReplyCount += 1 / cluster.getMissWeight();
      context.recordReplies(RequestClass.CHECK, (int) uncreditedReplyCount);
      uncreditedReplyCount %= 1;
      return false;
    }
    var deadline = new Deadline(cluster.clock.getNanos() + TIMEOUT_NANOS);
    var call =
        new HedgedCall<Boolean, Boolean>(
            context, check, RequestContext.of(deadline, RequestClass.CHECK), null) {
          @Override
          protected @Nullable Endpoint selectEndpoint(Scope scope, List<Endpoint> excluded) {
            return router.findEndpoint(route, scope, excluded, cluster.clock.getNanos());
          }

          @Override
          protected Boolean convertReply(Boolean reply, Endpoint source, int epoch) {
            return reply;
          }
        };
    check.watchAttempt(endpoint, answer, deadline, call.adoptAttempt(endpoint, () -> {}));
    var _ =
        call.whenComplete((_, failure) -> {
          if (failure != null) {
            counters.recordFailure(cluster.getMissWeight(), deadline.nanos() - TIMEOUT_NANOS);
          }
        });
    return true;
  }

  /** Returns the number of ids that miss. */
  int runBatch(SegmentVersion version, int[] sortedIds) {
    Endpoint endpoint = findEndpoint(createRoute(new SegmentVersion[] {version}, sortedIds[0]));
    SimulatedReader reader = endpoint == null ? null : SimulatedEndpoints.connect(endpoint);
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

  private static Router.Route createRoute(SegmentVersion[] operands, int id) {
    return new Router.Route(
        placement -> {
          var placements = new SegmentPlacement[operands.length];
          Arrays.setAll(
              placements,
              i -> placement.locateSegment(operands[i].segment(), operands[i].chooseLayout()));
          return placements;
        },
        id);
  }

  /** Returns the first endpoint that accepts a check. */
  private @Nullable Endpoint findEndpoint(Router.Route route) {
    List<Endpoint> failed = new ArrayList<>();
    while (failed.size() < MAX_ATTEMPT_COUNT) {
      Endpoint endpoint = router.findEndpoint(route, Scope.ALL, failed, cluster.clock.getNanos());
      if (endpoint == null) {
        break;
      }
      SimulatedReader reader = SimulatedEndpoints.connect(endpoint);
      if (reader != null) {
        router.recordEpoch(endpoint, reader.getDriver().getAssignment().getAssignment().epoch());
        return endpoint;
      }
      failed.add(endpoint);
    }
    return null;
  }
}
