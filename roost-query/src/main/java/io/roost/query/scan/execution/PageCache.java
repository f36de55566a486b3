package io.roost.query.scan.execution;

import io.roost.bitmap.PageDirectory;
import io.roost.cache.SegmentCache;
import io.roost.storage.SegmentVersion;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.CompletableFuture;

/** The methods of {@link SegmentCache} that scans use, so that tests can control eviction. */
public interface PageCache {
  CompletableFuture<PageDirectory> getDirectory(SegmentVersion version);

  boolean hasPage(SegmentVersion version, int firstKey);

  boolean copyPage(SegmentVersion version, int firstKey, MemorySegment destination);

  void offerPage(SegmentVersion version, PageDirectory directory, int index, MemorySegment page);

  static PageCache of(SegmentCache cache) {
    return new PageCache() {
      @Override
      public CompletableFuture<PageDirectory> getDirectory(SegmentVersion version) {
        return cache.getDirectory(version);
      }

      @Override
      public boolean hasPage(SegmentVersion version, int firstKey) {
        return cache.hasPage(version, firstKey);
      }

      @Override
      public boolean copyPage(SegmentVersion version, int firstKey, MemorySegment destination) {
        return cache.copyPage(version, firstKey, destination);
      }

      @Override
      public void offerPage(
          SegmentVersion version, PageDirectory directory, int index, MemorySegment page) {
        cache.offerPage(version, directory, index, page);
      }
    };
  }
}
