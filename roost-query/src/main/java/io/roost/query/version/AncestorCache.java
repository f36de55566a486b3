package io.roost.query.version;

import io.roost.protocol.TaggedVersion;
import io.roost.storage.metadata.VersionGaps;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A bounded set of the replaced versions from which a segment's current version is known to
 * descend. One thread at a time may call it, except for {@link #containsConfirmed}.
 *
 * <p>An entry is <em>confirmed</em> if the catalog has held it or a descendant. A restore that
 * loses it then takes the catalog back too, and the reload calls {@link #clear}. Any other entry is
 * <em>provisional</em>, and lasts only while each version seen is a proven successor of the last.
 *
 * <p>An entry is a 64-bit fingerprint, so a false match has a probability under 2^-40. It covers a
 * generation, whose increment removes entries, and the block of the current version's number, since
 * a jump to another block can declare earlier versions lost. Each bucket is in order of last use.
 */
final class AncestorCache {
  private static final int BUCKET_LENGTH = 8;
  private static final int INITIAL_CAPACITY = 1024;
  private static final int MAX_CAPACITY = 1 << 21;
  private static final int STRIPE_COUNT = 4096;

  private final long maxCapacity;
  private final int[] provisionalGenerations = new int[STRIPE_COUNT];
  private volatile AtomicLongArray slots = new AtomicLongArray(INITIAL_CAPACITY);
  private final AtomicLong generation = new AtomicLong();
  private long insertionCount;

  AncestorCache(long maxBytes) {
    this.maxCapacity = Math.min(maxBytes / Long.BYTES, MAX_CAPACITY);
  }

  long getHeapBytes() {
    return (long) Long.BYTES * slots.length();
  }

  /** Neither locks nor allocates. It may miss an entry that another thread is moving. */
  boolean containsConfirmed(String segment, long number, long tag, long currentVersion) {
    return containsFingerprint(computeFingerprint(segment, number, tag, currentVersion, true));
  }

  boolean contains(
      String segment, TaggedVersion version, long currentVersion, boolean isConfirmed) {
    return containsFingerprint(
        computeFingerprint(segment, version.number(), version.tag(), currentVersion, isConfirmed));
  }

  /** Adds an entry, or marks it as the most recently used one. */
  void add(String segment, TaggedVersion version, long currentVersion, boolean isConfirmed) {
    long fingerprint =
        computeFingerprint(segment, version.number(), version.tag(), currentVersion, isConfirmed);
    // Below the limit, a load of a quarter makes a full bucket rare.
    if (insertFingerprint(slots, fingerprint)
        && ++insertionCount > slots.length() / 4
        && 2L * slots.length() <= maxCapacity) {
      doubleCapacity();
    }
  }

  void removeProvisional(String segment) {
    provisionalGenerations[getStripe(segment)]++;
  }

  void clear() {
    generation.incrementAndGet();
  }

  private boolean containsFingerprint(long fingerprint) {
    AtomicLongArray table = slots;
    int start = getBucketStart(table, fingerprint);
    for (int index = start; index < start + BUCKET_LENGTH; index++) {
      if (table.get(index) == fingerprint) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code fingerprint} was absent. */
  private static boolean insertFingerprint(AtomicLongArray table, long fingerprint) {
    int start = getBucketStart(table, fingerprint);
    long displaced = fingerprint;
    for (int index = start; index < start + BUCKET_LENGTH; index++) {
      displaced = table.getAndSet(index, displaced);
      if (displaced == fingerprint) {
        return false;
      }
    }
    return true;
  }

  private void doubleCapacity() {
    var table = new AtomicLongArray(2 * slots.length());
    for (int index = slots.length() - 1; index >= 0; index--) {
      if (slots.get(index) != 0) {
        var _ = insertFingerprint(table, slots.get(index));
      }
    }
    slots = table;
  }

  private static int getBucketStart(AtomicLongArray table, long fingerprint) {
    return (int) fingerprint & (table.length() - BUCKET_LENGTH);
  }

  private static int getStripe(String segment) {
    return segment.hashCode() & (STRIPE_COUNT - 1);
  }

  /** Never returns 0, which marks an empty slot. */
  private long computeFingerprint(
      String segment, long number, long tag, long currentVersion, boolean isConfirmed) {
    long hash =
        mixValue(
            mixValue(1, generation.get()),
            isConfirmed ? Long.MIN_VALUE : provisionalGenerations[getStripe(segment)]);
    for (int index = 0; index < segment.length(); index++) {
      hash = mixValue(hash, segment.charAt(index));
    }
    hash = mixValue(hash, VersionGaps.getContiguousStart(currentVersion));
    return mixValue(mixValue(mixValue(hash, number), tag), 0) | 1;
  }

  private static long mixValue(long hash, long value) {
    long product = (hash + value) * 0x9E3779B97F4A7C15L;
    return product ^ (product >>> 32);
  }
}
