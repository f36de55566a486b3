package io.roost.cli.options;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/**
 * When {@code bin/roost} began. The process's start would be too early, because a script may {@code
 * exec} the command after other loads.
 */
public final class LaunchTime {
  /** The launcher's wall clock, in Unix microseconds. */
  static final String PROPERTY = "roost.launch.micros";

  private LaunchTime() {}

  /** Returns that time as {@link System#nanoTime} would have, or else the current time. */
  public static long readNanos() {
    long nowMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    long ageMicros = Math.max(0, nowMicros - Long.getLong(PROPERTY, nowMicros));
    return System.nanoTime() - TimeUnit.MICROSECONDS.toNanos(ageMicros);
  }
}
