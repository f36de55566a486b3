package io.roost.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.CorruptDataException;
import io.roost.bitmap.IdSet;
import io.roost.bitmap.SegmentObject;
import io.roost.cache.load.RangeFetcher;
import io.roost.cache.load.StorePageSource;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.SegmentVersion;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.roaringbitmap.RoaringBitmap;

/** A cache over in-memory objects whose tasks and reads run only inside {@link #runTasks}. */
final class CacheFixture implements RangeFetcher, CacheEnvironment {
  final Map<String, byte[]> objects = new HashMap<>();
  final List<WarmHint> sentHints = new ArrayList<>();
  final SegmentCache cache;
  IntPredicate ownedSlots = _ -> true;
  boolean refusesPrefetch;
  int readCount;
  long readBytes;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private int openBufferCount;

  /** Runs the completion of each read. */
  Executor readExecutor = tasks::add;

  /** The error with which reads complete, or null. */
  ErrorCode readError;

  CacheFixture(long dataBytes, long metadataBytes) {
    cache =
        new SegmentCache(
            CacheSettings.of(dataBytes, metadataBytes),
            new PageArena(dataBytes),
            new StorePageSource(this),
            this,
            tasks::add);
  }

  /**
   * Returns a mix of spread ids, clusters of any density and runs, often at the id range's ends.
   */
  static RoaringBitmap createMixedSet(SplittableRandom random) {
    var ids = new RoaringBitmap();
    for (int part = random.nextInt(4); part >= 0; part--) {
      long width = 1L << random.nextInt(1, 33);
      long start = Math.clamp(random.nextLong(-(1L << 30), 5L << 30), 0, (1L << 32) - width);
      if (random.nextInt(6) == 0) {
        ids.add(start, start + Math.min(width, 300_000));
      } else {
        random
            .longs(1L << random.nextInt(18), start, start + width)
            .forEach(id -> ids.add((int) id));
      }
    }
    return ids;
  }

  SegmentVersion addObject(String segment, long number, int[] ids) {
    SegmentObject object = SegmentObject.encode(IdSet.of(ids));
    var version = new SegmentVersion(segment, number, 0, 0, object.getDescriptor());
    objects.put(version.getObjectKey(), object.getBytes().toArray(ValueLayout.JAVA_BYTE));
    return version;
  }

  boolean checkId(SegmentVersion version, int id) {
    byte answer = cache.probe(version, id);
    CompletableFuture<Boolean> result =
        answer == SegmentCache.NOT_CACHED
            ? cache.load(version, id)
            : CompletableFuture.completedFuture(answer == SegmentCache.PRESENT);
    runTasks();
    assertThat(result.isDone()).isTrue();
    return result.join();
  }

  long getMissCount() {
    return cache.getStatistics().missCount();
  }

  void runMaintenance() {
    cache.runMaintenance();
    runTasks();
  }

  void runTasks() {
    while (!tasks.isEmpty()) {
      tasks.remove().run();
    }
    assertThat(openBufferCount).isZero();
  }

  @Override
  public CompletableFuture<FetchedRange> fetch(
      String objectKey,
      long offset,
      int length,
      Priority priority,
      Consumer<MemorySegment> verifier) {
    if (refusesPrefetch && priority == Priority.PREFETCH) {
      return CompletableFuture.failedFuture(
          new RoostException(ErrorCode.OVERLOADED, "The queue is full"));
    }
    readCount++;
    readBytes += length;
    MemorySegment bytes = MemorySegment.ofArray(objects.get(objectKey)).asSlice(offset, length);
    return CompletableFuture.supplyAsync(
        () -> {
          if (readError != null) {
            throw new RoostException(readError, "injected failure");
          }
          try {
            verifier.accept(bytes);
          } catch (CorruptDataException failure) {
            throw new RoostException(ErrorCode.CORRUPT_DATA, objectKey, failure);
          }
          openBufferCount++;
          return new FetchedRange() {
            @Override
            public MemorySegment getBytes() {
              return bytes;
            }

            @Override
            public void close() {
              openBufferCount--;
            }
          };
        },
        readExecutor);
  }

  @Override
  public int getReaderCount() {
    return 1;
  }

  @Override
  public boolean ownsSlot(int slot) {
    return ownedSlots.test(slot);
  }

  @Override
  public void sendHint(WarmHint hint) {
    sentHints.add(hint);
  }
}
