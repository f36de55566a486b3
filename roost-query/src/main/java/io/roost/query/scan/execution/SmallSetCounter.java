package io.roost.query.scan.execution;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.roost.bitmap.Chunks;
import io.roost.bitmap.ObjectDescriptor;
import io.roost.bitmap.Page;
import io.roost.bitmap.PageDirectory;
import io.roost.protocol.BucketRange;
import io.roost.protocol.Expression;
import io.roost.protocol.IdRange;
import io.roost.query.scan.plan.ScanOperand;
import io.roost.query.scan.plan.ScanQuery;
import io.roost.storage.SegmentVersion;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/**
 * Counts expressions over small segments as sorted arrays, at a cost that depends on their ids and
 * not on the chunk keys that they span. Recent operands stay decoded. Thread-safe.
 */
public final class SmallSetCounter {
  /** Merging this many ids costs about as much as the largest batch that an event loop answers. */
  private static final int MAX_INLINE_ID_COUNT = 8192;

  private static final int MAX_ID_COUNT = 131_072;

  /** Reading this much costs little more than reading one page. */
  private static final int MAX_OBJECT_BYTES = 256 << 10;

  /** The operands, and the inputs, output and trimmed output of a merge. */
  private static final int HEAP_BYTES_PER_ID = 4 * Integer.BYTES;

  private static final int ENTRY_BYTES = 256;

  private final ScanExecutor executor;
  private final Cache<SegmentVersion, int[]> elementsByVersion;

  public SmallSetCounter(ScanExecutor executor, long cacheBytes) {
    this.executor = executor;
    elementsByVersion =
        Caffeine.newBuilder()
            .maximumWeight(cacheBytes)
            .<SegmentVersion, int[]>weigher((_, ids) -> ENTRY_BYTES + Integer.BYTES * ids.length)
            .executor(Runnable::run)
            .build();
  }

  /** Returns whether {@link #countRanges} accepts {@code query}. */
  public static boolean hasSmallOperands(ScanQuery query) {
    return countLeafIds(query.expression().getRoot(), query) <= MAX_ID_COUNT;
  }

  /** Counts without blocking if the operands are decoded and have few ids, or returns null. */
  public long @Nullable [] tryCountInline(ScanQuery query, List<IdRange> ranges) {
    if (countLeafIds(query.expression().getRoot(), query) > MAX_INLINE_ID_COUNT) {
      return null;
    }
    int[][] operands = new int[query.versions().size()][];
    return fillDecodedOperands(query, operands).isEmpty()
        ? countResult(query, operands, ranges)
        : null;
  }

  /** Waits for admission, decodes the missing operands and counts. */
  public long[] countRanges(ScanQuery query, List<IdRange> ranges)
      throws InterruptedException, ExecutionException {
    long heapBytes = HEAP_BYTES_PER_ID * countLeafIds(query.expression().getRoot(), query);
    return executor.runTask(
        query,
        Chunks.KEY_COUNT,
        heapBytes,
        cpu -> countResult(query, loadOperands(query, cpu), ranges));
  }

  private static long[] countResult(ScanQuery query, int[][] operands, List<IdRange> ranges) {
    return SortedIds.countRanges(
        SortedIds.evaluateNode(query.expression().getRoot(), operands), ranges);
  }

  /** A large operand counts as too many ids, and so does a dense one, whose chunks are faster. */
  private static long countLeafIds(Expression.Node node, ScanQuery query) {
    return switch (node) {
      case Expression.Operand(int index) -> {
        ObjectDescriptor object = query.versions().get(index).object();
        boolean isSparse =
            object.cardinality() <= Math.max(object.length(), Chunks.MAX_ARRAY_CARDINALITY);
        yield isSparse && object.length() <= MAX_OBJECT_BYTES
            ? object.cardinality()
            : Integer.MAX_VALUE;
      }
      case BucketRange _ -> Integer.MAX_VALUE;
      case Expression.Operation(var _, var nodes) -> {
        long idCount = 0;
        for (Expression.Node child : nodes) {
          idCount += countLeafIds(child, query);
        }
        yield idCount;
      }
    };
  }

  /** Returns the indexes of the operands that are not decoded. */
  private List<Integer> fillDecodedOperands(ScanQuery query, int[][] operands) {
    var missingIndexes = new ArrayList<Integer>();
    for (int i = 0; i < operands.length; i++) {
      int[] elements = elementsByVersion.getIfPresent(query.versions().get(i));
      if (elements == null) {
        missingIndexes.add(i);
      } else {
        operands[i] = elements;
      }
    }
    return missingIndexes;
  }

  private int[][] loadOperands(ScanQuery query, CpuLease cpu)
      throws InterruptedException, ExecutionException {
    List<SegmentVersion> versions = query.versions();
    int[][] operands = new int[versions.size()][];
    List<Integer> missingIndexes = fillDecodedOperands(query, operands);
    var directoryLoads =
        missingIndexes.stream()
            .map(index -> executor.cache.getDirectory(versions.get(index)))
            .toList();
    var allKeys = new BitSet();
    allKeys.set(0, Chunks.KEY_COUNT);
    var uncachedByIndex = new LinkedHashMap<Integer, ScanOperand>();
    for (int i = 0; i < missingIndexes.size(); i++) {
      int index = missingIndexes.get(i);
      var operand =
          new ScanOperand(versions.get(index), cpu.awaitResult(directoryLoads.get(i)), allKeys);
      operands[index] = new int[(int) operand.version().object().cardinality()];
      if (!decodeFromCache(operand, operands[index])) {
        uncachedByIndex.put(index, operand);
      }
    }
    decodeFromStore(uncachedByIndex, operands, cpu);
    missingIndexes.forEach(index -> elementsByVersion.put(versions.get(index), operands[index]));
    cpu.renewLease();
    return operands;
  }

  private boolean decodeFromCache(ScanOperand operand, int[] elements) {
    MemorySegment buffer = executor.pageBuffers.poll();
    if (buffer == null) {
      return false;
    }
    try {
      PageDirectory directory = operand.directory();
      for (int page = 0, count = 0; page < directory.getPageCount(); page++) {
        if (!executor.cache.copyPage(operand.version(), directory.getFirstKey(page), buffer)) {
          return false;
        }
        count = appendPage(buffer, 0, directory.getCardinality(page), elements, count);
      }
      return true;
    } finally {
      executor.pageBuffers.add(buffer);
    }
  }

  /** Reads all the operands at once, each with one request. */
  private void decodeFromStore(
      Map<Integer, ScanOperand> operandsByIndex, int[][] operands, CpuLease cpu)
      throws InterruptedException, ExecutionException {
    var readsByOperand = new ArrayList<List<PageRead>>();
    for (ScanOperand operand : operandsByIndex.values()) {
      var pages = new BitSet();
      pages.set(0, operand.directory().getPageCount());
      readsByOperand.add(PageRead.mergePages(operand, pages, MAX_OBJECT_BYTES));
    }
    cpu.close();
    try (var window = new ReadWindow(executor, readsByOperand, ReadWindow.ReadAhead.WINDOW)) {
      window.startReads(Chunks.KEY_COUNT);
      var reads = readsByOperand.iterator();
      for (var entry : operandsByIndex.entrySet()) {
        PageDirectory directory = entry.getValue().directory();
        for (PageRead read : reads.next()) {
          MemorySegment bytes = read.awaitBytes(cpu);
          for (int page = 0, count = 0; page < directory.getPageCount(); page++) {
            int offset = read.getPageOffset(page);
            count =
                appendPage(
                    bytes, offset, directory.getCardinality(page), operands[entry.getKey()], count);
            executor.cache.offerPage(
                entry.getValue().version(),
                directory,
                page,
                bytes.asSlice(offset, directory.getLength(page)));
          }
        }
      }
    }
  }

  /** Appends a page's ids to the first {@code count} elements, and returns the new count. */
  private static int appendPage(
      MemorySegment memory, long offset, int cardinality, int[] elements, int count) {
    int[] ids = new int[cardinality];
    Page.decodeIds(memory, offset, ids);
    for (int i = 0; i < cardinality; i++) {
      elements[count + i] = SortedIds.toElement(ids[i]);
    }
    return count + cardinality;
  }
}
