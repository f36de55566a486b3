package io.roost.faults.model;

import java.util.List;
import java.util.stream.IntStream;

/**
 * A test segment. Its chunks surround the ids 0, 2^31 and 2^32, so that all segments overlap and
 * the edges of the id space are in use.
 *
 * @param chunkRadius the number of chunks on each side of those ids
 */
public record Segment(int index, String name, int chunkRadius) {
  /** The segments below this index have 8 chunks. */
  public static final int SMALL_COUNT = 24;

  /** The segments below this index fit in the readers' caches together. */
  public static final int HOT_COUNT = 36;

  /** The index of the one segment above 64 MiB, which readers place by id range. */
  public static final int HUGE_INDEX = 39;

  public static final List<Segment> ALL =
      IntStream.rangeClosed(0, HUGE_INDEX).mapToObj(Segment::createSegment).toList();

  private static Segment createSegment(int index) {
    if (index < SMALL_COUNT) {
      return new Segment(index, "small-" + index, 2);
    }
    if (index < HOT_COUNT) {
      return new Segment(index, "medium-" + index, 32);
    }
    return index < HUGE_INDEX
        ? new Segment(index, "large-" + index, 512)
        : new Segment(index, "huge-" + index, 4096);
  }

  /** Returns whether a run simulates no time for this segment, which thus sees only clock jumps. */
  public boolean hasRealTimeRetention() {
    return index % 4 == 1;
  }

  boolean coversChunk(int key) {
    return (key + chunkRadius) % 32_768 < 2 * chunkRadius;
  }
}
