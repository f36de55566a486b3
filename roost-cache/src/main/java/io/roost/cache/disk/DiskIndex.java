package io.roost.cache.disk;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The objects on disk, and their blocks. Any thread may call {@link #findObject} and the getters.
 * Only the filler's thread calls the rest.
 *
 * <p>Invariant: a block's reference count is the number of runs here that contain it. A run is a
 * statement about immutable objects, so it never becomes false. Its blocks can only be overwritten,
 * which verification detects.
 */
final class DiskIndex {

  final BlockTable blocks;

  /** The objects whose runs differ from those in the {@link IndexLog}. */
  final Set<ObjectId> changedObjects = new HashSet<>();

  /** New entries get this {@link DiskObject#getSweepNumber}. */
  byte sweepNumber;

  /** The blocks of the runs of each rank, of which a run without blocks counts one. */
  private final long[] blockCountsByRank = new long[VersionShare.RANK_COUNT];

  private final ObjectTable objects;

  DiskIndex(int maxBlockCount, long maxHeapBytes) {
    blocks = new BlockTable(maxBlockCount);
    objects = new ObjectTable(maxHeapBytes);
  }

  int getObjectCount() {
    return objects.getObjectCount();
  }

  /** Returns the part of its limit on the heap that the index takes. */
  double getHeapShare() {
    return objects.getHeapShare();
  }

  long getBlockCount(int rank) {
    return blockCountsByRank[rank];
  }

  @Nullable DiskObject findObject(ObjectId id) {
    return objects.findObject(id);
  }

  List<BlockRun> getRuns(ObjectId id) {
    DiskObject object = findObject(id);
    return object == null ? List.of() : object.getRuns();
  }

  boolean hasSegment(long segmentHash) {
    return objects.hasSegment(segmentHash);
  }

  List<DiskObject> listVersions(long segmentHash) {
    return objects.listVersions(segmentHash);
  }

  /** {@code action} may change or remove the object that it is given. */
  void forEachObject(Consumer<DiskObject> action) {
    forEachObject(() -> Integer.MAX_VALUE, action);
  }

  /** As above, for the objects with a run of at most {@code maxRank}. */
  void forEachObject(IntSupplier maxRank, Consumer<DiskObject> action) {
    objects.forEachObject(maxRank, action);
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
    if (!removed.isEmpty()) {
      runs.removeAll(new HashSet<>(removed));
    }
    runs.addAll(added);
    runs.sort(Comparator.comparingLong(BlockRun::firstPosition));
    added.forEach(run -> blocks.addReferences(run, 1));
    publishRuns(id, runs);
    removed.forEach(run -> blocks.addReferences(run, -1));
    changedObjects.add(id);
  }

  /** Gives the object's runs the ranks that they have in {@code share}. */
  void rankRuns(DiskObject object, VersionShare share, boolean isSpaceScarce) {
    ObjectId id = object.getId();
    List<BlockRun> runs = object.getRuns();
    List<BlockRun> ranked = new ArrayList<>(runs.size());
    runs.forEach(run -> ranked.addAll(share.rankRun(run, blocks, isSpaceScarce)));
    if (ranked.size() > runs.size()) {
      replaceRuns(id, runs, ranked);
    } else if (!ranked.equals(runs)) {
      publishRuns(id, ranked);
    }
  }

  private void publishRuns(ObjectId id, List<BlockRun> runs) {
    getRuns(id).forEach(run -> blockCountsByRank[run.rank()] -= Math.max(1, run.blockCount()));
    runs.forEach(run -> blockCountsByRank[run.rank()] += Math.max(1, run.blockCount()));
    objects.putRuns(id, runs, sweepNumber);
  }
}
