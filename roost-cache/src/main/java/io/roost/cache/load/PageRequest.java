package io.roost.cache.load;

import io.roost.bitmap.Page;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.storage.SegmentVersion;
import java.lang.foreign.MemorySegment;
import java.util.List;

/**
 * A read of one or more adjacent pages, of at most {@link RangeFetcher#MAX_LENGTH} bytes.
 *
 * @param expectedHits the probes that wait for the pages, and those of the next seconds
 */
public record PageRequest(
    SegmentVersion version, List<PageEntry> pages, Priority priority, double expectedHits)
    implements RangeRequest {
  public PageRequest(SegmentVersion version, List<PageEntry> pages, Priority priority) {
    this(version, pages, priority, priority.getDefaultHits());
  }

  @Override
  public int getOffset() {
    return pages.getFirst().offset();
  }

  @Override
  public int getLength() {
    return pages.getLast().offset() + pages.getLast().length() - getOffset();
  }

  @Override
  public void verifyBytes(MemorySegment bytes) {
    for (PageEntry page : pages) {
      Page.verify(bytes, (long) page.offset() - getOffset(), page.length(), page.checksum());
    }
  }

  @Override
  public PageRequest getPrefix(int maxLength) {
    int end = 1;
    while (end < pages.size()
        && pages.get(end).offset() + pages.get(end).length() - getOffset() <= maxLength) {
      end++;
    }
    return slice(0, end);
  }

  /**
   * Returns the request for the pages after {@code getPrefix(length)}, of which there must be one.
   */
  public PageRequest skipBytes(int length) {
    return slice(getPrefix(length).pages.size(), pages.size());
  }

  /** Returns the request for the pages from {@code start} to before {@code end}. */
  public PageRequest slice(int start, int end) {
    return new PageRequest(version, pages.subList(start, end), priority, expectedHits);
  }
}
