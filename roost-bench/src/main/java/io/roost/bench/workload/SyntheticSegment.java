package io.roost.bench.workload;

import static io.roost.bench.workload.ChunkVisitor.IDS_PER_CHUNK;
import static io.roost.bench.workload.ChunkVisitor.WORDS_PER_CHUNK;

import io.roost.bench.workload.Pattern.WordPattern;
import io.roost.protocol.Arguments;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;

/**
 * Every version of one generated segment, as a pure function of a seed. Thread-safe.
 *
 * <p>The id space is cut into equal cells. Each cell holds one extent (a cluster or a run; for an
 * even segment, the whole space) at a random offset. The extents, laid end to end, are the
 * positions of a {@link Pattern}. That is version 1. Each later version adds or removes a few ids:
 * see {@link ChangeHistory}.
 */
public final class SyntheticSegment {
  private final int index;
  private final String name;
  private final Shape shape;
  private final long cardinality;
  private final IdSpace idSpace;
  private final long extentSeed;
  private final ChangeHistory history;
  private final long extentCount;
  private final long extentLength;
  private final long cellLength;
  private final Pattern pattern;

  /** Creates a segment whose version 1 holds {@code cardinality} ids, at most 4/5 of the space. */
  public SyntheticSegment(
      int index, String name, Shape shape, long cardinality, IdSpace idSpace, long seed) {
    Arguments.checkRange("cardinality", cardinality, 1, idSpace.idCount() * 4 / 5);
    this.index = index;
    this.name = name;
    this.shape = shape;
    this.cardinality = cardinality;
    this.idSpace = idSpace;
    var random = new SplittableRandom(seed);
    extentSeed = random.nextLong();
    history = new ChangeHistory(this, random.nextLong());
    double membersPerExtent =
        switch (shape) {
          case EVEN -> (double) cardinality;
          case CLUSTERED -> 8 * Math.sqrt((double) cardinality);
          case RUNS -> 1_000 * StrictMath.pow(1_000, random.nextDouble());
        };
    double idsPerMember =
        switch (shape) {
          case EVEN -> Double.POSITIVE_INFINITY;
          case CLUSTERED -> 4 * StrictMath.pow(16, random.nextDouble());
          case RUNS -> 1;
        };
    extentCount = Math.max(1, (long) (cardinality / membersPerExtent));
    cellLength = idSpace.idCount() / extentCount;
    long wordsPerExtent = (long) Math.ceil(cardinality * idsPerMember / extentCount / Long.SIZE);
    extentLength = Math.min(wordsPerExtent, cellLength / Long.SIZE) * Long.SIZE;
    pattern =
        shape == Shape.RUNS
            ? new Pattern.Full(cardinality)
            : Pattern.createEven(random.nextLong(), cardinality, extentCount * extentLength);
  }

  /** Returns the index in {@link Dataset#getSegments}. */
  public int getIndex() {
    return index;
  }

  public String getName() {
    return name;
  }

  public IdSpace getIdSpace() {
    return idSpace;
  }

  public Shape getShape() {
    return shape;
  }

  /** Returns the cardinality of version 1. */
  public long getCardinality() {
    return cardinality;
  }

  public long getCardinality(long version) {
    return cardinality
        + Arrays.stream(getChangedIds(version)).map(id -> isInitialMember(id) ? -1 : 1).sum();
  }

  /** Answers in constant time. */
  public boolean contains(long version, long id) {
    return idSpace.contains(id)
        && isInitialMember(id) != (version > 1 && history.isInverted(version, id));
  }

  /** Returns the difference between {@code version}, which is at least 2, and the one before. */
  public Change getChange(long version) {
    return history.getChange(version);
  }

  /** Returns the ascending ids in which {@code version} differs from version 1. */
  public long[] getChangedIds(long version) {
    return LongStream.rangeClosed(2, version)
        .flatMap(each -> Arrays.stream(getChange(each).getIds()))
        .sorted()
        .toArray();
  }

  /** Returns, in constant time, the member of version 1 that has {@code rank} smaller members. */
  public long getMember(long rank) {
    long position = pattern.selectPosition(rank);
    long extent = extentCount == 1 ? 0 : position / extentLength;
    return getExtentStart(extent) + position - extent * extentLength;
  }

  /** Returns the member of version 1 at the quantile {@code fraction}, from 0 to 1. */
  public long getMemberAt(double fraction) {
    return getMember(Math.min(cardinality - 1, (long) (fraction * cardinality)));
  }

  /** Generates the content of {@code version}. */
  public void visitChunks(long version, ChunkVisitor visitor) {
    var changeApplier = new ChangeApplier(getChangedIds(version), visitor);
    if (isDense()) {
      visitDenseChunks(changeApplier);
    } else {
      visitSparseChunks(changeApplier);
    }
    changeApplier.emitRemainingChunks();
  }

  /** Returns whether {@link #fillChunk} is supported. */
  boolean isDense() {
    return pattern instanceof WordPattern;
  }

  /** Overwrites {@code words} with a chunk of version 1. */
  void fillChunk(int key, long[] words) {
    WordPattern source = (WordPattern) pattern;
    Arrays.fill(words, 0);
    long chunkStart = (long) key << 16;
    long chunkLast = chunkStart + IDS_PER_CHUNK - 1;
    long wordsPerExtent = extentLength / Long.SIZE;
    long lastExtent = Math.min(extentCount - 1, getCell(chunkLast));
    for (long extent = Math.max(0, getCell(chunkStart)); extent <= lastExtent; extent++) {
      long start = getExtentStart(extent);
      int shift = (int) (start & 63);
      long lastWord = Math.min(wordsPerExtent - 1, (chunkLast - start) >> 6);
      for (long word = Math.max(0, (chunkStart - start) >> 6); word <= lastWord; word++) {
        long bits = source.getWord(extent * wordsPerExtent + word);
        int target = (int) (((start - chunkStart) >> 6) + word);
        if (target >= 0) {
          words[target] |= bits << shift;
        }
        if (shift != 0 && target + 1 < WORDS_PER_CHUNK) {
          words[target + 1] |= bits >>> (Long.SIZE - shift);
        }
      }
    }
  }

  private void visitDenseChunks(ChunkVisitor visitor) {
    long[] words = new long[WORDS_PER_CHUNK];
    int key = 0;
    for (long extent = 0; extent < extentCount; extent++) {
      long start = getExtentStart(extent);
      int lastKey = (int) ((start + extentLength - 1) >>> 16);
      for (key = Math.max(key, (int) (start >>> 16)); key <= lastKey; key++) {
        fillChunk(key, words);
        visitor.visitWords(key, words);
      }
    }
  }

  private void visitSparseChunks(ChunkVisitor visitor) {
    char[] values = new char[(int) Math.min(cardinality, IDS_PER_CHUNK)];
    int key = (int) (getMember(0) >>> 16);
    int valueCount = 0;
    for (long rank = 0; rank < cardinality; rank++) {
      long id = getMember(rank);
      if (id >>> 16 != key) {
        visitor.visitValues(key, values, valueCount);
        key = (int) (id >>> 16);
        valueCount = 0;
      }
      values[valueCount++] = (char) id;
    }
    visitor.visitValues(key, values, valueCount);
  }

  private boolean isInitialMember(long id) {
    long extent = getCell(id);
    long offset = id - getExtentStart(extent);
    return extent < extentCount
        && offset >= 0
        && offset < extentLength
        && pattern.contains(extent * extentLength + offset);
  }

  private long getCell(long id) {
    return (id - idSpace.firstId()) / cellLength;
  }

  private long getExtentStart(long extent) {
    return idSpace.firstId()
        + extent * cellLength
        + Hashing.computeBounded(extentSeed, extent, cellLength - extentLength + 1);
  }

  @Override
  public String toString() {
    return name;
  }
}
