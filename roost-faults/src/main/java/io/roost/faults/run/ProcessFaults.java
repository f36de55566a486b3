package io.roost.faults.run;

import io.roost.devstore.cluster.ManagedProcess;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Trace;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Kills, restarts or pauses one of {@code services}, or changes its wall clock. */
record ProcessFaults(
    Testbed testbed, String role, List<ManagedProcess> services, SplittableRandom random) {
  private static final List<Long> CLOCK_OFFSETS_SECONDS =
      List.of(-2_592_000L, -3600L, -5L, 5L, 3600L, 2_592_000L);

  List<FaultAction> listFaults(Event.Effect restartEffect) {
    boolean isReader = restartEffect == Event.Effect.RESTART;
    Event.Effect pauseEffect = isReader ? Event.Effect.PAUSE : Event.Effect.NONE;
    return List.of(
        duration ->
            restartService(chooseIndex(), "kill", restartEffect, testbed::killService, duration),
        _ ->
            restartService(
                chooseIndex(), "drain", restartEffect, testbed::stopService, Duration.ZERO),
        testbed.nameFault(role + "-pause", pauseEffect, duration -> pauseService(duration, false)),
        testbed.nameFault(
            role + "-pause-with-clock-jump", pauseEffect, duration -> pauseService(duration, true)),
        testbed.nameFault(
            role + "-clock-jump",
            isReader ? Event.Effect.READ_FAILURE : Event.Effect.NONE,
            _ -> shiftClock(chooseService())));
  }

  private ManagedProcess chooseService() {
    return services.get(chooseIndex());
  }

  private int chooseIndex() {
    return random.nextInt(services.size());
  }

  void restartService(
      int index,
      String name,
      Event.Effect effect,
      Consumer<ManagedProcess> terminator,
      Duration downtime)
      throws IOException, InterruptedException {
    ManagedProcess service = services.get(index);
    int readerIndex = effect == Event.Effect.RESTART ? index : Trace.ANY_READER;
    testbed.recordFault(
        role + "-" + name,
        effect,
        readerIndex,
        () -> {
          terminator.accept(service);
          Thread.sleep(downtime);
          testbed.startService(service);
        });
  }

  private void pauseService(Duration duration, boolean shiftsClock)
      throws IOException, InterruptedException {
    ManagedProcess service = chooseService();
    service.pause();
    long startMicros = testbed.trace.getTimeMicros();
    if (shiftsClock) {
      shiftClock(service);
    }
    Thread.sleep(duration.multipliedBy(3).plus(FaultAction.FRESHNESS_LIMIT));
    testbed.trace.writeEvent(
        new Event.Pause(service.getName(), startMicros, testbed.trace.getTimeMicros()));
    service.resume();
  }

  /** The offset stays until the next jump, so other faults meet skewed clocks. */
  private void shiftClock(ManagedProcess service) throws IOException {
    testbed.clocks.setOffset(
        service.getName(), CLOCK_OFFSETS_SECONDS.get(random.nextInt(CLOCK_OFFSETS_SECONDS.size())));
  }
}
