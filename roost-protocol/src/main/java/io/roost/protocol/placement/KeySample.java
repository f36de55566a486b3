package io.roost.protocol.placement;

import java.util.Arrays;
import java.util.List;

/** A sample of one reader's probes, by chunk key. Each key stands for {@code probesPerKey}. */
public record KeySample(List<Integer> keys, int probesPerKey) {
  public static final KeySample EMPTY = new KeySample(List.of(), 1);

  /** Takes every n-th probe, and doubles n whenever it is full. Not thread-safe. */
  public static final class Sampler {
    private static final int MAX_KEY_COUNT = 256;

    private final int[] keys = new int[MAX_KEY_COUNT];
    private int keyCount;
    private int probesPerKey = 1;
    private double pendingCount;
    private long sequence;

    public void addProbes(int key, double probeCount) {
      for (pendingCount += probeCount; pendingCount >= probesPerKey; ) {
        pendingCount -= probesPerKey;
        keys[keyCount++] = key;
        if (keyCount == MAX_KEY_COUNT) {
          keyCount /= 2;
          probesPerKey = (int) Math.min(2L * probesPerKey, Integer.MAX_VALUE);
          for (int i = 0; i < keyCount; i++) {
            keys[i] = keys[2 * i + (int) (Topology.mixBits(sequence++) & 1)];
          }
        }
      }
    }

    /** Returns the sample since the last call. */
    public KeySample drainSample() {
      var sample = new KeySample(Arrays.stream(keys, 0, keyCount).boxed().toList(), probesPerKey);
      keyCount = 0;
      probesPerKey = 1;
      return sample;
    }
  }
}
