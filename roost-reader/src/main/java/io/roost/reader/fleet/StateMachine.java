package io.roost.reader.fleet;

import static io.roost.reader.fleet.planner.FleetTimeouts.TICK;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.Member;
import io.roost.protocol.RoostException;
import io.roost.storage.store.StoreException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Advances by ticks and by the results of its tasks. It has no thread, clock or I/O beyond its
 * {@link Environment}, so a simulation can replay it. Confined to the scheduler's thread, on which
 * every step of a task that touches the state must run.
 */
abstract class StateMachine {
  private static final Logger LOGGER = LoggerFactory.getLogger(StateMachine.class);

  final Environment environment;
  final Scheduler scheduler;
  final Member self;
  final Registration registration;
  final CompletableFuture<Void> stopped = new CompletableFuture<>();

  /** The ticks since the first. */
  long tickCount = -1;

  private final Set<String> runningTasks = new HashSet<>();
  private final Set<String> failingTasks = new HashSet<>();

  StateMachine(Environment environment) {
    this.environment = environment;
    scheduler = environment.scheduler();
    self = environment.settings().self();
    registration = Registration.of(self);
  }

  abstract void runTick();

  /** Calls {@link #runTick} now and after each tick, until {@link #stopped} completes. */
  final void runTicks() {
    if (!stopped.isDone()) {
      scheduler.schedule(TICK.toNanos(), this::runTicks);
      tickCount++;
      runTick();
    }
  }

  /** Starts {@code task} unless one with the same {@code name} is running. */
  final void startTask(String name, Supplier<CompletableFuture<?>> task) {
    if (!stopped.isDone() && runningTasks.add(name)) {
      var _ =
          completedFuture(name)
              .thenCompose(_ -> task.get())
              .whenCompleteAsync((_, failure) -> finishTask(name, failure), scheduler);
    }
  }

  /** Logs the first of consecutive failures, unless a lost race or a peer explains it. */
  private void finishTask(String name, @Nullable Throwable failure) {
    runningTasks.remove(name);
    if (failure == null) {
      failingTasks.remove(name);
      return;
    }
    RoostException cause = RoostException.from(failure);
    boolean isExpected =
        cause instanceof StoreException refusal
            ? refusal.getKind() == StoreException.Kind.PRECONDITION_FAILED
            : cause.getCode() != ErrorCode.INTERNAL;
    if (!isExpected && failingTasks.add(name)) {
      LOGGER.warn("Failed to {}, and will retry: {}", name, cause.getMessage());
    }
  }
}
