package io.roost.simulation.cluster;

import static io.roost.reader.fleet.planner.FleetTimeouts.MESSAGE_TIMEOUT;
import static java.util.stream.Collectors.toSet;

import io.roost.client.rpc.CallListener;
import io.roost.client.rpc.Endpoint;
import io.roost.client.rpc.EndpointPool;
import io.roost.client.rpc.FailureDetector;
import io.roost.client.rpc.FleetLatency;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Topology;
import io.roost.protocol.wire.Request;
import io.roost.reader.fleet.Registration;
import io.roost.reader.fleet.Scheduler;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The endpoints of one client or reader. A check takes no time here: an endpoint that would not
 * answer becomes unresponsive at once, and stays so until a ping succeeds.
 */
final class SimulatedEndpoints implements EndpointPool {
  private static final long PING_INTERVAL_NANOS = 250_000_000;

  private final SimulatedCluster cluster;
  private final Scheduler process;
  private final int machineIndex;
  private final FleetLatency fleetLatency = new FleetLatency();
  private final Map<Registration, SimulatedEndpoint> endpoints = new HashMap<>();

  SimulatedEndpoints(SimulatedCluster cluster, Scheduler process, int machineIndex) {
    this.cluster = cluster;
    this.process = process;
    this.machineIndex = machineIndex;
  }

  @Override
  public Endpoint getEndpoint(HostPort address) {
    return getEndpoint(new Member("", address));
  }

  @Override
  public Endpoint getEndpoint(Member member) {
    return endpoints.computeIfAbsent(Registration.of(member), SimulatedEndpoint::new);
  }

  @Override
  public void retainEndpoints(Set<? extends Endpoint> retained) {
    endpoints.values().retainAll(retained);
  }

  void retainMembers(Topology topology) {
    if (!endpoints.isEmpty()) {
      retainEndpoints(topology.getMembers().stream().map(this::getEndpoint).collect(toSet()));
    }
  }

  long getUnresponsiveNanos(Member member) {
    SimulatedEndpoint endpoint = endpoints.get(Registration.of(member));
    return endpoint == null || endpoint.detector.isResponsive()
        ? 0
        : cluster.clock.getNanos() - endpoint.unresponsiveSinceNanos;
  }

  /** Returns the reader that answers a check at {@code endpoint}, or null if none does. */
  static @Nullable SimulatedReader connect(Endpoint endpoint) {
    return ((SimulatedEndpoint) endpoint).connect();
  }

  /** Returns whether the process at {@code endpoint} answers, even if it refuses new checks. */
  static boolean sendPing(Endpoint endpoint) {
    return ((SimulatedEndpoint) endpoint).findResponder() != null;
  }

  private final class SimulatedEndpoint implements Endpoint {
    private final Registration target;
    private final FailureDetector detector;
    private long unresponsiveSinceNanos;

    SimulatedEndpoint(Registration target) {
      this.target = target;
      detector = new FailureDetector(fleetLatency, cluster.clock.getNanos());
    }

    @Nullable SimulatedReader findResponder() {
      SimulatedReader reader = cluster.network.findResponder(machineIndex, target);
      if (detector.setResponsive(reader != null) && reader == null) {
        unresponsiveSinceNanos = cluster.clock.getNanos();
        process.schedule(PING_INTERVAL_NANOS, this::repeatPing);
      }
      return reader;
    }

    @Nullable SimulatedReader connect() {
      SimulatedReader reader = findResponder();
      if (reader != null && !reader.answersQueries()) {
        detector.recordStoreFailure(cluster.clock.getNanos());
        return null;
      }
      return reader;
    }

    private void repeatPing() {
      if (cluster.network.findResponder(machineIndex, target) != null) {
        detector.setResponsive(true);
      } else if (equals(endpoints.get(target)) && !detector.isResponsive()) {
        process.schedule(PING_INTERVAL_NANOS, this::repeatPing);
      }
    }

    @Override
    public HostPort getAddress() {
      return target.address();
    }

    @Override
    public FailureDetector getFailureDetector() {
      return detector;
    }

    @Override
    public int getPendingCount() {
      return 0;
    }

    /** A request is a check's retry, or the router's for the assignment. */
    @Override
    @SuppressWarnings("unchecked")
    public <R> Cancellable startCall(
        Request<R> request, RequestContext context, CallListener<R> listener) {
      if (request instanceof SimulatedCheck check) {
        check.startRetry(this, context.deadline(), (CallListener<Boolean>) listener);
        return () -> {};
      }
      var _ =
          cluster
              .network
              .sendRequest(
                  process,
                  machineIndex,
                  target,
                  MESSAGE_TIMEOUT,
                  reader ->
                      CompletableFuture.completedFuture(
                          reader.getDriver().getAssignment().getAssignment()))
              .whenComplete((assignment, failure) -> {
                if (failure == null) {
                  listener.onReply((R) assignment, assignment.epoch());
                } else {
                  listener.onFailure(RoostException.from(failure));
                }
              });
      return () -> {};
    }
  }
}
