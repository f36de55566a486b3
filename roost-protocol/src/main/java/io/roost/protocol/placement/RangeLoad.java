package io.roost.protocol.placement;

/**
 * What range slots are balanced by.
 *
 * @param bytes the stored bytes of the local segments. A scheme without any ignores them.
 */
public record RangeLoad(KeyDistribution probes, KeyDistribution bytes) {
  public static final RangeLoad UNIFORM =
      new RangeLoad(KeyDistribution.UNIFORM, KeyDistribution.UNIFORM);

  public RangeLoad withProbes(KeyDistribution newProbes) {
    return new RangeLoad(newProbes, bytes);
  }
}
