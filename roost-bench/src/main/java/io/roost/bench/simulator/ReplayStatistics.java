package io.roost.bench.simulator;

import io.roost.bench.workload.CheckKind;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** The counts of one simulated design after the warm-up. */
public final class ReplayStatistics {
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final SimulationSettings settings;
  private final long[] checksByWindow;
  private final double[] missesByWindow;
  private final double[] missesByKind = new double[CheckKind.values().length];
  private double readCount;
  private double readBytes;

  ReplayStatistics(SimulationSettings settings) {
    this.settings = settings;
    checksByWindow =
        new long
            [(int) Math.ceilDiv(settings.getEndNanos() - settings.getWarmUpNanos(), WINDOW_NANOS)];
    missesByWindow = new double[checksByWindow.length];
  }

  @SuppressWarnings("EnumOrdinal")
  void recordCheck(long timeNanos, CheckKind kind, double missCount) {
    if (timeNanos >= settings.getWarmUpNanos()) {
      int window = (int) ((timeNanos - settings.getWarmUpNanos()) / WINDOW_NANOS);
      checksByWindow[window]++;
      missesByWindow[window] += missCount;
      missesByKind[kind.ordinal()] += missCount;
    }
  }

  void recordRead(long timeNanos, int byteCount, double weight) {
    if (timeNanos >= settings.getWarmUpNanos()) {
      readCount += weight;
      readBytes += weight * byteCount;
    }
  }

  /** Returns the share of checks that waited for the store. */
  public double getMissRatio() {
    return dividePerCheck(Arrays.stream(missesByWindow).sum());
  }

  /** Returns the part of {@link #getMissRatio} that checks of one kind contribute. */
  @SuppressWarnings("EnumOrdinal")
  public double getMissRatio(CheckKind kind) {
    return dividePerCheck(missesByKind[kind.ordinal()]);
  }

  /** Returns the miss ratio of every 10 s. */
  public double[] getWindowMissRatios() {
    return IntStream.range(0, checksByWindow.length)
        .mapToDouble(i -> missesByWindow[i] / checksByWindow[i])
        .toArray();
  }

  public double getReadsPerCheck() {
    return dividePerCheck(readCount);
  }

  public double getReadBytesPerCheck() {
    return dividePerCheck(readBytes);
  }

  private double dividePerCheck(double count) {
    return count / Arrays.stream(checksByWindow).sum();
  }
}
