package io.roost.cache.disk;

import io.roost.storage.SegmentVersion;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableSet;
import java.util.concurrent.ConcurrentSkipListSet;
import org.jspecify.annotations.Nullable;

/** The extents on disk. Thread-safe, and lookups take no lock. Collections are live views. */
final class ExtentIndex {
  private final NavigableSet<Extent> extents = new ConcurrentSkipListSet<>(Extent.ORDER);
  private long usedBytes;
  private int extentCount;

  /** Returns the extents that together hold the range, or an empty list if any byte is missing. */
  List<Extent> findExtents(SegmentVersion version, int offset, int length) {
    List<Extent> found = new ArrayList<>(2);
    for (int position = offset; position < offset + length; ) {
      Extent extent = findOverlap(version, position, 1);
      if (extent == null || extent.isDamaged) {
        return List.of();
      }
      found.add(extent);
      position = extent.getEndOffset();
    }
    return List.copyOf(found);
  }

  /** Returns the last extent that holds any byte of the range, or null. */
  @Nullable Extent findOverlap(SegmentVersion version, int offset, int length) {
    var lastByte = new Extent(version, offset + length - 1, 1);
    Extent extent = extents.floor(lastByte);
    return extent != null && extent.hasSameObject(lastByte) && extent.getEndOffset() > offset
        ? extent
        : null;
  }

  @Nullable Extent findDirectory(SegmentVersion version) {
    return findOverlap(version, version.object().directoryOffset(), 1);
  }

  boolean hasExtent(Extent extent) {
    return extents.contains(extent);
  }

  Collection<Extent> getExtents() {
    return extents;
  }

  Collection<Extent> getObjectExtents(SegmentVersion version) {
    return extents.subSet(new Extent(version, 0, 0), new Extent(version, Integer.MAX_VALUE, 0));
  }

  /** Returns the extents of all versions of {@code segment}, and of names with the same hash. */
  Collection<Extent> getSegmentExtents(String segment) {
    return extents.subSet(
        new Extent(segment.hashCode(), Long.MIN_VALUE, 0, 0),
        new Extent(segment.hashCode(), Long.MAX_VALUE, Integer.MAX_VALUE, 0));
  }

  /** Returns false if an extent of another length is already listed at the same offset. */
  synchronized boolean addExtent(Extent extent) {
    if (extents.add(extent)) {
      usedBytes += Extent.getDiskBytes(extent.length);
      extentCount++;
    }
    return extents.tailSet(extent).first().length == extent.length;
  }

  synchronized void removeExtent(Extent extent) {
    // Another extent may have replaced this one at its offset.
    if (!extent.equals(extents.floor(extent))) {
      return;
    }
    extents.remove(extent);
    usedBytes -= Extent.getDiskBytes(extent.length);
    extentCount--;
    Extent last =
        extents.floor(new Extent(extent.segmentHash, extent.objectHash, Integer.MAX_VALUE, 0));
    if (last != null && last.hasSameObject(extent)) {
      last.completeShareHash = 0;
    }
  }

  synchronized long getUsedBytes() {
    return usedBytes;
  }

  synchronized int getExtentCount() {
    return extentCount;
  }
}
