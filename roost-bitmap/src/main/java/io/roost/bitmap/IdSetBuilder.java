package io.roost.bitmap;

import static io.roost.bitmap.BuilderStripe.STRIPE_COUNT;
import static io.roost.bitmap.BuilderStripe.getStripe;

import java.io.IOException;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Collects unsigned ids, in any order and with repeats, from any number of threads.
 *
 * <p>A chunk takes at most 8 KiB of heap however often its ids repeat, so no set needs more than
 * about 550 MiB.
 *
 * <p>Invariant: a chunk is accessed only under the lock of its stripe. The stripe is the low byte
 * of the chunk key, so ids crowded into a narrow range still spread over many locks. A batch is
 * grouped by stripe first and takes each lock once.
 */
public final class IdSetBuilder {
  /** The batch size at which {@link #addAll(int[], int, int)} is fastest. */
  public static final int BATCH_SIZE = 1 << 16;

  /** Below this many added ids, {@link #build} stays on the calling thread. */
  private static final int MIN_PARALLEL_ID_COUNT = 1 << 20;

  private final @Nullable MutableChunk[] chunks = new MutableChunk[Chunks.KEY_COUNT];
  private final BuilderStripe[] stripes = new BuilderStripe[STRIPE_COUNT];
  private final LongAdder batchedIdCount = new LongAdder();
  private final AtomicBoolean built = new AtomicBoolean();

  public IdSetBuilder() {
    Arrays.setAll(stripes, index -> new BuilderStripe(chunks, index));
  }

  /** Adds one id. Batches are many times faster. */
  public void add(int id) {
    addToStripe(getStripe(id >>> 16), new int[] {id}, 0, 1);
  }

  /** Adds {@code count} ids from index {@code offset} on. The array is not changed or retained. */
  public void addAll(int[] ids, int offset, int count) {
    Objects.checkFromIndexSize(offset, count, ids.length);
    batchedIdCount.add(count);
    int[] groupedIds = new int[Math.min(count, BATCH_SIZE)];
    for (int remaining = count; remaining > 0; remaining -= BATCH_SIZE) {
      int start = offset + count - remaining;
      addBatch(ids, start, start + Math.min(remaining, BATCH_SIZE), groupedIds);
    }
  }

  /** Adds every id of {@code ids}. */
  public void addAll(IdSet ids) throws IOException {
    ids.writeTo(asSink());
  }

  /** Adds the chunk {@code key}, given as in {@link ChunkSink#writeWords}. */
  public void addWords(int key, long[] words) {
    updateChunk(key, chunk -> chunk.addWords(words));
  }

  /** Adds the chunk {@code key}, given as in {@link ChunkSink#writeValues}. */
  public void addValues(int key, char[] values, int count) {
    updateChunk(key, chunk -> chunk.addValues(values, 0, count));
  }

  private ChunkSink asSink() {
    return new ChunkSink() {
      @Override
      public void writeWords(int key, long[] words) {
        addWords(key, words);
      }

      @Override
      public void writeValues(int key, char[] values, int count) {
        addValues(key, values, count);
      }
    };
  }

  /** Removes every id of {@code ids} from the ids added so far. */
  public void removeAll(IdSet ids) throws IOException {
    ids.writeTo(
        new ChunkSink() {
          private final long[] scratchWords = new long[Chunks.WORD_COUNT];

          @Override
          public void writeWords(int key, long[] words) {
            updateChunk(key, chunk -> chunk.removeWords(words));
          }

          @Override
          public void writeValues(int key, char[] values, int count) {
            Arrays.fill(scratchWords, 0);
            Chunks.setBits(scratchWords, values, count);
            writeWords(key, scratchWords);
          }
        });
  }

  /** Returns the set, which takes over the builder's memory. Later changes to the builder throw. */
  public IdSet build() {
    if (built.getAndSet(true)) {
      throw createBuiltException();
    }
    IntStream indexes = IntStream.range(0, STRIPE_COUNT);
    if (batchedIdCount.sum() >= MIN_PARALLEL_ID_COUNT) {
      return new BuiltSet(
          chunks,
          indexes.parallel().mapToLong(i -> normalizeStripe(i, new long[Chunks.WORD_COUNT])).sum());
    }
    long[] scratchWords = new long[Chunks.WORD_COUNT];
    return new BuiltSet(chunks, indexes.mapToLong(i -> normalizeStripe(i, scratchWords)).sum());
  }

  private void addBatch(int[] ids, int start, int end, int[] groupedIds) {
    int[] bounds = BuilderStripe.computeBucketBounds(ids, start, end, 16);
    for (int i = start; i < end; i++) {
      groupedIds[bounds[getStripe(ids[i] >>> 16) + 1]++] = ids[i];
    }
    // A random odd stride visits every stripe, and keeps threads from queueing behind each other.
    int stripe = ThreadLocalRandom.current().nextInt(STRIPE_COUNT);
    int stride = ThreadLocalRandom.current().nextInt(STRIPE_COUNT) | 1;
    for (int i = 0; i < STRIPE_COUNT; i++, stripe = getStripe(stripe + stride)) {
      if (bounds[stripe] < bounds[stripe + 1]) {
        addToStripe(stripe, groupedIds, bounds[stripe], bounds[stripe + 1]);
      }
    }
  }

  private void addToStripe(int stripe, int[] ids, int start, int end) {
    synchronized (stripes[stripe]) {
      checkNotBuilt();
      stripes[stripe].addIds(ids, start, end);
    }
  }

  private void updateChunk(int key, Consumer<MutableChunk> update) {
    Objects.checkIndex(key, Chunks.KEY_COUNT);
    synchronized (stripes[getStripe(key)]) {
      checkNotBuilt();
      update.accept(stripes[getStripe(key)].flushAndGetChunk(key));
    }
  }

  private long normalizeStripe(int stripe, long[] scratchWords) {
    synchronized (stripes[stripe]) {
      return stripes[stripe].normalizeChunks(scratchWords);
    }
  }

  private void checkNotBuilt() {
    if (built.get()) {
      throw createBuiltException();
    }
  }

  private static IllegalStateException createBuiltException() {
    return new IllegalStateException("build() was already called on this builder");
  }

  private static final class BuiltSet implements IdSet {
    private final @Nullable MutableChunk[] chunks;
    private final long cardinality;

    BuiltSet(@Nullable MutableChunk[] chunks, long cardinality) {
      this.chunks = chunks;
      this.cardinality = cardinality;
    }

    @Override
    public long getCardinality() {
      return cardinality;
    }

    @Override
    public void writeTo(ChunkSink sink) throws IOException {
      for (int key = 0; key < Chunks.KEY_COUNT; key++) {
        MutableChunk chunk = chunks[key];
        if (chunk != null) {
          chunk.writeTo(key, sink);
        }
      }
    }
  }
}
