package io.roost.bench.valkey;

import io.roost.bench.workload.Query;
import io.roost.bench.workload.SyntheticSegment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;

/** Batches of an audience's members with the oracle's answers, computed before any timing. */
final class IdBatches {
  static final int BATCH_SIZE = 1_000;

  /** Enough that the probed cache lines exceed a processor's caches. */
  private static final int BATCH_COUNT = 4_000;

  @SuppressWarnings("ArrayRecordComponent")
  private record Batch(long[] ids, boolean[] expected) {}

  private final List<Batch> batches;
  private final AtomicLong nextIndex = new AtomicLong();

  /** Takes members of the first operand: random ones, or consecutive ones in id order. */
  IdBatches(Query query, boolean isShuffled, long seed) {
    SyntheticSegment audience = query.operands().getFirst();
    long cardinality = audience.getCardinality();
    long[] versions = query.operands().stream().mapToLong(_ -> 1).toArray();
    var random = new SplittableRandom(seed);
    long nextRank = random.nextLong(cardinality);
    batches = new ArrayList<>();
    while (batches.size() < BATCH_COUNT) {
      var batch = new Batch(new long[BATCH_SIZE], new boolean[BATCH_SIZE]);
      for (int index = 0; index < BATCH_SIZE; index++) {
        long rank = isShuffled ? random.nextLong(cardinality) : nextRank++ % cardinality;
        batch.ids[index] = audience.getMember(rank);
        batch.expected[index] = query.contains(versions, batch.ids[index]);
      }
      batches.add(batch);
    }
  }

  /** Checks the next batch, and returns whether every answer was right. Thread-safe. */
  boolean checkNextBatch(CheckSession session) throws IOException {
    Batch batch = batches.get((int) (nextIndex.getAndIncrement() % BATCH_COUNT));
    return Arrays.equals(session.checkIds(batch.ids), batch.expected);
  }
}
