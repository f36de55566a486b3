package io.roost.cache.disk;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.bitmap.PageDirectory;
import io.roost.cache.load.DirectoryRequest;
import io.roost.cache.load.PageEntry;
import io.roost.cache.load.PageRequest;
import io.roost.cache.load.RangeFetcher;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.load.RangeRequest;
import io.roost.protocol.placement.LocalAssignment.Role;
import io.roost.protocol.placement.LocalAssignment.SegmentRoles;
import io.roost.storage.SegmentVersion;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** This reader's share of one version, and the reads that put it on disk. Not thread-safe. */
final class VersionShare {
  /** An object up to this size is one extent, with its directory. */
  static final int MAX_WHOLE_OBJECT_BYTES = 1 << 20;

  /** Added to every rate, so that segments without checks are ranked too, smallest first. */
  private static final double PRIOR_PROBE_RATE = 0.01;

  final SegmentVersion version;

  /** Expected hits per second and byte. */
  final float rank;

  private final SegmentRoles roles;

  /** A hash of the key ranges of which this reader is a replica. Only an empty share has 0. */
  private final int shareHash;

  private @Nullable PageDirectory directory;
  private final BitSet missingPages = new BitSet(0);

  VersionShare(SegmentVersion version, FillEnvironment environment) {
    this.version = version;
    ObjectDescriptor object = version.object();
    roles = environment.assignment().get().getRoles(version.segment(), version.chooseLayout());
    int hash = 0;
    for (int key = object.firstKey(); key <= object.lastKey(); key = roles.getLastKey(key) + 1) {
      if (roles.getRole(key, key) == Role.REPLICA) {
        hash = ((hash * 31 + key) * 65_599 + roles.getLastKey(key)) | Integer.MIN_VALUE;
      }
    }
    shareHash = hash;
    double probeRate =
        isEmpty()
            ? 0
            : environment.probeRates().applyAsDouble(version.segment()) + PRIOR_PROBE_RATE;
    rank = (float) (probeRate / roles.getReplicaCount() / Extent.getDiskBytes(object.length()));
  }

  boolean isEmpty() {
    return shareHash == 0;
  }

  /** Returns whether the share is known to be on disk, without reading the directory. */
  boolean isComplete(ExtentIndex index) {
    if (isEmpty()) {
      return true;
    }
    Extent extent = index.findDirectory(version);
    return extent != null && (isWholeObject() || extent.completeShareHash == shareHash);
  }

  /** Finds the missing pages, and marks the extents that hold no page of the share. */
  void setDirectory(PageDirectory pages, ExtentIndex index) {
    directory = pages;
    for (Extent extent : index.getObjectExtents(version)) {
      extent.isOutsideShare = extent.getEndOffset() <= version.object().directoryOffset();
    }
    for (int page = 0; page < pages.getPageCount(); page++) {
      if (roles.getRole(pages.getFirstKey(page), pages.getLastKey(page)) == Role.REPLICA) {
        Extent extent = index.findOverlap(version, pages.getOffset(page), 1);
        if (extent == null) {
          missingPages.set(page);
        } else {
          extent.isOutsideShare = false;
        }
      }
    }
    rankExtents(index);
    Extent extent = index.findDirectory(version);
    if (extent != null) {
      extent.completeShareHash = hasMissingPages() ? 0 : shareHash;
    }
  }

  void rankExtents(ExtentIndex index) {
    for (Extent extent : index.getObjectExtents(version)) {
      extent.rank = extent.isOutsideShare ? 0 : rank;
      extent.unlistedCount = 0;
    }
  }

  boolean hasMissingPages() {
    return !missingPages.isEmpty();
  }

  /** Returns the read of the directory, and after {@link #setDirectory} of the next pages. */
  RangeRequest takeNextRequest() {
    if (directory == null) {
      return new DirectoryRequest(version, isWholeObject(), Priority.SCAN);
    }
    int start = missingPages.nextSetBit(0);
    int end = start + 1;
    while (missingPages.get(end)
        && directory.getOffset(end + 1) - directory.getOffset(start) <= RangeFetcher.MAX_LENGTH) {
      end++;
    }
    missingPages.clear(start, end);
    return new PageRequest(version, PageEntry.listEntries(directory, start, end), Priority.SCAN);
  }

  private boolean isWholeObject() {
    return version.object().length() <= MAX_WHOLE_OBJECT_BYTES;
  }
}
