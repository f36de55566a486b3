package io.roost.bench.workload;

import java.util.concurrent.TimeUnit;

/** Seconds {@code startSecond..endSecond - 1} of a run, in which the traffic is not steady. */
public record Phase(String name, int startSecond, int endSecond) {
  public boolean containsSecond(long second) {
    return second >= startSecond && second < endSecond;
  }

  boolean containsTime(long timeNanos) {
    return containsSecond(TimeUnit.NANOSECONDS.toSeconds(timeNanos));
  }
}
