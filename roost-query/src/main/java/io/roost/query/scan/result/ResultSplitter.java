package io.roost.query.scan.result;

import io.roost.protocol.IdRange;
import io.roost.protocol.ResultPart;
import io.roost.query.scan.execution.LocalScan;
import io.roost.query.scan.execution.ResultChunk;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** Cuts a range into parts whose result counts differ by at most one. */
public final class ResultSplitter {
  /** The first id of a part: the result id with {@code rank} others before it in its chunk. */
  private record Boundary(int key, int rank) {}

  private final IdRange range;
  private final long totalCount;
  private final int partCount;
  private final Deque<Boundary> boundaries = new ArrayDeque<>();

  /** A result with fewer ids than {@code maxPartCount} gets one part an id, and at least one. */
  public ResultSplitter(IdRange range, int[] cardinalityByKey, int maxPartCount) {
    this.range = range;
    totalCount = Arrays.stream(cardinalityByKey).asLongStream().sum();
    partCount = Math.clamp(totalCount, 1, maxPartCount);
    int key = 0;
    long countBeforeKey = 0;
    for (int part = 1; part < partCount; part++) {
      while (countBeforeKey + cardinalityByKey[key] <= countIdsBefore(part)) {
        countBeforeKey += cardinalityByKey[key++];
      }
      boundaries.add(new Boundary(key, (int) (countIdsBefore(part) - countBeforeKey)));
    }
  }

  /** Evaluates only the chunks in which a part starts. */
  public List<ResultPart> findParts(LocalScan scan)
      throws InterruptedException, ExecutionException, IOException {
    var startIds = new ArrayList<>(List.of(range.from()));
    scan.visitChunks(
        boundaries.stream().map(start -> range.clipToKeys(start.key(), start.key())).toList(),
        chunk -> {
          long[] words = chunk.evaluateWords(range);
          while (!boundaries.isEmpty() && boundaries.getFirst().key() == chunk.getKey()) {
            int value = ResultChunk.selectBit(words, boundaries.removeFirst().rank());
            startIds.add(((long) chunk.getKey() << 16) + value);
          }
          return true;
        });
    startIds.add(range.to() + 1);
    var parts = new ArrayList<ResultPart>();
    for (int part = 0; part < partCount; part++) {
      var partRange = new IdRange(startIds.get(part), startIds.get(part + 1) - 1);
      parts.add(new ResultPart(partRange, countIdsBefore(part + 1) - countIdsBefore(part)));
    }
    return parts;
  }

  private long countIdsBefore(int part) {
    return totalCount * part / partCount;
  }
}
