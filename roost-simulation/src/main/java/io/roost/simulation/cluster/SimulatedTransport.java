package io.roost.simulation.cluster;

import static io.roost.reader.fleet.planner.FleetTimeouts.MESSAGE_TIMEOUT;

import io.roost.protocol.Member;
import io.roost.protocol.placement.Assignment;
import io.roost.reader.fleet.FleetDriver;
import io.roost.reader.fleet.FleetTransport;
import io.roost.reader.fleet.PlanMessage;
import io.roost.reader.fleet.Registration;
import io.roost.reader.fleet.ReportMessage;
import io.roost.reader.fleet.Scheduler;
import io.roost.reader.fleet.StatusMessage;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** One reader's control messages on the {@link SimulatedNetwork}. */
record SimulatedTransport(
    SimulatedCluster cluster, Scheduler process, int machineIndex, SimulatedEndpoints endpoints)
    implements FleetTransport {
  @Override
  public CompletableFuture<PlanMessage> sendReport(
      Registration peer, ReportMessage report, Assignment known) {
    return sendRequest(
        peer,
        MESSAGE_TIMEOUT,
        driver ->
            cluster.settings.hasModelledCaches()
                ? driver.handleReport(report)
                : driver
                    .handleReport(ReportMessage.decode(report.encode()))
                    .thenApply(
                        plan -> PlanMessage.decode(plan.encode(report.topologyIds()), known)));
  }

  @Override
  public CompletableFuture<StatusMessage> sendProbe(Registration peer, StatusMessage ownStatus) {
    return sendRequest(
        peer,
        MESSAGE_TIMEOUT,
        driver ->
            driver.handleProbe(ownStatus).thenApply(reply -> StatusMessage.decode(reply.encode())));
  }

  @Override
  public CompletableFuture<?> sendPing(Member peer) {
    return sendRequest(
        Registration.of(peer), MESSAGE_TIMEOUT.dividedBy(2), CompletableFuture::completedFuture);
  }

  @Override
  public long getUnresponsiveNanos(Member peer) {
    return endpoints.getUnresponsiveNanos(peer);
  }

  @Override
  public void retainConnections(Assignment assignment) {
    endpoints.retainMembers(assignment.serving().topology());
  }

  private <T> CompletableFuture<T> sendRequest(
      Registration peer, Duration timeout, Function<FleetDriver, CompletableFuture<T>> handler) {
    return cluster.network.sendRequest(
        process, machineIndex, peer, timeout, reader -> handler.apply(reader.getDriver()));
  }
}
