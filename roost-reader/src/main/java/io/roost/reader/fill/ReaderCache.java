package io.roost.reader.fill;

import com.github.benmanes.caffeine.cache.AsyncLoadingCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.roost.bitmap.PageDirectory;
import io.roost.cache.SegmentCache;
import io.roost.cache.load.PageEntry;
import io.roost.cache.load.PageRequest;
import io.roost.cache.load.RangeRequest;
import io.roost.cache.peer.LocalCache;
import io.roost.protocol.RoostException;
import io.roost.query.version.CompactMetadataStore;
import io.roost.query.version.VersionResolver;
import io.roost.storage.SegmentVersion;
import io.roost.storage.VirtualThreads;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.store.ObjectStore;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Connects a {@link FillServer} to the cache, which is created later because it loads through that
 * server.
 *
 * <p>A version that no poll has shown yet is confirmed by a pointer read that the resolver never
 * sees. So a fill can start to warm a version, but cannot cause a switch to it.
 */
final class ReaderCache implements LocalCache {
  private static final int MAX_CONFIRMATION_COUNT = 256;
  private static final Duration CONFIRMATION_LIFETIME = Duration.ofSeconds(10);

  /** {@code warmer} receives each version that a peer names before a poll does. */
  record Services(SegmentCache cache, VersionResolver resolver, Consumer<SegmentVersion> warmer) {}

  final CompletableFuture<Services> services = new CompletableFuture<>();
  private final MetadataReader metadata;
  private final AsyncLoadingCache<SegmentVersion, Boolean> confirmations;

  ReaderCache(ObjectStore pointerStore) {
    metadata = new MetadataReader(new CompactMetadataStore(pointerStore));
    confirmations =
        Caffeine.newBuilder()
            .executor(VirtualThreads::startThread)
            .maximumSize(MAX_CONFIRMATION_COUNT)
            .expireAfterWrite(CONFIRMATION_LIFETIME)
            .buildAsync(this::confirmWithPointer);
  }

  @Override
  public @Nullable PageDirectory findDirectory(SegmentVersion version) {
    return getCache().findDirectory(version);
  }

  @Override
  public boolean hasPage(SegmentVersion version, int firstKey) {
    return getCache().hasPage(version, firstKey);
  }

  @Override
  public boolean copyPage(SegmentVersion version, int firstKey, MemorySegment destination) {
    return getCache().copyPage(version, firstKey, destination);
  }

  @Override
  public CompletableFuture<Boolean> confirmVersion(SegmentVersion version) {
    SegmentVersion latest = services.resultNow().resolver.findLatestVersion(version.segment());
    return latest != null && latest.version() < version.version()
        ? confirmations.get(version)
        : CompletableFuture.completedFuture(version.equals(latest));
  }

  @Override
  public CompletableFuture<Void> offerBytes(RangeRequest request, MemorySegment bytes) {
    // A directory enters the cache through its own load, which shares the caller's store read.
    return getCache()
        .getDirectory(request.version())
        .thenCompose(directory -> offerPages(request, directory, bytes));
  }

  /** The bytes were verified against the sender's entries, so those must be the directory's. */
  private CompletableFuture<Void> offerPages(
      RangeRequest request, PageDirectory directory, MemorySegment bytes) {
    if (request instanceof PageRequest(var version, List<PageEntry> pages, _, _)) {
      int start = directory.findCeilingPage(pages.getFirst().firstKey());
      int end = Math.min(directory.getPageCount(), start + pages.size());
      if (pages.equals(PageEntry.listEntries(directory, start, end))) {
        return getCache().offerPeerPages(version, directory, start, bytes);
      }
    }
    return CompletableFuture.allOf();
  }

  private boolean confirmWithPointer(SegmentVersion version) {
    boolean isConfirmed;
    try {
      isConfirmed =
          metadata
              .readPointer(version.segment())
              .pointer()
              .findRecord(version.version())
              .filter(record -> version.equals(record.data()))
              .isPresent();
    } catch (RoostException _) {
      return false; // The next poll shows the version.
    }
    if (isConfirmed) {
      services.resultNow().warmer.accept(version);
    }
    return isConfirmed;
  }

  private SegmentCache getCache() {
    return services.resultNow().cache;
  }
}
