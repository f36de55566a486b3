package io.roost.faults.model;

import java.util.List;
import java.util.stream.LongStream;

/**
 * Computes expected answers by brute force. An answer is a count, or an order-sensitive 64-bit
 * digest of the returned membership flags or ids.
 */
public final class Oracle {
  private Oracle() {}

  /** Appends {@code value} to a digest that starts at 0. Uses the SplitMix64 finalizer. */
  public static long updateDigest(long digest, long value) {
    long hash = digest + (value + 1) * 0x9E3779B97F4A7C15L;
    hash = (hash ^ (hash >>> 30)) * 0xBF58476D1CE4E5B9L;
    hash = (hash ^ (hash >>> 27)) * 0x94D049BB133111EBL;
    return hash ^ (hash >>> 31);
  }

  /** Returns the answer to {@code query} when its operands hold {@code contents}. */
  public static long computeAnswer(Query query, List<Content> contents) {
    long[] operandWords = new long[contents.size()];
    long answer = 0;
    if (query.kind() == Query.Kind.EXPLAIN) {
      long resultWord = computeWord(query, contents, query.from(), operandWords);
      return LongStream.concat(LongStream.of(resultWord), LongStream.of(operandWords))
          .map(word -> (word >>> query.from()) & 1)
          .reduce(0, Oracle::updateDigest);
    }
    if (query.kind() == Query.Kind.CHECK || query.kind() == Query.Kind.BATCH) {
      for (long id : query.getIds()) {
        answer = updateDigest(answer, (computeWord(query, contents, id, operandWords) >>> id) & 1);
      }
      return answer;
    }
    for (long firstId = query.from() & -64; firstId <= query.to(); firstId += 64) {
      if (firstId % 65_536 == 0 && !coversChunk(contents, (int) (firstId >>> 16))) {
        firstId += 65_536 - 64;
        continue;
      }
      long word = computeWord(query, contents, firstId, operandWords);
      word &= -1L << Math.max(0, query.from() - firstId);
      word &= -1L >>> Math.max(0, firstId + 63 - query.to());
      if (query.kind() == Query.Kind.COUNT || query.kind() == Query.Kind.SPLIT) {
        answer += Long.bitCount(word);
      } else {
        for (; word != 0; word &= word - 1) {
          answer = updateDigest(answer, firstId + Long.numberOfTrailingZeros(word));
        }
      }
    }
    return answer;
  }

  private static boolean coversChunk(List<Content> contents, int key) {
    return contents.stream().anyMatch(content -> content.coversChunk(key));
  }

  private static long computeWord(
      Query query, List<Content> contents, long id, long[] operandWords) {
    for (int index = 0; index < operandWords.length; index++) {
      operandWords[index] = contents.get(index).getWord((int) (id >>> 6));
    }
    return query.formula().combineWords(operandWords);
  }
}
