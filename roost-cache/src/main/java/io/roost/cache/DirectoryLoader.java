package io.roost.cache;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.roost.bitmap.PageDirectory;
import io.roost.cache.load.DirectoryRequest;
import io.roost.cache.load.PageSource;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.protocol.Partitioning;
import io.roost.storage.SegmentVersion;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads and caches page directories, one read for all waiters. Confined to the cache thread. */
final class DirectoryLoader {
  /** An object up to this size is read whole, which spares the second request for 1.5 ms. */
  private static final int MAX_WHOLE_OBJECT_BYTES = 128 << 10;

  /**
   * A verified directory.
   *
   * @param object the whole object with unverified pages, if it was read with the directory
   */
  record LoadedDirectory(PageDirectory directory, @Nullable MemorySegment object) {}

  private final PageSource pageSource;
  private final Executor cacheThread;
  private final Cache<SegmentVersion, PageDirectory> directories;
  private final Map<SegmentVersion, CompletableFuture<LoadedDirectory>> pendingReads =
      new HashMap<>();

  DirectoryLoader(PageSource pageSource, Executor cacheThread, long capacityBytes) {
    this.pageSource = pageSource;
    this.cacheThread = cacheThread;
    int entryOverheadBytes = 240;
    directories =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumWeight(capacityBytes)
            .<SegmentVersion, PageDirectory>weigher(
                (_, directory) -> entryOverheadBytes + directory.getHeapBytes())
            .build();
  }

  static boolean isReadWhole(SegmentVersion version) {
    return version.object().length() <= MAX_WHOLE_OBJECT_BYTES;
  }

  /** Returns the directory if it is cached. Any thread may call this. */
  @Nullable PageDirectory findDirectory(SegmentVersion version) {
    return directories.getIfPresent(version);
  }

  void retainDirectory(SegmentVersion version, PageDirectory directory) {
    directories.put(version, directory);
  }

  /** Runs {@code action} on the cache thread. Its argument is valid only during the call. */
  <T> CompletableFuture<T> loadDirectory(
      SegmentVersion version, Function<LoadedDirectory, CompletableFuture<T>> action) {
    PageDirectory directory = findDirectory(version);
    CompletableFuture<LoadedDirectory> loaded =
        directory != null
            ? CompletableFuture.completedFuture(new LoadedDirectory(directory, null))
            : pendingReads.computeIfAbsent(version, this::readDirectory);
    return loaded.thenCompose(action);
  }

  private CompletableFuture<LoadedDirectory> readDirectory(SegmentVersion version) {
    boolean isWhole = isReadWhole(version);
    var request = new DirectoryRequest(version, isWhole, Priority.CHECK);
    var result = new CompletableFuture<LoadedDirectory>();
    var _ =
        pageSource
            .readDirectory(request)
            .whenCompleteAsync(
                (range, failure) -> {
                  var _ = pendingReads.remove(version);
                  if (failure != null) {
                    result.completeExceptionally(failure);
                    return;
                  }
                  try (range) {
                    PageDirectory directory = request.parseDirectory(range.getBytes());
                    // The page table of a single partition is complete, so checks never need it
                    // again.
                    if (version.getLayout() != Partitioning.SINGLE_PARTITION) {
                      retainDirectory(version, directory);
                    }
                    result.complete(
                        new LoadedDirectory(directory, isWhole ? range.getBytes() : null));
                  }
                },
                cacheThread);
    return result;
  }
}
