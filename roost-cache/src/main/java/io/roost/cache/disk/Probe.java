package io.roost.cache.disk;

import io.roost.bitmap.Block;
import io.roost.bitmap.CorruptDataException;
import io.roost.cache.memory.PageStore;
import io.roost.storage.SegmentVersion;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Answers ids of one version from the blocks that hold them. Ids in nearby blocks share a read, as
 * long as that takes at most two blocks for each id.
 */
final class Probe {
  static final int MAX_READ_BLOCKS = 32;

  private static final int MAX_BLOCKS_PER_ID = 2;

  final CompletableFuture<byte[]> result = new CompletableFuture<>();
  final List<Part> parts = new ArrayList<>(1);
  private final BlockStore store;
  private final SegmentVersion version;
  private final int[] ids;
  private final int[] blockNumbers;
  private final byte[] answers;
  private final AtomicInteger endedPartCount = new AtomicInteger();

  /** Plans the reads. The descriptor answers the ids outside the object, which no reader holds. */
  Probe(BlockStore store, SegmentVersion version, @Nullable DiskObject object, int[] sortedIds) {
    this.store = store;
    this.version = version;
    ids = sortedIds;
    blockNumbers = new int[ids.length];
    answers = new byte[ids.length];
    BlockRun run = null;
    Part part = null;
    for (int i = 0; i < ids.length; i++) {
      long position = Integer.toUnsignedLong(ids[i]);
      if (object != null && (run == null || position > run.lastPosition())) {
        run = object.findRun(position);
        part = null;
      }
      int key = ids[i] >>> Character.SIZE;
      if (version.object().cardinality() == 0
          || key < version.object().firstKey()
          || key > version.object().lastKey()
          || (run != null && run.blockCount() == 0)) {
        answers[i] = PageStore.ABSENT;
        continue;
      }
      answers[i] = PageStore.NOT_CACHED;
      if (run != null) {
        blockNumbers[i] = store.index.blocks.findBlock(run, position);
        if (part == null || !part.tryExtend(i)) {
          part = new Part(run, i);
          parts.add(part);
        }
      }
    }
    if (parts.isEmpty()) {
      result.complete(answers);
    }
  }

  /** One read, for consecutive ids in one run. */
  final class Part extends ReadPool.Read {
    private final AtomicBoolean hasEnded = new AtomicBoolean();
    private final BlockRun run;
    private final int startIndex;
    private int endIndex;

    Part(BlockRun run, int index) {
      this.run = run;
      startIndex = index;
      endIndex = index + 1;
    }

    int getFirstBlock() {
      return blockNumbers[startIndex];
    }

    int getBlockCount() {
      return blockNumbers[endIndex - 1] - getFirstBlock() + 1;
    }

    /** Answers the ids whose blocks in {@code blocks} pass verification. */
    void answerIds(MemorySegment blocks) {
      if (hasEnded.getAndSet(true)) {
        return;
      }
      try {
        for (int start = startIndex, end = start; start < endIndex; start = end) {
          int number = blockNumbers[start];
          while (end < endIndex && blockNumbers[end] == number) {
            end++;
          }
          MemorySegment block = DiskBlock.getBlocks(blocks, number - getFirstBlock(), 1);
          DiskBlock.verifyBlock(
              block,
              number,
              run,
              Integer.toUnsignedLong(ids[start]),
              Integer.toUnsignedLong(ids[end - 1]));
          MemorySegment content = DiskBlock.getContent(block);
          for (int i = start; i < end; i++) {
            answers[i] = Block.contains(content, ids[i]) ? PageStore.PRESENT : PageStore.ABSENT;
          }
        }
      } catch (CorruptDataException failure) {
        store.reportDamage(version, run, failure);
      } finally {
        countEndedPart();
      }
    }

    void failRead(Exception cause) {
      store.reportDamage(version, run, cause);
      cancelRead();
    }

    @Override
    void cancelRead() {
      if (!hasEnded.getAndSet(true)) {
        countEndedPart();
      }
    }

    private boolean tryExtend(int index) {
      int blockCount = blockNumbers[index] - getFirstBlock() + 1;
      if (blockCount < getBlockCount()
          || blockCount > Math.min(MAX_READ_BLOCKS, MAX_BLOCKS_PER_ID * (index - startIndex + 1))) {
        return false;
      }
      endIndex = index + 1;
      return true;
    }

    private void countEndedPart() {
      if (endedPartCount.incrementAndGet() == parts.size()) {
        result.complete(answers);
      }
    }
  }
}
