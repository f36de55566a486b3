package io.roost.bench.workload;

/** Validates benchmark settings. */
public final class Arguments {
  private Arguments() {}

  /** Throws {@link IllegalArgumentException} unless {@code min <= value <= max}. */
  public static void checkRange(String name, Number value, long min, long max) {
    if (!(value.doubleValue() >= min && value.doubleValue() <= max)) {
      throw new IllegalArgumentException(
          name + " must be in " + min + ".." + max + ", but is " + value);
    }
  }
}
