package io.roost.query.scan.execution;

import io.roost.bitmap.ChunkEvaluator;
import io.roost.bitmap.Page;
import io.roost.bitmap.PageDirectory;
import io.roost.query.scan.plan.ScanOperand;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** Walks one operand's chunks in key order, through cached pages and store reads. */
final class OperandCursor {
  private final ScanOperand operand;
  private final PageCache cache;
  private final Deque<PageRead> reads;
  private final @Nullable MemorySegment pageBuffer;

  private MemorySegment memory = MemorySegment.NULL;
  private long pageOffset;
  private int pageLastKey = -1;
  private int chunkIndex;
  private boolean hasChunk;

  /** The operand has no chunk between the last key that it read and this one. */
  private int nextChunkKey;

  /** A needed page that none of {@code reads} covers is copied from the cache to pageBuffer. */
  OperandCursor(
      ScanOperand operand,
      PageCache cache,
      List<PageRead> reads,
      @Nullable MemorySegment pageBuffer) {
    this.operand = operand;
    this.cache = cache;
    this.reads = new ArrayDeque<>(reads);
    this.pageBuffer = pageBuffer;
  }

  void releaseReadsBefore(int key, ReadWindow window) {
    while (!reads.isEmpty() && reads.getFirst().lastKey < key) {
      window.releaseRead(reads.removeFirst());
    }
  }

  /** Moves to {@code key}. Returns false if its page has left the cache since planning. */
  boolean seekKey(int key, CpuLease cpu) throws InterruptedException, ExecutionException {
    hasChunk = false;
    if (!operand.neededKeys().get(key)) {
      return true;
    }
    if (key > pageLastKey && !loadPage(key, cpu)) {
      return false;
    }
    int chunkKey;
    while ((chunkKey = Page.getKey(memory, pageOffset, chunkIndex)) < key) {
      chunkIndex++;
    }
    hasChunk = chunkKey == key;
    nextChunkKey =
        hasChunk && key < pageLastKey ? Page.getKey(memory, pageOffset, chunkIndex + 1) : chunkKey;
    return true;
  }

  /** Returns a lower bound of the operand's next chunk key after the current key. */
  int getNextKeyBound() {
    return nextChunkKey;
  }

  /** Returns the current chunk's cardinality, or 0 if it is empty or not needed. */
  int getCardinality() {
    return hasChunk ? Page.getCardinality(memory, pageOffset, chunkIndex) : 0;
  }

  void bindChunk(ChunkEvaluator evaluator, int operandIndex) {
    if (hasChunk) {
      evaluator.setOperand(operandIndex, memory, pageOffset, chunkIndex);
    } else {
      evaluator.setEmptyOperand(operandIndex);
    }
  }

  private boolean loadPage(int key, CpuLease cpu) throws InterruptedException, ExecutionException {
    PageDirectory directory = operand.directory();
    int page = directory.findPage(key);
    pageLastKey = directory.getLastKey(page);
    chunkIndex = 0;
    PageRead read = reads.peekFirst();
    if (read == null || read.firstKey > key) {
      memory = Objects.requireNonNull(pageBuffer, "pageBuffer");
      pageOffset = 0;
      return cache.copyPage(operand.version(), directory.getFirstKey(page), memory);
    }
    memory = read.awaitBytes(cpu);
    pageOffset = read.getPageOffset(page);
    if (!directory.isSlice()) {
      cache.offerPage(
          operand.version(),
          directory,
          page,
          memory.asSlice(pageOffset, directory.getLength(page)));
    }
    return true;
  }
}
