package io.roost.bench.driver;

import io.roost.bench.report.Window;
import io.roost.devstore.cluster.ManagedProcess;
import java.util.List;
import java.util.function.Consumer;

/** The scenarios that stop readers. */
final class ReaderFaults {
  /** The time that the other readers get to take over a lost reader's share. */
  private static final int RECOVERY_SECONDS = 15;

  /** The time between one reader's readiness and the next one's SIGTERM. */
  private static final int RESTART_INTERVAL_SECONDS = 5;

  private final RunContext run;
  private final List<ManagedProcess> readers;

  ReaderFaults(RunContext run, List<ManagedProcess> readers) {
    this.run = run;
    this.readers = readers;
  }

  void killReader(Scenario scenario) {
    interruptReader(scenario, "killed", ManagedProcess::kill, ManagedProcess::restart);
  }

  void pauseReader(Scenario scenario) {
    interruptReader(scenario, "paused", ManagedProcess::pause, ManagedProcess::resume);
  }

  private void interruptReader(
      Scenario scenario,
      String state,
      Consumer<ManagedProcess> fault,
      Consumer<ManagedProcess> repair) {
    int start = scenario.startSecond();
    int end = scenario.getEndSecond();
    int recovered = Math.min(end, start + RECOVERY_SECONDS);
    ManagedProcess reader = readers.get(start % readers.size());
    String name = reader.getName();
    fault.accept(reader);
    run.recorder.recordWindow(new Window(name + " " + state, start, recovered));
    if (recovered < end) {
      run.recorder.recordWindow(new Window(name + " still " + state, recovered, end));
    }
    run.sleepUntilSecond(end);
    repair.accept(reader);
    run.recorder.recordWindow(
        new Window(name + " returns", end, run.clock.getSecond() + RECOVERY_SECONDS));
  }

  void restartAllReaders(Scenario scenario) {
    int restartedCount = 0;
    while (restartedCount < readers.size() && run.clock.getNanos() < run.endNanos) {
      readers.get(restartedCount++).restart();
      run.sleepUntilSecond(run.clock.getSecond() + RESTART_INTERVAL_SECONDS);
    }
    String note = restartedCount + " of " + readers.size() + " readers";
    run.recorder.recordWindow(
        new Window("rolling restart", scenario.startSecond(), run.clock.getSecond(), note));
  }
}
