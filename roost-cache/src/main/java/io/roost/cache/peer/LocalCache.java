package io.roost.cache.peer;

import io.roost.bitmap.PageDirectory;
import io.roost.cache.load.RangeRequest;
import io.roost.storage.SegmentVersion;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** This reader's cache, as a {@link FillServer} uses it. No method blocks on I/O. */
public interface LocalCache {
  @Nullable PageDirectory findDirectory(SegmentVersion version);

  boolean hasPage(SegmentVersion version, int firstKey);

  /** Writes a cached page in its stored form, or returns false. */
  boolean copyPage(SegmentVersion version, int firstKey, MemorySegment destination);

  /** Returns whether the catalog or the segment's pointer names exactly {@code version}. */
  CompletableFuture<Boolean> confirmVersion(SegmentVersion version);

  /** Offers bytes of a confirmed version, which stay valid until the future completes. */
  CompletableFuture<Void> offerBytes(RangeRequest request, MemorySegment bytes);
}
