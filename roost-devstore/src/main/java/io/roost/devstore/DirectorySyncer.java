package io.roost.devstore;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Syncs a directory with group commit: all callers that arrive during one sync share the next. */
final class DirectorySyncer implements Closeable {
  private final Path directory;
  private final FileChannel channel;

  /** The outcome of the sync that has not started yet, if a caller is waiting to run it. */
  private final AtomicReference<@Nullable CompletableFuture<Boolean>> nextSync =
      new AtomicReference<>();

  DirectorySyncer(Path directory) throws IOException {
    this.directory = directory;
    this.channel = FileChannel.open(directory);
  }

  /** Returns once every change to the directory that preceded the call is durable. */
  void syncDirectory() throws IOException {
    CompletableFuture<Boolean> ownSync = new CompletableFuture<>();
    CompletableFuture<Boolean> sharedSync = nextSync.compareAndExchange(null, ownSync);
    if (sharedSync == null) {
      runSync(ownSync);
    } else if (!sharedSync.join()) {
      throw new IOException("cannot sync " + directory);
    }
  }

  private void runSync(CompletableFuture<Boolean> outcome) throws IOException {
    boolean isSynced = false;
    try {
      synchronized (this) {
        nextSync.set(null);
        channel.force(true);
      }
      isSynced = true;
    } finally {
      outcome.complete(isSynced);
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
