package io.roost.devstore;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Excludes other stores from a data directory. */
final class DirectoryLock implements Closeable {
  private final FileChannel channel;

  DirectoryLock(Path directory) throws IOException {
    // The name depends on the path, so that a hard-linked clone does not share the lock.
    String name = "lock-" + Digests.computeHexDigest("MD5", directory.toRealPath().toString());
    channel =
        FileChannel.open(
            directory.resolve(name), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (!tryLock()) {
      channel.close();
      throw new IOException("another store is using " + directory);
    }
  }

  private boolean tryLock() throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException _) {
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
