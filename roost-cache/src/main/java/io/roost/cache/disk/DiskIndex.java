package io.roost.cache.disk;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The objects on disk, in a hash table by segment. Any thread may call {@link #findObject} and the
 * getters, which take no lock. Only the filler's thread calls the rest.
 *
 * <p>Invariant: a block's reference count is the number of runs here that contain it. A run is a
 * statement about immutable objects, so it never becomes false. Its blocks can only be overwritten,
 * which verification detects.
 */
final class DiskIndex {
  /** With the smallest entries, a full index has about two for each bucket. */
  private static final int HEAP_BYTES_PER_BUCKET = 128;

  final BlockTable blocks;

  /** The objects whose runs differ from those in the {@link IndexLog}. */
  final Set<ObjectId> changedObjects = new HashSet<>();

  /** New entries get this {@link DiskObject#sweepNumber}. */
  byte sweepNumber;

  /** The blocks of the runs of each rank, of which a run without blocks counts one. */
  private final long[] blockCountsByRank = new long[VersionShare.RANK_COUNT];

  private final AtomicReferenceArray<@Nullable DiskObject> buckets;
  private final long maxHeapBytes;
  private long heapBytes;
  private volatile int objectCount;

  DiskIndex(int maxBlockCount, long maxHeapBytes) {
    blocks = new BlockTable(maxBlockCount);
    buckets = new AtomicReferenceArray<>((int) (maxHeapBytes / HEAP_BYTES_PER_BUCKET) + 1);
    this.maxHeapBytes = maxHeapBytes - (long) buckets.length() * Integer.BYTES;
  }

  int getObjectCount() {
    return objectCount;
  }

  /** Returns the part of its limit on the heap that the index takes. */
  double getHeapShare() {
    return (double) heapBytes / (double) maxHeapBytes;
  }

  long getBlockCount(int rank) {
    return blockCountsByRank[rank];
  }

  @Nullable DiskObject findObject(ObjectId id) {
    DiskObject object = buckets.get(getBucket(id.segmentHash()));
    while (object != null
        && (object.objectHash != id.objectHash() || object.segmentHash != id.segmentHash())) {
      object = object.next;
    }
    return object;
  }

  List<BlockRun> getRuns(ObjectId id) {
    DiskObject object = findObject(id);
    return object == null ? List.of() : object.getRuns();
  }

  List<DiskObject> listVersions(long segmentHash) {
    List<DiskObject> versions = new ArrayList<>();
    for (var object = buckets.get(getBucket(segmentHash)); object != null; object = object.next) {
      if (object.segmentHash == segmentHash) {
        versions.add(object);
      }
    }
    return versions;
  }

  /** {@code action} may change or remove the object that it is given. */
  void forEachObject(Consumer<DiskObject> action) {
    for (int bucket = 0; bucket < buckets.length(); bucket++) {
      for (var object = buckets.get(bucket); object != null; object = object.next) {
        action.accept(object);
      }
    }
  }

  /** Adds {@code run}, instead of whatever holds its positions. */
  void addRun(ObjectId id, BlockRun run) {
    List<BlockRun> added = new ArrayList<>(List.of(run));
    List<BlockRun> removed = new ArrayList<>();
    for (BlockRun other : getRuns(id)) {
      if (other.firstPosition() <= run.lastPosition()
          && run.firstPosition() <= other.lastPosition()) {
        removed.add(other);
        if (other.firstPosition() < run.firstPosition()) {
          added.add(blocks.clipRun(other, 0, run.firstPosition() - 1));
        }
        if (other.lastPosition() > run.lastPosition()) {
          added.add(blocks.clipRun(other, run.lastPosition() + 1, Long.MAX_VALUE));
        }
      }
    }
    replaceRuns(id, removed, added);
  }

  /** Asks {@code filter} once for each run, in order. */
  void removeRuns(ObjectId id, Predicate<BlockRun> filter) {
    replaceRuns(id, getRuns(id).stream().filter(filter).toList(), List.of());
  }

  /** {@code removed} are runs of the object, and {@code added} overlap none of its other runs. */
  void replaceRuns(ObjectId id, List<BlockRun> removed, List<BlockRun> added) {
    if (removed.isEmpty() && added.isEmpty()) {
      return;
    }
    List<BlockRun> runs = new ArrayList<>(getRuns(id));
    runs.removeAll(new HashSet<>(removed));
    runs.addAll(added);
    runs.sort(Comparator.comparingLong(BlockRun::firstPosition));
    added.forEach(run -> blocks.addReferences(run, 1));
    publishRuns(id, runs);
    removed.forEach(run -> blocks.addReferences(run, -1));
    changedObjects.add(id);
  }

  /** Gives the object's runs the ranks that they have in {@code share}. */
  void rankRuns(ObjectId id, VersionShare share, boolean isSpaceScarce) {
    List<BlockRun> runs = getRuns(id);
    List<BlockRun> ranked = new ArrayList<>();
    runs.forEach(run -> ranked.addAll(share.rankRun(run, blocks, isSpaceScarce)));
    if (ranked.size() > runs.size()) {
      replaceRuns(id, runs, ranked);
    } else if (!ranked.equals(runs)) {
      publishRuns(id, ranked);
    }
  }

  private void publishRuns(ObjectId id, List<BlockRun> runs) {
    int bucket = getBucket(id.segmentHash());
    DiskObject old = findObject(id);
    DiskObject replacement = old == null ? buckets.get(bucket) : old.next;
    if (!runs.isEmpty()) {
      var object = new DiskObject(id, runs);
      runs.forEach(run -> blockCountsByRank[run.rank()] += Math.max(1, run.blockCount()));
      object.next = replacement;
      object.sweepNumber = old == null ? sweepNumber : old.sweepNumber;
      object.isRetiring = old != null && old.isRetiring;
      object.wasProbed = old != null && old.wasProbed;
      object.probedBlockCount = old == null ? 0 : old.probedBlockCount;
      heapBytes += object.getHeapBytes();
      replacement = object;
    }
    getRuns(id).forEach(run -> blockCountsByRank[run.rank()] -= Math.max(1, run.blockCount()));
    heapBytes -= old == null ? 0 : old.getHeapBytes();
    int previousCount = objectCount;
    objectCount = previousCount + (runs.isEmpty() ? 0 : 1) - (old == null ? 0 : 1);
    DiskObject previous = old == null ? null : buckets.get(bucket);
    while (previous != null && !Objects.equals(previous.next, old)) {
      previous = previous.next;
    }
    if (previous == null) {
      buckets.set(bucket, replacement);
    } else {
      previous.next = replacement;
    }
  }

  private int getBucket(long segmentHash) {
    return Math.floorMod(segmentHash, buckets.length());
  }
}
