package io.roost.bench.micro;

import io.roost.bitmap.Chunks;
import io.roost.bitmap.RoaringDecoder;
import io.roost.bitmap.SegmentObject;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.roaringbitmap.BitmapContainer;
import org.roaringbitmap.Container;
import org.roaringbitmap.RoaringBitmap;

/** Generates benchmark inputs and converts them to off-heap segment objects. */
final class BenchmarkSets {
  private BenchmarkSets() {}

  /**
   * Returns a set that holds each id of the first {@code keyCount} chunks with equal probability.
   */
  static RoaringBitmap generateUniformSet(int seed, double percent, int keyCount) {
    Container[] containers =
        IntStream.range(0, keyCount)
            .parallel()
            .mapToObj(key ->
                generateContainer(new SplittableRandom(((long) seed << 16) + key), percent / 100))
            .toArray(Container[]::new);
    var set = new RoaringBitmap();
    for (int key = 0; key < keyCount; key++) {
      if (!containers[key].isEmpty()) {
        set.append((char) key, containers[key]);
      }
    }
    // The copy lays the containers out in key order, as loading the set would.
    return set.clone();
  }

  static SegmentObject convertToObject(RoaringBitmap set) {
    byte[] serialized = new byte[set.serializedSizeInBytes()];
    set.serialize(ByteBuffer.wrap(serialized));
    try {
      var object =
          SegmentObject.encode(RoaringDecoder.open(() -> new ByteArrayInputStream(serialized)));
      MemorySegment memory = Arena.ofAuto().allocate(object.getBytes().byteSize(), Long.BYTES);
      return SegmentObject.parse(object.getDescriptor(), memory.copyFrom(object.getBytes()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static void checkCount(long actual, long expected) {
    if (actual != expected) {
      throw new IllegalStateException(
          "count is " + actual + ", but RoaringBitmap gives " + expected);
    }
  }

  private static Container generateContainer(SplittableRandom random, double probability) {
    long[] words = new long[Chunks.WORD_COUNT];
    // Gaps between members follow a geometric distribution.
    double gapScale = -1 / Math.log1p(-probability);
    long value = (long) (random.nextExponential() * gapScale);
    while (value < Chunks.MAX_CARDINALITY) {
      words[(int) (value >>> 6)] |= 1L << value;
      value += 1 + (long) (random.nextExponential() * gapScale);
    }
    return new BitmapContainer(words, -1).repairAfterLazy();
  }
}
