package io.roost.cache.load;

import io.roost.bitmap.Page;
import io.roost.bitmap.PageDirectory;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.storage.SegmentVersion;
import java.lang.foreign.MemorySegment;

/**
 * A read of a version's page directory.
 *
 * @param includesPages whether the read starts at offset 0. The cache verifies those pages itself.
 */
public record DirectoryRequest(
    SegmentVersion version, boolean includesPages, Priority priority, double expectedHits)
    implements RangeRequest {
  public DirectoryRequest(SegmentVersion version, boolean includesPages, Priority priority) {
    this(version, includesPages, priority, priority.getDefaultHits());
  }

  @Override
  public int getOffset() {
    return includesPages ? 0 : version.object().directoryOffset();
  }

  @Override
  public int getLength() {
    return version.object().directoryOffset() + version.object().directoryLength() - getOffset();
  }

  /** Throws a {@code CorruptDataException} unless {@code bytes} end with the directory. */
  public PageDirectory parseDirectory(MemorySegment bytes) {
    return PageDirectory.parse(
        version.object(), bytes.asSlice((long) version.object().directoryOffset() - getOffset()));
  }

  @Override
  public void verifyBytes(MemorySegment bytes) {
    PageDirectory directory = parseDirectory(bytes);
    for (int i = 0; includesPages && i < directory.getPageCount(); i++) {
      Page.verify(bytes, directory.getOffset(i), directory.getLength(i), directory.getChecksum(i));
    }
  }

  @Override
  public DirectoryRequest getPrefix(int maxLength) {
    return this;
  }
}
