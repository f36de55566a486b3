package io.roost.cache;

import io.roost.cache.index.CachedPage;
import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.PageTable;
import io.roost.cache.load.LocalDisk;
import io.roost.cache.load.LocalDisk.Lookup;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.memory.PageStore;
import io.roost.storage.SegmentVersion;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Answers misses from the disk, without their pages and without the cache thread. That thread
 * counts the probes later, so that prefetch moves what deserves it to memory. Thread-safe.
 */
final class DiskLoader {
  /** The single probes of one tick that are counted. */
  private static final int MAX_UNCOUNTED_PROBES = 16_384;

  @SuppressWarnings("ArrayRecordComponent") // Probes are never compared.
  private record Probe(SegmentVersion version, int[] ids, boolean isWorthOpening) {}

  private final LocalDisk disk;
  private final CacheController controller;
  private final Executor cacheThread;
  private final Queue<Probe> uncountedProbes = new LinkedBlockingQueue<>(MAX_UNCOUNTED_PROBES);

  DiskLoader(LocalDisk disk, CacheController controller, Executor cacheThread) {
    this.disk = disk;
    this.controller = controller;
    this.cacheThread = cacheThread;
  }

  /** Answers from the disk, or else with {@code fallback}, to which a cancellation passes. */
  CompletableFuture<Boolean> load(
      SegmentVersion version, int id, Supplier<CompletableFuture<Boolean>> fallback) {
    int[] ids = {id};
    Lookup lookup = disk.probeIds(version, ids, true);
    if (lookup == null) {
      return fallback.get();
    }
    var result = new CompletableFuture<Boolean>();
    var _ =
        lookup
            .answers()
            .thenAccept(answers -> {
              if (answers[0] == PageStore.NOT_CACHED) {
                forwardResult(fallback.get(), Function.identity(), result);
              } else {
                var _ = uncountedProbes.offer(new Probe(version, ids, lookup.isWorthOpening()));
                result.complete(answers[0] == PageStore.PRESENT);
              }
            });
    return result;
  }

  /** As {@link #load}. {@code fallback} gets the ids that the disk has not answered. */
  CompletableFuture<boolean[]> loadAll(
      SegmentVersion version,
      int[] sortedIds,
      Function<int[], CompletableFuture<boolean[]>> fallback) {
    Lookup lookup = disk.probeIds(version, sortedIds, false);
    if (lookup == null) {
      return fallback.apply(sortedIds);
    }
    var result = new CompletableFuture<boolean[]>();
    var _ =
        lookup
            .answers()
            .thenAccept(answers -> {
              int[] answeredIds = selectIds(sortedIds, answers, true);
              if (answeredIds.length == sortedIds.length) {
                result.complete(mergeAnswers(answers, new boolean[0]));
              } else {
                forwardResult(
                    fallback.apply(selectIds(sortedIds, answers, false)),
                    loaded -> mergeAnswers(answers, loaded),
                    result);
              }
              if (answeredIds.length > 0) {
                var probe = new Probe(version, answeredIds, lookup.isWorthOpening());
                cacheThread.execute(() -> {
                  countProbe(probe);
                  controller.versions.prefetcher.startReads();
                });
              }
            });
    return result;
  }

  /** Call it on the cache thread, at each tick. */
  void countSingleProbes() {
    for (int count = uncountedProbes.size(); count > 0; count--) {
      countProbe(uncountedProbes.remove());
    }
  }

  private void countProbe(Probe probe) {
    int firstKey = probe.ids[0] >>> 16;
    int lastKey = probe.ids[probe.ids.length - 1] >>> 16;
    CachedVersion cached = controller.versions.getOrAddVersion(probe.version);
    if (!probe.isWorthOpening || cached.isOpening || cached.table.coversKeys(firstKey, firstKey)) {
      countIds(cached, probe.ids);
      return;
    }
    cached.isOpening = true;
    var _ =
        controller
            .versions
            .openVersion(
                probe.version,
                firstKey,
                lastKey,
                Priority.PREFETCH,
                opened -> countIds(opened, probe.ids),
                _ -> {})
            .whenComplete((_, _) -> cached.isOpening = false);
  }

  private void countIds(CachedVersion cached, int[] ids) {
    PageTable table = cached.table;
    boolean hasDistinctProbe = false;
    for (int start = 0, end = 0; start < ids.length; start = end) {
      int key = ids[start] >>> 16;
      int entry = table.findEntry(key);
      boolean isInPage = table.isPage(entry) && key >= table.getFirstKey(entry);
      CachedPage page = isInPage ? table.getOrCreatePage(entry) : null;
      for (int lastKey = page == null ? key : page.lastKey;
          end < ids.length && ids[end] >>> 16 <= lastKey;
          end++) {
        hasDistinctProbe |= page != null && page.recordProbe(ids[end]);
      }
      if (page == null) {
        controller.counter.reportLoad(cached, end - start, end - start);
      } else {
        controller.counter.countNewProbes(page);
      }
    }
    controller.index.updateHeapBytes(cached);
    if (hasDistinctProbe) {
      controller.observeMiss(cached);
    }
  }

  private static int[] selectIds(int[] ids, byte[] answers, boolean isAnswered) {
    return IntStream.range(0, ids.length)
        .filter(i -> (answers[i] != PageStore.NOT_CACHED) == isAnswered)
        .map(i -> ids[i])
        .toArray();
  }

  private static boolean[] mergeAnswers(byte[] answers, boolean[] loaded) {
    boolean[] members = new boolean[answers.length];
    for (int i = 0, loadedIndex = 0; i < answers.length; i++) {
      members[i] =
          answers[i] == PageStore.NOT_CACHED
              ? loaded[loadedIndex++]
              : answers[i] == PageStore.PRESENT;
    }
    return members;
  }

  private static <T> void forwardResult(
      CompletableFuture<T> source, Function<T, T> mapper, CompletableFuture<T> target) {
    var _ =
        source.whenComplete((value, failure) -> {
          if (failure == null) {
            target.complete(mapper.apply(value));
          } else {
            target.completeExceptionally(failure);
          }
        });
    var _ = target.handle((_, failure) -> failure != null && source.cancel(false));
  }
}
