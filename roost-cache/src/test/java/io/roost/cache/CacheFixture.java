package io.roost.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.CorruptDataException;
import io.roost.bitmap.IdSet;
import io.roost.bitmap.PageDirectory;
import io.roost.bitmap.SegmentObject;
import io.roost.cache.load.RangeFetcher;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.load.StorePageSource;
import io.roost.cache.memory.PageArena;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentRate;
import io.roost.protocol.placement.SegmentRule;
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
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** A cache over in-memory objects whose tasks and reads run only inside {@link #runTasks}. */
final class CacheFixture implements RangeFetcher {
  final Map<String, byte[]> objects = new HashMap<>();
  final SegmentCache cache;
  boolean refusesPrefetch;
  int readCount;
  long readBytes;
  int maxReadBytes;
  CompletableFuture<FetchedRange> lastRead;
  final List<Double> expectedHitsByRead = new ArrayList<>();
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

  /** Makes the cache that of the first of {@code readerCount} readers, with partitions of 1 MiB. */
  LocalAssignment assignFleet(int readerCount, Map<String, SegmentRule> rules, float standbyShare) {
    List<Member> members =
        IntStream.range(0, readerCount)
            .mapToObj(i -> new Member("reader-" + i, new HostPort("localhost", i + 1), i + 1, ""))
            .toList();
    var placement = new Placement(Assignment.createDefault(members, 0).target().topology(), rules);
    var assignment =
        new LocalAssignment(
            new Assignment(0, placement, placement, standbyShare), members.getFirst());
    cache.setAssignment(assignment);
    return assignment;
  }

  void assignFleet(int readerCount) {
    var _ = assignFleet(readerCount, Map.of(), 0);
  }

  CompletableFuture<Void> applyRate(SegmentVersion version, float rate) {
    return cache.applyRates(
        List.of(new SegmentRate(version.segment(), rate, rate, 100)), _ -> version);
  }

  /** Adds a segment with the content of {@code template}. */
  SegmentVersion copyObject(String segment, long number, SegmentVersion template) {
    var version = new SegmentVersion(segment, number, 0, 0, template.object());
    objects.put(version.getObjectKey(), objects.get(template.getObjectKey()));
    return version;
  }

  PageDirectory parseDirectory(SegmentVersion version) {
    return PageDirectory.parse(
        version.object(), getBytes(version).asSlice(version.object().directoryOffset()));
  }

  MemorySegment getBytes(SegmentVersion version) {
    return MemorySegment.ofArray(objects.get(version.getObjectKey()));
  }

  /** Returns the first keys of the version's pages. */
  IntStream streamPageKeys(SegmentVersion version) {
    PageDirectory directory = parseDirectory(version);
    return IntStream.range(0, directory.getPageCount()).map(directory::getFirstKey);
  }

  int[] listCachedKeys(SegmentVersion version) {
    return streamPageKeys(version).filter(key -> cache.hasPage(version, key)).toArray();
  }

  long getMissCount() {
    return cache.getStatistics().missCount();
  }

  void runMaintenance() {
    cache.runMaintenance();
    runTasks();
  }

  void runTicks(int tickCount) {
    IntStream.range(0, tickCount).forEach(_ -> runMaintenance());
  }

  int getTaskCount() {
    return tasks.size();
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
      double expectedHits,
      Consumer<MemorySegment> verifier) {
    if (refusesPrefetch && priority == Priority.PREFETCH) {
      return CompletableFuture.failedFuture(
          new RoostException(ErrorCode.OVERLOADED, "The queue is full"));
    }
    readCount++;
    expectedHitsByRead.add(expectedHits);
    readBytes += length;
    maxReadBytes = Math.max(maxReadBytes, length);
    MemorySegment bytes = MemorySegment.ofArray(objects.get(objectKey)).asSlice(offset, length);
    lastRead =
        CompletableFuture.supplyAsync(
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
    return lastRead;
  }
}
