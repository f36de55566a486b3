package io.roost.protocol.placement;

import io.netty.buffer.ByteBuf;
import io.roost.protocol.Arguments;
import java.util.Arrays;

/**
 * How probes are spread over the chunk keys: evenly within each of a few intervals. The shares add
 * up to less than 1 if some probes have no lasting location. Immutable.
 */
public final class KeyDistribution {
  public static final int KEY_COUNT = 1 << Short.SIZE;
  public static final KeyDistribution UNIFORM = new KeyDistribution(new int[1], new float[] {1});

  private final int[] firstKeys;
  private final float[] shares;

  /** The share of the keys before each interval. */
  private final double[] shareSums;

  /** Takes the intervals in ascending order, from key 0. */
  public KeyDistribution(int[] firstKeys, float[] shares) {
    this.firstKeys = Arrays.copyOf(firstKeys, shares.length + 1);
    this.firstKeys[shares.length] = KEY_COUNT;
    this.shares = shares;
    shareSums = new double[shares.length + 1];
    Arguments.checkRange("the first key", this.firstKeys[0], 0, 0);
    for (int i = 0; i < shares.length; i++) {
      if (this.firstKeys[i] >= this.firstKeys[i + 1] || !(shares[i] > 0 && shares[i] <= 1)) {
        throw Arguments.createError("interval " + i + " is empty or has share " + shares[i]);
      }
      shareSums[i + 1] = shareSums[i] + shares[i];
    }
  }

  public static KeyDistribution readFrom(ByteBuf input) {
    int[] firstKeys = new int[input.readUnsignedShortLE()];
    float[] shares = new float[firstKeys.length];
    for (int i = 0; i < shares.length; i++) {
      firstKeys[i] = input.readUnsignedShortLE();
      shares[i] = input.readFloatLE();
    }
    var distribution = new KeyDistribution(firstKeys, shares);
    return Arrays.equals(shares, UNIFORM.shares) ? UNIFORM : distribution;
  }

  public void writeTo(ByteBuf output) {
    output.writeShortLE(shares.length);
    for (int i = 0; i < shares.length; i++) {
      output.writeShortLE(firstKeys[i]).writeFloatLE(shares[i]);
    }
  }

  public double getShare(int firstKey, int lastKey) {
    return getShareBelow(lastKey + 1) - getShareBelow(firstKey);
  }

  /** Returns whether the two give some key shares that differ by over a quarter. */
  public boolean differsFrom(KeyDistribution other) {
    return exceeds(other) || other.exceeds(this);
  }

  private boolean exceeds(KeyDistribution other) {
    for (int i = 0; i < shares.length; i++) {
      if (shares[i] > 1.25 * other.getShare(firstKeys[i], firstKeys[i + 1] - 1)) {
        return true;
      }
    }
    return false;
  }

  private double getShareBelow(int key) {
    int found = Arrays.binarySearch(firstKeys, Math.min(key, KEY_COUNT));
    if (found >= 0) {
      return shareSums[found];
    }
    int i = -found - 2;
    return shareSums[i]
        + (double) shares[i] * (key - firstKeys[i]) / (firstKeys[i + 1] - firstKeys[i]);
  }
}
