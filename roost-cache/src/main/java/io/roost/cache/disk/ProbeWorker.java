package io.roost.cache.disk;

import io.roost.cache.disk.BlockFiles.Transfer;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A thread that runs all the waiting reads of probes together, up to the size of its buffer. */
final class ProbeWorker implements Runnable {
  private static final int BUFFER_BLOCKS = 2 * Probe.MAX_READ_BLOCKS;

  private final BlockStore store;
  private final ReadPool<Probe.Part> pool;
  private final LongConsumer durationListener;
  private final MemorySegment buffer = DiskBlock.allocateBlocks(BUFFER_BLOCKS);
  private @Nullable AsyncIo asyncIo;

  ProbeWorker(BlockStore store, ReadPool<Probe.Part> pool, LongConsumer durationListener) {
    this.durationListener = durationListener;
    this.store = store;
    this.pool = pool;
  }

  @Override
  public void run() {
    asyncIo = AsyncIo.tryCreate(pool::reportStall);
    pool.runWorker(
        BUFFER_BLOCKS,
        part -> Math.max(part.getBlockCount(), BUFFER_BLOCKS / AsyncIo.MAX_TRANSFER_COUNT),
        this::readParts);
    closeAsyncIo();
  }

  private void readParts(List<Probe.Part> parts) {
    List<Transfer> reads = new ArrayList<>(parts.size());
    int blockCount = 0;
    for (Probe.Part part : parts) {
      reads.add(
          new Transfer(
              part.getFirstBlock(), DiskBlock.getBlocks(buffer, blockCount, part.getBlockCount())));
      blockCount += part.getBlockCount();
    }
    long startNanos = System.nanoTime();
    long completeReads = readTogether(reads);
    durationListener.accept(System.nanoTime() - startNanos);
    for (int i = 0; i < parts.size(); i++) {
      try {
        // A blocking read works on every platform, and its exception names the cause.
        if ((completeReads >>> i & 1) == 0) {
          store.files.readBlocks(reads.get(i));
        }
        parts.get(i).answerIds(reads.get(i).buffer());
      } catch (IOException failure) {
        parts.get(i).failRead(failure);
      }
    }
  }

  private long readTogether(List<Transfer> reads) {
    try {
      return asyncIo == null ? 0 : store.files.readBlocks(reads, asyncIo);
    } catch (IOException failure) {
      store.failures.recordFailure(DiskFailure.READ, failure.toString());
      closeAsyncIo();
      return 0;
    }
  }

  private void closeAsyncIo() {
    if (asyncIo != null) {
      asyncIo.close();
      asyncIo = null;
    }
  }
}
