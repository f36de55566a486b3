package io.roost.cache.load;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.roost.bitmap.CorruptDataException;
import io.roost.bitmap.Page;
import io.roost.bitmap.PageDirectory;
import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.MetadataBudget;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.storage.SegmentVersion;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Reads and caches page directories, one read for all waiters. Confined to the cache thread. */
public final class DirectoryLoader {
  private static final int ENTRY_OVERHEAD_BYTES = 240;

  /**
   * A verified directory.
   *
   * @param object the whole object with unverified pages, if it was read with the directory
   */
  public record LoadedDirectory(PageDirectory directory, @Nullable MemorySegment object) {
    /** Passes each page of {@code object} that verifies, with its index. */
    public void forEachIntactPage(ObjIntConsumer<MemorySegment> consumer) {
      for (int i = 0; object != null && i < directory.getPageCount(); i++) {
        MemorySegment page = object.asSlice(directory.getOffset(i), directory.getLength(i));
        try {
          Page.verify(page, 0, directory.getLength(i), directory.getChecksum(i));
        } catch (CorruptDataException _) {
          // A query that needs the page reads it again, and then reports the corruption.
          continue;
        }
        consumer.accept(page, i);
      }
    }
  }

  private record Waiter<T>(Function<LoadedDirectory, T> action, CompletableFuture<T> result) {
    void runAction(LoadedDirectory loaded) {
      try {
        result.complete(action.apply(loaded));
      } catch (RuntimeException | Error failure) {
        result.completeExceptionally(failure);
      }
    }
  }

  /** It includes the priority, so that a check never waits behind a prefetch. */
  private record ReadKey(SegmentVersion version, Priority priority) {}

  private final PageSource pageSource;
  private final Executor cacheThread;
  private final Cache<SegmentVersion, PageDirectory> directories;
  private final MetadataBudget budget;
  private final Map<ReadKey, List<Waiter<?>>> pendingReads = new HashMap<>();

  public DirectoryLoader(PageSource pageSource, Executor cacheThread, MetadataBudget budget) {
    this.budget = budget;
    this.pageSource = pageSource;
    this.cacheThread = cacheThread;
    directories =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(budget.getDirectoryLimitBytes())
            .<SegmentVersion, PageDirectory>weigher(
                (_, directory) -> ENTRY_OVERHEAD_BYTES + directory.getHeapBytes())
            .build();
  }

  /** Returns the directory if it is cached. Any thread may call this. */
  public @Nullable PageDirectory findDirectory(SegmentVersion version) {
    return directories.getIfPresent(version);
  }

  /** Caches the directory if the budget allows. Any thread may call this. */
  public void retainDirectory(SegmentVersion version, PageDirectory directory) {
    directories.policy().eviction().orElseThrow().setMaximum(budget.getDirectoryLimitBytes());
    directories.put(version, directory);
    updateHeapBytes();
  }

  public void removeDirectory(SegmentVersion version) {
    directories.invalidate(version);
    updateHeapBytes();
  }

  /**
   * Runs {@code action} on the cache thread. Its argument is valid only during the call.
   *
   * @param probeRate the probes per second that need the directory, which rank its store read
   */
  public <T> CompletableFuture<T> loadDirectory(
      SegmentVersion version,
      Priority priority,
      double probeRate,
      Function<LoadedDirectory, T> action) {
    PageDirectory directory = findDirectory(version);
    var waiter = new Waiter<>(action, new CompletableFuture<>());
    if (directory != null) {
      budget.setDirectoryReadCount(pendingReads.size());
      waiter.runAction(new LoadedDirectory(directory, null));
    } else {
      pendingReads
          .computeIfAbsent(new ReadKey(version, priority), key -> readDirectory(key, probeRate))
          .add(waiter);
      budget.setDirectoryReadCount(pendingReads.size());
    }
    return waiter.result;
  }

  /**
   * Drops the actions whose futures were cancelled, because no budget covers what they retain. The
   * first of each read stays, so that callers with timeouts below the store's latency fill the
   * cache.
   */
  public void removeCancelledWaiters() {
    for (List<Waiter<?>> waiters : pendingReads.values()) {
      waiters.subList(1, waiters.size()).removeIf(waiter -> waiter.result.isCancelled());
    }
  }

  private List<Waiter<?>> readDirectory(ReadKey key, double probeRate) {
    var request =
        new DirectoryRequest(
            key.version,
            CachedVersion.isReadWhole(key.version),
            key.priority,
            key.priority.getDefaultHits() + PageLoader.HORIZON_SECONDS * probeRate);
    List<Waiter<?>> waiters = new ArrayList<>();
    var _ =
        pageSource
            .readRange(request)
            .whenCompleteAsync(
                (range, failure) -> {
                  pendingReads.remove(key);
                  budget.setDirectoryReadCount(pendingReads.size());
                  if (failure != null) {
                    waiters.forEach(waiter -> waiter.result.completeExceptionally(failure));
                    return;
                  }
                  try (range) {
                    MemorySegment bytes = range.getBytes();
                    var loaded =
                        new LoadedDirectory(
                            request.parseDirectory(bytes), request.includesPages() ? bytes : null);
                    waiters.forEach(waiter -> waiter.runAction(loaded));
                  } catch (RuntimeException error) {
                    waiters.forEach(waiter -> waiter.result.completeExceptionally(error));
                  }
                },
                cacheThread);
    return waiters;
  }

  private void updateHeapBytes() {
    budget.setDirectoryBytes(
        directories.policy().eviction().orElseThrow().weightedSize().orElseThrow());
  }
}
