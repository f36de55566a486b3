package io.roost.cache.load;

import io.roost.bitmap.Page;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.storage.SegmentVersion;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** A read of one or more adjacent pages, of at most {@link RangeFetcher#MAX_LENGTH} bytes. */
public record PageRequest(SegmentVersion version, List<PageEntry> pages, Priority priority) {
  public int getOffset() {
    return pages.getFirst().offset();
  }

  public int getLength() {
    return pages.getLast().offset() + pages.getLast().length() - getOffset();
  }

  /** Throws a {@code CorruptDataException} unless {@code bytes} are the requested pages. */
  public void verifyPages(MemorySegment bytes) {
    for (PageEntry page : pages) {
      Page.verify(bytes, (long) page.offset() - getOffset(), page.length(), page.checksum());
    }
  }
}
