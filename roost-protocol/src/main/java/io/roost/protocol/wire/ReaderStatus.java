package io.roost.protocol.wire;

import io.netty.buffer.ByteBuf;

/**
 * One reader's row of {@code roost status}. Counts are totals since the reader started.
 *
 * @param state a lower-case word, such as {@code serving} or {@code draining}
 * @param freshnessAgeMillis the age of the last successful catalog poll, or -1 if there is none
 * @param missCount the checks that waited for the store
 * @param release empty for a reader before 0.6.0
 */
public record ReaderStatus(
    String state,
    long uptimeMillis,
    long freshnessAgeMillis,
    long segmentCount,
    long residentBytes,
    long memoryLimitBytes,
    long cacheUsedBytes,
    long cacheCapacityBytes,
    long checkCount,
    long missCount,
    String release) {
  void writeTo(ByteBuf output) {
    Frames.writeString(output, state);
    output.writeLongLE(uptimeMillis).writeLongLE(freshnessAgeMillis).writeLongLE(segmentCount);
    output.writeLongLE(residentBytes).writeLongLE(memoryLimitBytes);
    output.writeLongLE(cacheUsedBytes).writeLongLE(cacheCapacityBytes);
    output.writeLongLE(checkCount).writeLongLE(missCount);
    Frames.writeString(output, release);
  }

  static ReaderStatus readFrom(ByteBuf input) {
    return new ReaderStatus(
        Frames.readString(input),
        input.readLongLE(),
        input.readLongLE(),
        input.readLongLE(),
        input.readLongLE(),
        input.readLongLE(),
        input.readLongLE(),
        input.readLongLE(),
        input.readLongLE(),
        input.readLongLE(),
        input.isReadable() ? Frames.readString(input) : "");
  }
}
