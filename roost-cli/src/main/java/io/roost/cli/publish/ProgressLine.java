package io.roost.cli.publish;

import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** A counter on standard error that is redrawn in one line, if that is a terminal. Thread-safe. */
final class ProgressLine implements AutoCloseable {
  private static final Duration REDRAW_INTERVAL = Duration.ofMillis(250);
  private static final String ERASE_LINE = "\r\033[K";

  /** Set by {@code bin/roost}, because Java cannot test standard error for a terminal. */
  private final boolean isTerminal = Boolean.getBoolean("roost.stderr.terminal");

  private final long startNanos = System.nanoTime();
  private final AtomicLong count = new AtomicLong();
  private final String label;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());

  ProgressLine(String label) {
    this.label = label;
    if (isTerminal) {
      long millis = REDRAW_INTERVAL.toMillis();
      var _ = timer.scheduleWithFixedDelay(this::drawLine, millis, millis, TimeUnit.MILLISECONDS);
    }
  }

  void addCount(long increment) {
    count.addAndGet(increment);
  }

  /** Runs {@code printer} exclusively, with the progress line erased. */
  synchronized void printAbove(Runnable printer) {
    if (isTerminal) {
      System.err.print(ERASE_LINE);
    }
    printer.run();
  }

  private void drawLine() {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    printAbove(
        () -> System.err.printf(Locale.ROOT, "%,d %s in %.1f s", count.get(), label, seconds));
  }

  @Override
  public void close() {
    timer.close();
    printAbove(System.err::flush);
  }
}
