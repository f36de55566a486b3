package io.roost.cache.load;

import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.storage.SegmentVersion;
import java.lang.foreign.MemorySegment;

/** A read of one verifiable byte range of a version's object. */
public sealed interface RangeRequest permits PageRequest, DirectoryRequest {
  SegmentVersion version();

  Priority priority();

  /** Returns the probes that wait for the range, and those of the next seconds. */
  double expectedHits();

  int getOffset();

  int getLength();

  /** Throws a {@code CorruptDataException} unless every page and directory in it is intact. */
  void verifyBytes(MemorySegment bytes);

  /** Returns the longest verifiable prefix of at most {@code maxLength}, or else the shortest. */
  RangeRequest getPrefix(int maxLength);
}
