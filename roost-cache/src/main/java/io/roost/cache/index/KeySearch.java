package io.roost.cache.index;

/**
 * Finds a chunk key in the ascending last keys of a {@link PageTable}, without a branch that
 * depends on the key. The keys are cut into equal slots, at most one per entry. A lookup starts at
 * its slot's first entry, and takes as many binary steps as the fullest slot needs.
 */
final class KeySearch {
  /** Serves the tables of up to two entries, which most versions have. */
  private static final KeySearch ONE_STEP = new KeySearch(0, Character.SIZE, new char[1], 1);

  private final int firstKey;
  private final int slotShift;
  private final char[] firstEntries;
  private final int firstStep;

  private KeySearch(int firstKey, int slotShift, char[] firstEntries, int firstStep) {
    this.firstKey = firstKey;
    this.slotShift = slotShift;
    this.firstEntries = firstEntries;
    this.firstStep = firstStep;
  }

  /** The last of {@code lastKeys} must be {@link PageTable#MAX_KEY}. */
  static KeySearch create(char[] lastKeys) {
    if (lastKeys.length <= 2) {
      return ONE_STEP;
    }
    int firstKey = lastKeys[0];
    int keySpan = lastKeys[lastKeys.length - 2] - firstKey;
    int slotShift = Integer.SIZE - Integer.numberOfLeadingZeros(keySpan / lastKeys.length);
    char[] firstEntries = new char[(keySpan >>> slotShift) + 1];
    int maxDistance = 0;
    for (int slot = 0, entry = 0; slot < firstEntries.length; slot++) {
      firstEntries[slot] = (char) entry;
      int nextSlotKey = firstKey + ((slot + 1) << slotShift);
      while (entry < lastKeys.length - 1 && lastKeys[entry] < nextSlotKey) {
        entry++;
      }
      maxDistance = Math.max(maxDistance, entry - firstEntries[slot]);
    }
    return new KeySearch(firstKey, slotShift, firstEntries, Integer.highestOneBit(maxDistance));
  }

  /** Returns the index of the first of {@code lastKeys} that is at least {@code key}. */
  int findEntry(char[] lastKeys, int key) {
    int slot = Math.min(Math.max(key - firstKey, 0) >>> slotShift, firstEntries.length - 1);
    int entry = firstEntries[slot];
    for (int step = firstStep; step > 0; step >>>= 1) {
      entry += step & ((lastKeys[Math.min(entry + step, lastKeys.length) - 1] - key) >> 31);
    }
    return entry;
  }
}
