package io.roost.cli.admin;

import io.roost.storage.backup.TransferProgress;
import java.util.Locale;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Prints a line about a running backup or restore at a fixed interval, also to a job's log. */
final class TransferReporter implements AutoCloseable {
  private static final int INTERVAL_SECONDS = 3;

  private final TransferProgress progress = new TransferProgress();
  private final long startNanos = System.nanoTime();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(Thread.ofPlatform().daemon().factory());

  TransferReporter(Consumer<String> printer) {
    var _ =
        timer.scheduleAtFixedRate(
            () -> printer.accept(formatLine()),
            INTERVAL_SECONDS,
            INTERVAL_SECONDS,
            TimeUnit.SECONDS);
  }

  TransferProgress getProgress() {
    return progress;
  }

  private String formatLine() {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    return progress.getSegmentCount() == 0
        ? String.format(Locale.ROOT, "listing the segments, %.0f s", seconds)
        : String.format(
            Locale.ROOT,
            "%,d of %,d segments, %,.1f MB written, %.0f s",
            progress.getFinishedCount(),
            progress.getSegmentCount(),
            progress.getWrittenBytes() / 1e6,
            seconds);
  }

  @Override
  public void close() {
    timer.close();
  }
}
