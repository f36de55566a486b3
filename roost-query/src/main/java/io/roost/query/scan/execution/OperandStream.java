package io.roost.query.scan.execution;

import io.roost.bitmap.Page;
import io.roost.protocol.BucketRange;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.RoostException;
import io.roost.query.scan.execution.ReadWindow.ReadAhead;
import io.roost.query.scan.plan.ScanOperand;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * One pass over the needed chunks of all operands, in key order.
 *
 * <p>Cached pages are not pinned, so that a scan never blocks eviction. When a page has left the
 * cache, the rest of the pass is planned again. So it is when the fetcher refuses a read: that
 * releases every buffer of the pass, which ends a deadlock in a fragmented pool.
 */
public final class OperandStream implements AutoCloseable {
  /** Longer reads would save requests, but fewer of them would fit in the window at once. */
  public static final int MAX_READ_BYTES = 36 * Page.MAX_LENGTH;

  /** After this many plans the pass ignores the cache, which bounds the number of plans. */
  private static final int MAX_PLANS_WITH_CACHE = 3;

  /** Fewer cached pages save less than the read-ahead that the eviction of one would discard. */
  private static final double MIN_CACHED_FRACTION = 0.1;

  private static final int MAX_REFUSED_READS = 2;

  /** The reads that one key needs take at most about this fraction of the window. */
  private static final double STEP_FRACTION = 0.25;

  private final ScanExecutor executor;
  private final CpuLease cpu;
  private final List<ScanOperand> operands;
  private final ReadAhead readAhead;
  private final OperandCursor[] cursors;
  private final Map<Integer, MemorySegment> pageBuffersByOperand = new HashMap<>();
  private @Nullable ReadWindow window;
  private int planCount;
  private int refusedReadCount;

  OperandStream(
      ScanExecutor executor, CpuLease cpu, List<ScanOperand> operands, ReadAhead readAhead) {
    this.executor = executor;
    this.cpu = cpu;
    this.operands = operands;
    this.readAhead = readAhead;
    this.cursors = new OperandCursor[operands.size()];
  }

  /** Moves every cursor to {@code key}. Keys must ascend and include all needed keys. */
  void seekKey(int key) throws InterruptedException, ExecutionException {
    cpu.renewLease();
    while (window == null || !seekCursors(key, window)) {
      close();
      window = planReads(key);
    }
  }

  /** Returns a lower bound of the next key at which {@code node} has ids. */
  int findNextKeyBound(Expression.Node node) {
    return switch (node) {
      case Expression.Operand(int index) -> cursors[index].getNextKeyBound();
      case BucketRange _ -> 0;
      case Expression.Operation(var operator, var nodes) -> {
        int bound = findNextKeyBound(nodes.getFirst());
        for (int i = 1; i < nodes.size(); i++) {
          bound =
              switch (operator) {
                case AND -> Math.max(bound, findNextKeyBound(nodes.get(i)));
                case OR, XOR -> Math.min(bound, findNextKeyBound(nodes.get(i)));
                case EXCLUDING -> bound;
              };
        }
        yield bound;
      }
    };
  }

  OperandCursor getCursor(int operandIndex) {
    return cursors[operandIndex];
  }

  @Override
  public void close() {
    if (window != null) {
      window.close();
      window = null;
    }
    executor.pageBuffers.addAll(pageBuffersByOperand.values());
    pageBuffersByOperand.clear();
  }

  private boolean seekCursors(int key, ReadWindow openWindow)
      throws InterruptedException, ExecutionException {
    for (OperandCursor cursor : cursors) {
      cursor.releaseReadsBefore(key, openWindow);
    }
    openWindow.startReads(key);
    try {
      for (OperandCursor cursor : cursors) {
        if (!cursor.seekKey(key, cpu)) {
          return false;
        }
      }
      return true;
    } catch (ExecutionException failure) {
      if (RoostException.from(failure).getCode() != ErrorCode.OVERLOADED
          || ++refusedReadCount > MAX_REFUSED_READS) {
        throw failure;
      }
      return false;
    }
  }

  private ReadWindow planReads(int startKey) throws InterruptedException {
    List<BitSet> pages =
        operands.stream().map(operand -> operand.findNeededPages(startKey)).toList();
    if (planCount++ < MAX_PLANS_WITH_CACHE) {
      // Page buffers are few, so the operands with the most pages get them first.
      IntStream.range(0, operands.size())
          .boxed()
          .sorted(Comparator.comparingInt(i -> -pages.get(i).cardinality()))
          .forEachOrdered(i -> removeCachedPages(i, pages.get(i)));
    }
    // For a given sum, lengths proportional to the square root of size need the fewest requests.
    double[] weights = new double[operands.size()];
    Arrays.setAll(weights, i -> Math.sqrt((double) operands.get(i).sumPageLengths(pages.get(i))));
    double bytesPerWeight =
        STEP_FRACTION
            * executor.windows.getBudget().getLimitBytes()
            / Math.max(1, Arrays.stream(weights).sum());
    var readsByOperand = new ArrayList<List<PageRead>>();
    for (int i = 0; i < operands.size(); i++) {
      long maxLength = Math.min((long) (weights[i] * bytesPerWeight), MAX_READ_BYTES);
      List<PageRead> reads = PageRead.mergePages(operands.get(i), pages.get(i), maxLength);
      readsByOperand.add(reads);
      cursors[i] =
          new OperandCursor(operands.get(i), executor.cache, reads, pageBuffersByOperand.get(i));
    }
    cpu.close();
    return new ReadWindow(executor, readsByOperand, readAhead);
  }

  /** Removes the cached pages from {@code pages} if the operand gets a buffer to copy them to. */
  private void removeCachedPages(int operandIndex, BitSet pages) {
    if (pageBuffersByOperand.size() >= ScanExecutor.PAGE_BUFFER_COUNT / 2) {
      return;
    }
    ScanOperand operand = operands.get(operandIndex);
    var cachedPages = new BitSet();
    pages.stream()
        .filter(page ->
            executor.cache.hasPage(operand.version(), operand.directory().getFirstKey(page)))
        .forEach(cachedPages::set);
    MemorySegment pageBuffer =
        cachedPages.cardinality() <= MIN_CACHED_FRACTION * pages.cardinality()
            ? null
            : executor.pageBuffers.poll();
    if (pageBuffer != null) {
      pageBuffersByOperand.put(operandIndex, pageBuffer);
      pages.andNot(cachedPages);
    }
  }
}
