package io.roost.cache.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * The blocks, striped over a fixed number of files that stay open for direct I/O. Any thread may
 * read, and only the filler's thread calls the rest. Tests override methods to inject faults.
 *
 * <p>A write that extends a file blocks its reads, which is why there are several.
 */
class BlockFiles {
  static final String NAME_PREFIX = "blocks-";

  private static final int FILE_COUNT = 16;
  private static final int STRIPE_BLOCKS = 1024;
  private static final OpenOption DIRECT = findDirectOption();

  /** A read or a write of adjacent blocks within one stripe. */
  record Transfer(int firstBlock, MemorySegment buffer) {
    int getBlockCount() {
      return (int) (buffer.byteSize() / DiskBlock.LENGTH);
    }
  }

  private record OpenFile(FileChannel channel, int descriptor) {}

  private final List<OpenFile> files = new CopyOnWriteArrayList<>();

  /** Keeps a descriptor's number from being closed and reused during an asynchronous read. */
  private final ReentrantReadWriteLock descriptorLock = new ReentrantReadWriteLock();

  /** Created for the first batch of several writes, because closing it blocks in the kernel. */
  private @Nullable AsyncIo asyncWrites;

  private boolean shouldCreateAsyncWrites;

  static int getStripeEnd(int block) {
    return (block / STRIPE_BLOCKS + 1) * STRIPE_BLOCKS;
  }

  void openFiles(DiskDirectory directory) throws IOException {
    for (int i = 0; i < FILE_COUNT; i++) {
      String name = NAME_PREFIX + i;
      FileChannel channel = directory.openFile(name, CREATE, READ, WRITE, DIRECT);
      files.add(new OpenFile(channel, AsyncIo.openFile(directory.getPath().resolve(name))));
    }
    shouldCreateAsyncWrites = true;
  }

  /** Waits for the asynchronous reads in flight. The directory closes the channels. */
  void closeFiles() {
    closeAsyncWrites();
    descriptorLock.writeLock().lock();
    try {
      files.stream()
          .filter(file -> file.descriptor >= 0)
          .forEach(file -> AsyncIo.closeFile(file.descriptor));
      files.clear();
    } finally {
      descriptorLock.writeLock().unlock();
    }
  }

  void readBlocks(Transfer read) throws IOException {
    FileChannel channel = getFile(read.firstBlock).channel;
    if (channel.read(read.buffer.asByteBuffer(), getOffset(read.firstBlock))
        < read.buffer.byteSize()) {
      throw new EOFException("the file of block " + read.firstBlock + " is too short");
    }
  }

  /** Runs the reads together, and returns a bit for each that succeeded. */
  long readBlocks(List<Transfer> reads, AsyncIo asyncIo) throws IOException {
    descriptorLock.readLock().lock();
    try {
      return files.size() < FILE_COUNT ? 0 : runTransfers(reads, /* isWrite= */ false, asyncIo);
    } finally {
      descriptorLock.readLock().unlock();
    }
  }

  /** The free ranges of a full disk are short, so their writes share system calls. */
  void writeBlocks(List<Transfer> writes) throws IOException {
    for (int start = 0; start < writes.size(); start += AsyncIo.MAX_TRANSFER_COUNT) {
      List<Transfer> batch =
          writes.subList(start, Math.min(writes.size(), start + AsyncIo.MAX_TRANSFER_COUNT));
      long completeBits = writeTogether(batch);
      for (int i = 0; i < batch.size(); i++) {
        // A blocking write works on every platform, and its exception names the cause.
        if ((completeBits >>> i & 1) == 0) {
          writeAlone(batch.get(i));
        }
      }
    }
  }

  private long writeTogether(List<Transfer> writes) {
    if (shouldCreateAsyncWrites && writes.size() > 1) {
      shouldCreateAsyncWrites = false;
      asyncWrites = AsyncIo.tryCreate(() -> {});
    }
    try {
      return asyncWrites == null ? 0 : runTransfers(writes, /* isWrite= */ true, asyncWrites);
    } catch (IOException _) {
      closeAsyncWrites();
      return 0;
    }
  }

  private void writeAlone(Transfer write) throws IOException {
    FileChannel channel = getFile(write.firstBlock).channel;
    if (channel.write(write.buffer.asByteBuffer(), getOffset(write.firstBlock))
        < write.buffer.byteSize()) {
      throw new IOException("the write of block " + write.firstBlock + " was partial");
    }
  }

  private long runTransfers(List<Transfer> transfers, boolean isWrite, AsyncIo asyncIo)
      throws IOException {
    for (int i = 0; i < transfers.size(); i++) {
      int block = transfers.get(i).firstBlock;
      asyncIo.setTransfer(
          i, isWrite, getFile(block).descriptor, getOffset(block), transfers.get(i).buffer);
    }
    return asyncIo.runTransfers(transfers.size());
  }

  private void closeAsyncWrites() {
    if (asyncWrites != null) {
      asyncWrites.close();
      asyncWrites = null;
    }
  }

  /** Returns the space of the blocks from {@code endBlock} on to the file system. */
  void truncateFiles(int endBlock) throws IOException {
    for (int i = 0, block = endBlock; i < FILE_COUNT; i++, block = getStripeEnd(block)) {
      getFile(block).channel.truncate(getOffset(block));
    }
  }

  long sumFileLengths() throws IOException {
    long length = 0;
    for (OpenFile file : files) {
      length += file.channel.size();
    }
    return length;
  }

  long measureUsableBytes(Path directory) throws IOException {
    // A FileStore would parse the mount table each time.
    return directory.toFile().getUsableSpace();
  }

  private OpenFile getFile(int block) throws ClosedChannelException {
    try {
      return files.get(block / STRIPE_BLOCKS % FILE_COUNT);
    } catch (IndexOutOfBoundsException _) {
      throw new ClosedChannelException();
    }
  }

  private static long getOffset(int block) {
    long stripeIndex = block / STRIPE_BLOCKS / FILE_COUNT;
    return (stripeIndex * STRIPE_BLOCKS + block % STRIPE_BLOCKS) * DiskBlock.LENGTH;
  }

  /** The module jdk.unsupported exports it, but naming it causes an unsuppressible warning. */
  private static OpenOption findDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("--disk-cache needs the JDK module jdk.unsupported", failure);
    }
  }
}
