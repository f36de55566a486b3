package io.roost.query.fetch;

import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.query.admission.Overload;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A first-fit allocator over one off-heap block. Thread-safe; futures complete outside the lock.
 *
 * <p>The top eighth is reserved for checks. Long scan reads, which hold their buffers longest,
 * allocate from the bottom and all other reads from the top, so that they do not fragment each
 * other. Requests are granted in order of arrival, and only checks pass a waiting scan.
 */
final class BufferPool {
  private static final int UNIT_LENGTH = 4096;
  private static final int MIN_LONG_READ_LENGTH = 256 << 10;

  /** The pool may be so fragmented by the buffers of waiting scans that a read never fits. */
  private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** {@code fillBytes} is the part of {@code length} that counts toward the half for fills. */
  private record Request(
      int length,
      Priority priority,
      int fillBytes,
      long arrivalNanos,
      CompletableFuture<FetchedRange> result) {}

  private final MemorySegment memory;
  private final int unitCount;

  // Guarded by this.
  private final BitSet freeUnits = new BitSet();
  private final Queue<Request> requests = new ArrayDeque<>();
  private long usedFillBytes;
  private long scanProgressNanos = System.nanoTime();

  BufferPool(long capacityBytes) {
    unitCount = Math.toIntExact(capacityBytes / UNIT_LENGTH);
    // The collector frees it, so a buffer that is abandoned at shutdown cannot pin the whole pool.
    memory = Arena.ofAuto().allocate((long) unitCount * UNIT_LENGTH, UNIT_LENGTH);
    freeUnits.set(0, unitCount);
  }

  /**
   * Returns a buffer of exactly {@code length} bytes. Cancelling the future drops the request.
   *
   * @param isFill whether its owner may wait for a store read, which needs another buffer
   */
  CompletableFuture<FetchedRange> allocateBuffer(int length, Priority priority, boolean isFill) {
    var result = new CompletableFuture<FetchedRange>();
    synchronized (this) {
      requests.add(new Request(length, priority, isFill ? length : 0, System.nanoTime(), result));
    }
    dispatchRequests();
    return result;
  }

  synchronized long getUsedBytes() {
    return (long) (unitCount - freeUnits.cardinality()) * UNIT_LENGTH;
  }

  synchronized boolean hasRequests() {
    return !requests.isEmpty();
  }

  /** Grants what fits, and refuses what has waited too long: of the scans, one at a time. */
  void dispatchRequests() {
    List<Runnable> completions = new ArrayList<>();
    synchronized (this) {
      long nowNanos = System.nanoTime();
      boolean isScanWaiting = false;
      for (var iterator = requests.iterator(); iterator.hasNext(); ) {
        Request request = iterator.next();
        boolean isScan = request.priority == Priority.SCAN;
        boolean isBlocked = isScanWaiting && request.priority != Priority.CHECK;
        FetchedRange buffer = isBlocked || request.result.isDone() ? null : tryAllocate(request);
        boolean isExpired =
            !isBlocked
                && nowNanos - request.arrivalNanos > MAX_WAIT_NANOS
                && (!isScan || nowNanos - scanProgressNanos > MAX_WAIT_NANOS);
        if (buffer != null || isExpired || request.result.isDone()) {
          iterator.remove();
          scanProgressNanos = isScan ? nowNanos : scanProgressNanos;
          completions.add(() -> completeRequest(request, buffer));
        } else {
          isScanWaiting |= isScan;
        }
      }
    }
    completions.forEach(Runnable::run);
  }

  private static void completeRequest(Request request, @Nullable FetchedRange buffer) {
    if (buffer == null) {
      request.result.completeExceptionally(
          Overload.createRefusal("no buffer of " + request.length + " bytes is free"));
    } else if (!request.result.complete(buffer)) {
      buffer.close();
    }
  }

  private @Nullable FetchedRange tryAllocate(Request request) {
    int count = Math.ceilDiv(request.length, UNIT_LENGTH);
    int limit = request.priority == Priority.CHECK ? unitCount : unitCount - unitCount / 8;
    int firstUnit =
        request.priority == Priority.SCAN && request.length >= MIN_LONG_READ_LENGTH
            ? findLowestRange(count, limit)
            : findHighestRange(count, limit);
    if (firstUnit < 0 || usedFillBytes + request.fillBytes > memory.byteSize() / 2) {
      return null;
    }
    freeUnits.clear(firstUnit, firstUnit + count);
    usedFillBytes += request.fillBytes;
    MemorySegment bytes = memory.asSlice((long) firstUnit * UNIT_LENGTH, request.length);
    return FetchedRange.of(
        () -> bytes,
        () -> {
          synchronized (this) {
            freeUnits.set(firstUnit, firstUnit + count);
            usedFillBytes -= request.fillBytes;
          }
          dispatchRequests();
        });
  }

  private int findLowestRange(int count, int limit) {
    int start = freeUnits.nextSetBit(0);
    while (start >= 0 && start + count <= limit) {
      int end = freeUnits.nextClearBit(start);
      if (end - start >= count) {
        return start;
      }
      start = freeUnits.nextSetBit(end);
    }
    return -1;
  }

  private int findHighestRange(int count, int limit) {
    int last = freeUnits.previousSetBit(limit - 1);
    while (last >= 0) {
      int precedingUsed = freeUnits.previousClearBit(last);
      if (last - precedingUsed >= count) {
        return last - count + 1;
      }
      last = freeUnits.previousSetBit(precedingUsed);
    }
    return -1;
  }
}
