package io.roost.reader.fleet;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Assignment;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds the planner, or makes this reader the planner, and sends it reports. Blocking. */
final class PlannerClient implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(PlannerClient.class);
  private static final Duration PLANNER_START_TIMEOUT = Duration.ofSeconds(10);

  /** {@link PeerMessenger#sendMessage}, so that tests can inject failures. */
  interface MessageSender {
    CompletableFuture<byte[]> sendMessage(Registration peer, byte[] message);
  }

  private final MemberRegistry registry;
  private final PlannerLease lease;
  private final MessageSender sender;
  private final LongSupplier nanoClock;
  private final Supplier<PlannerService> serviceFactory;
  private @Nullable Registration planner;
  private @Nullable Registration unreachable;
  private @Nullable Registration failedPlanner;
  private long firstFailureNanos;
  private volatile @Nullable PlannerService service;
  private volatile boolean isClosed;

  PlannerClient(
      MemberRegistry registry,
      PlannerLease lease,
      PeerMessenger messenger,
      Supplier<PlannerService> serviceFactory) {
    this(registry, lease, messenger::sendMessage, System::nanoTime, serviceFactory);
  }

  PlannerClient(
      MemberRegistry registry,
      PlannerLease lease,
      MessageSender sender,
      LongSupplier nanoClock,
      Supplier<PlannerService> serviceFactory) {
    this.registry = registry;
    this.lease = lease;
    this.sender = sender;
    this.nanoClock = nanoClock;
    this.serviceFactory = serviceFactory;
  }

  /** Returns this reader's planner, or null if it is not the planner. Any thread may call it. */
  @Nullable PlannerService getService() {
    return service;
  }

  /** Returns the reply, or null if no planner answers. Fails if the store does. */
  @Nullable PlanMessage sendReport(ReportMessage report, Assignment known) {
    PlannerService own = service;
    if (own != null && !own.isReplaced()) {
      return own.handleReport(report);
    }
    stopService();
    Registration target =
        planner != null
            ? planner
            : lease.findPlanner(!report.status().isDraining(), unreachable).orElse(null);
    planner = null;
    unreachable = null;
    if (target == null) {
      return null;
    }
    if (registry.isSelf(target)) {
      failedPlanner = null;
      return startService().handleReport(report);
    }
    try {
      byte[] reply = sender.sendMessage(target, report.encode()).join();
      planner = target;
      failedPlanner = null;
      return PlanMessage.decode(reply, known);
    } catch (CompletionException failure) {
      recordFailure(target, RoostException.from(failure).getCode());
      LOGGER.debug("The planner {} did not accept a report", target.address(), failure);
      if (RoostException.from(failure).getCode() == ErrorCode.INVALID_ARGUMENT) {
        registry.renewRegistration();
      }
      return null;
    }
  }

  /** Stops planning, saves the rates, and lets another reader take the lease at once. */
  void resign() {
    PlannerService stopped = service;
    close();
    if (stopped != null && !stopped.isReplaced()) {
      try {
        stopped.saveAssignment();
        lease.release();
      } catch (RoostException failure) {
        LOGGER.debug("Left {} to expire", PlannerLease.KEY, failure);
      }
    }
  }

  @Override
  public void close() {
    isClosed = true;
    stopService();
  }

  /** A reader that has just taken the lease refuses reports until it has read the saved rates. */
  private void recordFailure(Registration target, ErrorCode code) {
    if (!target.equals(failedPlanner)) {
      failedPlanner = target;
      firstFailureNanos = nanoClock.getAsLong();
    }
    if (code == ErrorCode.READER_UNAVAILABLE
        || nanoClock.getAsLong() - firstFailureNanos > PLANNER_START_TIMEOUT.toNanos()) {
      unreachable = target;
    }
  }

  private PlannerService startService() {
    PlannerService started = serviceFactory.get();
    LOGGER.info("This reader is now the planner");
    service = started;
    if (isClosed) {
      stopService();
    }
    return started;
  }

  private void stopService() {
    PlannerService stopped = service;
    service = null;
    if (stopped != null) {
      stopped.close();
    }
  }
}
