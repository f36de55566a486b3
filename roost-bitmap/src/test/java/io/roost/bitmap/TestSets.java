package io.roost.bitmap;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.roaringbitmap.ArrayContainer;
import org.roaringbitmap.BitmapContainer;
import org.roaringbitmap.Container;
import org.roaringbitmap.ContainerPointer;
import org.roaringbitmap.RoaringBitmap;

/** Generates sets by shape, and converts between Roost's types and the RoaringBitmap oracle. */
final class TestSets {
  /** The keys around ids 0, 65,536, 2^31 and 2^32 - 1. */
  static final int[] EDGE_KEYS = {0, 1, 0x7FFF, 0x8000, 0xFFFF};

  enum Shape {
    EMPTY,
    SINGLE_VALUE,
    EDGE_VALUES,
    SMALL_ARRAY,
    LARGE_ARRAY,
    CLUSTERED_ARRAY,
    LARGEST_ARRAY,
    SMALLEST_BITMAP,
    DENSE_BITMAP,
    SHORT_RUNS,
    LONG_RUNS,
    ALMOST_FULL,
    FULL
  }

  private TestSets() {}

  /** Returns a generator with a new seed, or with the one given as -Droost.seed. */
  static SplittableRandom createRandom() {
    long seed = Long.getLong("roost.seed", System.nanoTime());
    System.out.println("Replay with -Droost.seed=" + seed);
    return new SplittableRandom(seed);
  }

  static <T> T pickElement(SplittableRandom random, T[] elements) {
    return elements[random.nextInt(elements.length)];
  }

  static RoaringBitmap generateChunk(SplittableRandom random, Shape shape, int key) {
    var set = new RoaringBitmap();
    long base = (long) key << 16;
    switch (shape) {
      case EMPTY -> {}
      case SINGLE_VALUE -> addValues(random, set, base, 65536, 1);
      case EDGE_VALUES -> set.add((int) base, (int) base + 63, (int) base + 64, (int) base + 65535);
      case SMALL_ARRAY -> addValues(random, set, base, 65536, random.nextInt(2, 100));
      case LARGE_ARRAY -> addValues(random, set, base, 65536, random.nextInt(100, 4096));
      case CLUSTERED_ARRAY -> addValues(random, set, base + 30_000L * random.nextInt(3), 3000, 500);
      case LARGEST_ARRAY -> addValues(random, set, base, 65536, 4096);
      case SMALLEST_BITMAP -> addValues(random, set, base, 65536, 4097);
      case DENSE_BITMAP -> addValues(random, set, base, 65536, random.nextInt(5000, 40000));
      case SHORT_RUNS -> addRuns(random, set, base, random.nextInt(1, 2 << random.nextInt(10)), 12);
      case LONG_RUNS -> addRuns(random, set, base, random.nextInt(1, 6), 20000);
      case ALMOST_FULL -> {
        set.add(base, base + 65536);
        set.remove((int) base + random.nextInt(65536));
      }
      case FULL -> set.add(base, base + 65536);
    }
    return set;
  }

  static RoaringBitmap generateSet(SplittableRandom random, int... keys) {
    var set = new RoaringBitmap();
    for (int key : keys) {
      set.or(generateChunk(random, pickElement(random, Shape.values()), key));
    }
    return set;
  }

  /** Returns a set of many pages: scattered ids, the edge keys and a range of adjacent keys. */
  static RoaringBitmap generateMixedSet(SplittableRandom random) {
    int firstKey = random.nextInt(65000);
    RoaringBitmap set = generateSet(random, random.ints(50, firstKey, firstKey + 70).toArray());
    set.or(generateSet(random, EDGE_KEYS));
    set.add(random.ints(random.nextInt(8000)).sorted().toArray());
    return set;
  }

  /** Views {@code set} as an {@link IdSet} that writes every chunk as words, or as values. */
  static IdSet convertToIdSet(RoaringBitmap set, boolean asWords) {
    return new IdSet() {
      @Override
      public long getCardinality() {
        return set.getLongCardinality();
      }

      @Override
      public void writeTo(ChunkSink sink) throws IOException {
        long[] words = new long[1024];
        for (ContainerPointer pointer = set.getContainerPointer();
            pointer.getContainer() != null;
            pointer.advance()) {
          Container container = pointer.getContainer();
          if (asWords) {
            Arrays.fill(words, 0);
            container.copyBitmapTo(words, 0);
            sink.writeWords(pointer.key(), words);
          } else {
            char[] values = new char[container.getCardinality()];
            var iterator = container.getCharIterator();
            for (int i = 0; i < values.length; i++) {
              values[i] = iterator.next();
            }
            sink.writeValues(pointer.key(), values, values.length);
          }
        }
      }
    };
  }

  static SegmentObject encodeObject(RoaringBitmap set) {
    return SegmentObject.encode(convertToIdSet(set, true));
  }

  static byte[] serializePortable(RoaringBitmap set) {
    byte[] bytes = new byte[set.serializedSizeInBytes()];
    set.serialize(ByteBuffer.wrap(bytes));
    return bytes;
  }

  /** Returns a sink that appends to {@code target}. */
  static ChunkSink createSink(RoaringBitmap target) {
    return new ChunkSink() {
      @Override
      public void writeWords(int key, long[] words) {
        appendContainer(key, new BitmapContainer(words.clone(), -1).repairAfterLazy());
      }

      @Override
      public void writeValues(int key, char[] values, int count) {
        appendContainer(key, new ArrayContainer(Arrays.copyOf(values, count)));
      }

      private void appendContainer(int key, Container container) {
        if (!container.isEmpty()) {
          target.append((char) key, container);
        }
      }
    };
  }

  static void assertSameIds(IdSet actual, RoaringBitmap expected) throws IOException {
    var content = new RoaringBitmap();
    actual.writeTo(createSink(content));
    assertThat(content).isEqualTo(expected);
    assertThat(actual.getCardinality()).isEqualTo(expected.getLongCardinality());
  }

  private static void addValues(
      SplittableRandom random, RoaringBitmap set, long base, int span, int count) {
    while (set.getCardinality() < count) {
      set.add((int) base + random.nextInt(span));
    }
  }

  private static void addRuns(
      SplittableRandom random, RoaringBitmap set, long base, int runCount, int maxLength) {
    for (int i = 0; i < runCount; i++) {
      int first = random.nextInt(65530);
      set.add(base + first, base + Math.min(65536, first + random.nextInt(4, maxLength)));
    }
  }
}
