package io.roost.bench.workload;

/** The start of a load of the next version of {@code segment}. */
public record Publish(long timeNanos, SyntheticSegment segment, Kind kind) {
  /** How a version is sent, and how many readers are then probed for it. */
  public enum Kind {
    /** A whole new set. Every reader is probed. */
    REPLACEMENT,
    /** An addition or a removal if the {@link Change} is one, or else a replacement. */
    UPDATE,
    /** A replacement of a segment that hardly any check uses. One reader is probed. */
    COLD_REPLACEMENT
  }
}
