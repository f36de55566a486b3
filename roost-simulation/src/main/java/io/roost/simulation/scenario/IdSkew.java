package io.roost.simulation.scenario;

import java.util.Locale;
import java.util.random.RandomGenerator;

/**
 * How checks are spread over the id range. Positions are fractions of that range.
 *
 * @param width the mean distance from the highest id, or the width of the band
 * @param start where the band starts
 */
public record IdSkew(Kind kind, double width, double start) {
  public static final IdSkew UNIFORM = new IdSkew(Kind.UNIFORM, 1, 0);

  private static final double BAND_SHARE = 0.9;

  public enum Kind {
    UNIFORM,
    /**
     * The rate falls exponentially from the highest id, as when ids follow the order of sign-up.
     */
    RECENT,
    /** Nine checks in ten go to one narrow range. */
    BAND
  }

  static IdSkew generate(Kind kind, RandomGenerator random) {
    return switch (kind) {
      case UNIFORM -> UNIFORM;
      case RECENT -> new IdSkew(kind, Scenario.sampleLogUniform(random, 0.02, 0.2), 0);
      case BAND -> new IdSkew(kind, 0.02, random.nextDouble(0.98));
    };
  }

  double samplePosition(RandomGenerator random) {
    return switch (kind) {
      case UNIFORM -> random.nextDouble();
      case RECENT -> Math.nextDown(1.0) - random.nextExponential() * width % 1;
      case BAND ->
          random.nextDouble() < BAND_SHARE ? start + random.nextDouble(width) : random.nextDouble();
    };
  }

  /** Returns the share of the checks below {@code position}. */
  double getShareBelow(double position) {
    return switch (kind) {
      case UNIFORM -> position;
      case RECENT ->
          (Math.exp((position - 1) / width) - Math.exp(-1 / width)) / (1 - Math.exp(-1 / width));
      case BAND ->
          BAND_SHARE * Math.clamp((position - start) / width, 0, 1) + (1 - BAND_SHARE) * position;
    };
  }

  @Override
  public String toString() {
    return kind == Kind.UNIFORM
        ? "uniform ids"
        : "%s ids (%.1f%%)".formatted(kind.name().toLowerCase(Locale.ROOT), 100 * width);
  }
}
