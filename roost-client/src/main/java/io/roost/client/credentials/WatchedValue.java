package io.roost.client.credentials;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;

/**
 * A value that is loaded again when the content of its files changes. Thread-safe.
 *
 * <p>A shared thread polls the files until this object is unreachable, so {@link #get} does no I/O.
 * Comparing content detects every kind of update, including a swapped symbolic link. A failed load
 * keeps the previous value, because related files are not replaced at the same instant.
 */
final class WatchedValue<T> implements Supplier<T> {
  private static final int POLL_INTERVAL_SECONDS = 1;
  private static final ScheduledExecutorService POLLER =
      Executors.newSingleThreadScheduledExecutor(
          new DefaultThreadFactory("roost-credentials", true));

  private final List<Path> files;
  private final Supplier<T> loader;
  private List<ByteBuffer> contents;
  private volatile T value;

  WatchedValue(List<Path> files, Supplier<T> loader) {
    // A pipe can be read only once.
    this.files = files.stream().filter(Files::isRegularFile).toList();
    this.loader = loader;
    contents = readContents();
    value = loader.get();
  }

  /** Calls {@code loader} now, and throws its failure, and again whenever {@code files} change. */
  static <T> Supplier<T> watchFiles(List<Path> files, Supplier<T> loader) {
    var value = new WatchedValue<>(files, loader);
    schedulePoll(new WeakReference<>(value));
    return value;
  }

  @Override
  public T get() {
    return value;
  }

  synchronized void reloadIfChanged() {
    List<ByteBuffer> currentContents = readContents();
    if (currentContents.equals(contents)) {
      return;
    }
    contents = currentContents;
    try {
      value = loader.get();
      LoggerFactory.getLogger(WatchedValue.class).info("Reloaded {}", files);
    } catch (RuntimeException failure) {
      LoggerFactory.getLogger(WatchedValue.class)
          .warn("The previous content of {} stays in use: {}", files, failure.getMessage());
    }
  }

  private static void schedulePoll(WeakReference<WatchedValue<?>> reference) {
    var unused =
        POLLER.schedule(
            () -> {
              WatchedValue<?> value = reference.get();
              if (value != null) {
                schedulePoll(reference);
                value.reloadIfChanged();
              }
            },
            POLL_INTERVAL_SECONDS,
            TimeUnit.SECONDS);
  }

  private List<ByteBuffer> readContents() {
    return files.stream().map(WatchedValue::readContent).toList();
  }

  /** An unreadable file counts as empty, and the loader then reports the cause. */
  private static ByteBuffer readContent(Path file) {
    try {
      return ByteBuffer.wrap(Files.readAllBytes(file));
    } catch (IOException failure) {
      return ByteBuffer.allocate(0);
    }
  }
}
