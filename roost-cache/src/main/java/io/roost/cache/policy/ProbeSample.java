package io.roost.cache.policy;

import java.util.SplittableRandom;

/**
 * A uniform sample of fixed size of recent probes, each with its segment and a rank. It covers the
 * current period and the one before. Thread-safe.
 */
final class ProbeSample {
  private static final int CAPACITY = 2048;

  interface Visitor {
    void visitEntry(String segment, int rank, long probeCount);
  }

  /** Each entry stands for {@code step} probes, which doubles whenever the arrays are full. */
  private static final class Period {
    final String[] segments = new String[CAPACITY];
    final short[] ranks = new short[CAPACITY];
    int entryCount;
    long step = 1;
    long remainingSkipCount;
  }

  private final SplittableRandom random = new SplittableRandom(0);
  private Period previous = new Period();
  private Period current = new Period();

  synchronized void addProbes(String segment, int rank, int probeCount) {
    Period period = current;
    // Random gaps keep a periodic pattern of segments from aliasing.
    for (period.remainingSkipCount -= probeCount;
        period.remainingSkipCount < 0;
        period.remainingSkipCount += random.nextLong(1, 2 * period.step)) {
      period.segments[period.entryCount] = segment;
      period.ranks[period.entryCount++] = (short) rank;
      if (period.entryCount == CAPACITY) {
        period.entryCount /= 2;
        period.step *= 2;
        for (int i = 0; i < period.entryCount; i++) {
          int keptIndex = 2 * i + random.nextInt(2);
          period.segments[i] = period.segments[keptIndex];
          period.ranks[i] = period.ranks[keptIndex];
        }
      }
    }
  }

  synchronized void startPeriod() {
    previous = current;
    current = new Period();
  }

  synchronized void visitEntries(Visitor visitor) {
    for (Period period : new Period[] {previous, current}) {
      for (int i = 0; i < period.entryCount; i++) {
        visitor.visitEntry(period.segments[i], period.ranks[i], period.step);
      }
    }
  }
}
