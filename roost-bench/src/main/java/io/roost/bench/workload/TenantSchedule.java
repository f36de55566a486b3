package io.roost.bench.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * When the rates of {@link TenantTraffic} change and its campaigns start. The constants are seconds
 * from the end of the warm-up. A measured period under 180 s shortens them in proportion, and a
 * longer one leaves time for faults after them. Immutable.
 */
final class TenantSchedule {
  static final double BURST_RATE_FACTOR = 2;

  private static final double LOW_RATE_FACTOR = 1.0 / 3;
  private static final double PEAK_PUBLISH_FACTOR = 2.5;
  private static final int FIRST_WAVE_START = 20;
  private static final int PUBLISH_PEAK_START = 40;
  private static final int PUBLISH_PEAK_END = 100;
  private static final int LOW_RATE_START = 110;
  private static final int BURST_START = 120;
  private static final int BURST_END = 150;
  private static final int FULL_LENGTH = 180;
  private static final int WAVE_INTERVAL = 60;
  private static final int WAVE_PHASE_LENGTH = 10;

  private final int warmUpSeconds;
  private final int measuredSeconds;
  private final Phase publishPeak;
  private final Phase lowRate;
  private final Phase burst;

  TenantSchedule(int warmUpSeconds, int measuredSeconds) {
    this.warmUpSeconds = warmUpSeconds;
    this.measuredSeconds = measuredSeconds;
    publishPeak = createPhase("publish peak", PUBLISH_PEAK_START, PUBLISH_PEAK_END);
    lowRate = createPhase("before the burst", LOW_RATE_START, BURST_START);
    burst = createPhase("burst", BURST_START, BURST_END);
  }

  private Phase createPhase(String name, int start, int end) {
    return new Phase(name, warmUpSeconds + scaleSeconds(start), warmUpSeconds + scaleSeconds(end));
  }

  private int scaleSeconds(int seconds) {
    return Math.ceilDiv(seconds * Math.min(measuredSeconds, FULL_LENGTH), FULL_LENGTH);
  }

  double getCheckRateFactor(long timeNanos) {
    if (burst.containsTime(timeNanos)) {
      return BURST_RATE_FACTOR;
    }
    return lowRate.containsTime(timeNanos) ? LOW_RATE_FACTOR : 1;
  }

  double getPublishRateFactor(long timeNanos) {
    return publishPeak.containsTime(timeNanos) ? PEAK_PUBLISH_FACTOR : 1;
  }

  /** A wave is a group of campaigns that start together. Wave 0 is the first measured one. */
  int getWaveStartSecond(int wave) {
    return warmUpSeconds + scaleSeconds(FIRST_WAVE_START) + wave * scaleSeconds(WAVE_INTERVAL);
  }

  /** Returns the latest wave that has started at {@code timeNanos}. */
  int findWave(long timeNanos) {
    int second = (int) TimeUnit.NANOSECONDS.toSeconds(timeNanos);
    return Math.floorDiv(second - getWaveStartSecond(0), scaleSeconds(WAVE_INTERVAL));
  }

  List<Phase> getPhases() {
    List<Phase> phases = new ArrayList<>(List.of(burst, lowRate, publishPeak));
    for (int wave = 0; getWaveStartSecond(wave) < warmUpSeconds + measuredSeconds; wave++) {
      int start = getWaveStartSecond(wave);
      phases.add(new Phase("campaign starts", start, start + scaleSeconds(WAVE_PHASE_LENGTH)));
    }
    return phases;
  }
}
