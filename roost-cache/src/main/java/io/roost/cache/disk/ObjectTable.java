package io.roost.cache.disk;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.locks.StampedLock;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A chained hash table of objects by segment, in primitive arrays, so that the garbage collector
 * does not visit each entry. Any thread may call {@link #findObject} and {@link #getObjectCount}.
 * Only the filler's thread calls the rest.
 *
 * <p>Invariant: {@link #findObject} never mixes the fields of two entries, which would attribute
 * one object's blocks to another. Changes hold the write lock, and allocate nothing meanwhile.
 */
final class ObjectTable {
  /** The sum over the arrays of a {@link Slab}. */
  private static final int ENTRY_BYTES = 37;

  private static final int ARRAY_HEADER_BYTES = 16;

  /** With the smallest entries, a full table has about three for each bucket. */
  private static final int HEAP_BYTES_PER_BUCKET = 128;

  private static final int SLAB_LENGTH = 1024;

  /** Entry 0 is never used. */
  private static final int NO_ENTRY = 0;

  /** {@link #SLAB_LENGTH} entries. See {@link DiskObject} for their fields. */
  static final class Slab {
    final char[] probedBlockCounts = new char[SLAB_LENGTH];
    final boolean[] probedFlags = new boolean[SLAB_LENGTH];
    final boolean[] retiringFlags = new boolean[SLAB_LENGTH];
    final byte[] sweepNumbers = new byte[SLAB_LENGTH];
    private final long[] segmentHashes = new long[SLAB_LENGTH];
    private final long[] objectHashes = new long[SLAB_LENGTH];
    private final long[] inlineRuns = new long[SLAB_LENGTH];
    private final int[] @Nullable [] runFields = new int[SLAB_LENGTH][];

    /** The next entry of the same bucket, or of the free list. */
    private final int[] nextEntries = new int[SLAB_LENGTH];
  }

  private final StampedLock lock = new StampedLock();
  private final int[] buckets;
  private final long maxHeapBytes;
  private volatile Slab[] slabs = {};
  private int endEntry = NO_ENTRY + 1;
  private int freeEntry = NO_ENTRY;
  private long heapBytes;
  private volatile int objectCount;

  ObjectTable(long maxHeapBytes) {
    buckets = new int[(int) (maxHeapBytes / HEAP_BYTES_PER_BUCKET) + 1];
    this.maxHeapBytes = maxHeapBytes - (long) buckets.length * Integer.BYTES;
  }

  int getObjectCount() {
    return objectCount;
  }

  /** Returns the part of its limit on the heap that the table takes. */
  double getHeapShare() {
    return (double) heapBytes / (double) maxHeapBytes;
  }

  @Nullable DiskObject findObject(ObjectId id) {
    long stamp = lock.tryOptimisticRead();
    int entry = findEntry(id, stamp);
    DiskObject object = entry == NO_ENTRY ? null : getObject(entry);
    if (lock.validate(stamp)) {
      return object;
    }
    stamp = lock.readLock();
    try {
      entry = findEntry(id, stamp);
      return entry == NO_ENTRY ? null : getObject(entry);
    } finally {
      lock.unlockRead(stamp);
    }
  }

  boolean hasSegment(long segmentHash) {
    int entry = buckets[getBucket(segmentHash)];
    while (entry != NO_ENTRY && getSlab(entry).segmentHashes[entry % SLAB_LENGTH] != segmentHash) {
      entry = getNext(entry);
    }
    return entry != NO_ENTRY;
  }

  List<DiskObject> listVersions(long segmentHash) {
    List<DiskObject> versions = new ArrayList<>(1);
    for (int entry = buckets[getBucket(segmentHash)]; entry != NO_ENTRY; entry = getNext(entry)) {
      if (getSlab(entry).segmentHashes[entry % SLAB_LENGTH] == segmentHash) {
        versions.add(getObject(entry));
      }
    }
    return versions;
  }

  /**
   * Passes on the objects with a run of at most {@code maxRank}, and allocates nothing for the
   * others. {@code action} may change or remove the object that it is given.
   */
  void forEachObject(IntSupplier maxRank, Consumer<DiskObject> action) {
    for (int firstEntry : buckets) {
      for (int entry = firstEntry, next; entry != NO_ENTRY; entry = next) {
        next = getNext(entry);
        Slab slab = getSlab(entry);
        int offset = entry % SLAB_LENGTH;
        if (DiskObject.findLowestRank(slab.inlineRuns[offset], slab.runFields[offset])
            <= maxRank.getAsInt()) {
          action.accept(getObject(entry));
        }
      }
    }
  }

  /** Adds or changes an entry, or removes it if {@code runs} is empty. */
  void putRuns(ObjectId id, List<BlockRun> runs, byte newSweepNumber) {
    int oldEntry = findEntry(id, lock.tryOptimisticRead());
    if (oldEntry != NO_ENTRY) {
      heapBytes -= countBytes(getSlab(oldEntry).runFields[oldEntry % SLAB_LENGTH]);
    } else if (runs.isEmpty()) {
      return;
    }
    if (runs.isEmpty()) {
      removeEntry(oldEntry, getBucket(id.segmentHash()));
      return;
    }
    long inlineRuns = DiskObject.packInlineRuns(id, runs);
    int[] runFields = inlineRuns == 0 ? DiskObject.packRunFields(runs) : null;
    heapBytes += countBytes(runFields);
    int entry = oldEntry == NO_ENTRY ? allocateEntry() : oldEntry;
    Slab slab = getSlab(entry);
    int offset = entry % SLAB_LENGTH;
    long stamp = lock.writeLock();
    slab.inlineRuns[offset] = inlineRuns;
    slab.runFields[offset] = runFields;
    if (oldEntry == NO_ENTRY) {
      slab.segmentHashes[offset] = id.segmentHash();
      slab.objectHashes[offset] = id.objectHash();
      slab.probedBlockCounts[offset] = 0;
      slab.probedFlags[offset] = false;
      slab.retiringFlags[offset] = false;
      slab.sweepNumbers[offset] = newSweepNumber;
      setNext(entry, buckets[getBucket(id.segmentHash())]);
      buckets[getBucket(id.segmentHash())] = entry;
    }
    lock.unlockWrite(stamp);
  }

  /** The result is arbitrary unless {@code stamp} is still valid afterwards. */
  private int findEntry(ObjectId id, long stamp) {
    int entry = buckets[getBucket(id.segmentHash())];
    for (; entry != NO_ENTRY && lock.validate(stamp); entry = getNext(entry)) {
      Slab slab = getSlab(entry);
      if (slab.objectHashes[entry % SLAB_LENGTH] == id.objectHash()
          && slab.segmentHashes[entry % SLAB_LENGTH] == id.segmentHash()) {
        return entry;
      }
    }
    return NO_ENTRY;
  }

  private int allocateEntry() {
    int previousCount = objectCount;
    objectCount = previousCount + 1;
    if (freeEntry != NO_ENTRY) {
      int entry = freeEntry;
      freeEntry = getNext(entry);
      return entry;
    }
    if (endEntry >= slabs.length * SLAB_LENGTH) {
      Slab[] grown = Arrays.copyOf(slabs, slabs.length + 1);
      grown[slabs.length] = new Slab();
      slabs = grown;
    }
    return endEntry++;
  }

  private void removeEntry(int entry, int bucket) {
    int previous = NO_ENTRY;
    for (int other = buckets[bucket]; other != entry; other = getNext(other)) {
      previous = other;
    }
    long stamp = lock.writeLock();
    if (previous == NO_ENTRY) {
      buckets[bucket] = getNext(entry);
    } else {
      setNext(previous, getNext(entry));
    }
    setNext(entry, freeEntry);
    getSlab(entry).runFields[entry % SLAB_LENGTH] = null;
    lock.unlockWrite(stamp);
    freeEntry = entry;
    int previousCount = objectCount;
    objectCount = previousCount - 1;
  }

  private static int countBytes(int @Nullable [] runFields) {
    return ENTRY_BYTES
        + (runFields == null ? 0 : ARRAY_HEADER_BYTES + runFields.length * Integer.BYTES);
  }

  private DiskObject getObject(int entry) {
    Slab slab = getSlab(entry);
    int offset = entry % SLAB_LENGTH;
    return new DiskObject(
        slab,
        offset,
        slab.segmentHashes[offset],
        slab.objectHashes[offset],
        slab.inlineRuns[offset],
        slab.runFields[offset]);
  }

  private Slab getSlab(int entry) {
    return slabs[entry / SLAB_LENGTH];
  }

  private int getNext(int entry) {
    return getSlab(entry).nextEntries[entry % SLAB_LENGTH];
  }

  private void setNext(int entry, int next) {
    getSlab(entry).nextEntries[entry % SLAB_LENGTH] = next;
  }

  private int getBucket(long segmentHash) {
    return Math.floorMod(segmentHash, buckets.length);
  }
}
