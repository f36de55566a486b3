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

  /** Adds {@code added}, instead of whatever holds their positions. */
  void addRuns(ObjectId id, List<BlockRun> added) {
    List<BlockRun> oldRuns = getRuns(id);
    List<BlockRun> runs = new ArrayList<>(oldRuns);
    for (BlockRun run : added) {
      for (int i = runs.size() - 1; i >= 0; i--) {
        BlockRun other = runs.get(i);
        if (other.firstPosition() <= run.lastPosition()
            && run.firstPosition() <= other.lastPosition()) {
          runs.remove(i);
          if (other.firstPosition() < run.firstPosition()) {
            runs.add(blocks.clipRun(other, 0, run.firstPosition() - 1));
          }
          if (other.lastPosition() > run.lastPosition()) {
            runs.add(blocks.clipRun(other, run.lastPosition() + 1, Long.MAX_VALUE));
          }
        }
      }
      runs.add(run);
    }
    runs.sort(Comparator.comparingLong(BlockRun::firstPosition));
    replaceRuns(id, oldRuns, runs);
  }

  /** Asks {@code filter} once for each run, in order. */
  void removeRuns(ObjectId id, Predicate<BlockRun> filter) {
    List<BlockRun> oldRuns = getRuns(id);
    List<BlockRun> runs = new ArrayList<>(oldRuns);
    if (runs.removeIf(filter)) {
      replaceRuns(id, oldRuns, runs);
    }
  }

  /** Gives the object's runs the ranks that they have in {@code share}. */
  void rankRuns(DiskObject object, VersionShare share, boolean isSpaceScarce) {
    List<BlockRun> runs = object.getRuns();
    List<BlockRun> ranked = new ArrayList<>(runs.size());
    runs.forEach(run -> share.rankRun(run, blocks, isSpaceScarce, ranked));
    if (ranked.size() > runs.size()) {
      replaceRuns(object.getId(), runs, ranked);
    } else if (!ranked.equals(runs)) {
      publishRuns(object.getId(), runs, ranked);
    }
  }

  /** Both lists are in ascending position, and {@code oldRuns} are all of the object's runs. */
  void replaceRuns(ObjectId id, List<BlockRun> oldRuns, List<BlockRun> runs) {
    addReferences(runs, oldRuns, 1);
    publishRuns(id, oldRuns, runs);
    addReferences(oldRuns, runs, -1);
    changedObjects.add(id);
  }

  /** Adds {@code difference} for the {@code runs} that are not among {@code excludedRuns}. */
  private void addReferences(List<BlockRun> runs, List<BlockRun> excludedRuns, int difference) {
    int index = 0;
    for (BlockRun run : runs) {
      while (index < excludedRuns.size()
          && excludedRuns.get(index).firstPosition() < run.firstPosition()) {
        index++;
      }
      if (index == excludedRuns.size() || !excludedRuns.get(index).equals(run)) {
        blocks.addReferences(run.firstBlock(), run.blockCount(), difference);
      }
    }
  }

  private void publishRuns(ObjectId id, List<BlockRun> oldRuns, List<BlockRun> runs) {
    oldRuns.forEach(run -> blockCountsByRank[run.rank()] -= Math.max(1, run.blockCount()));
    runs.forEach(run -> blockCountsByRank[run.rank()] += Math.max(1, run.blockCount()));
    objects.putRuns(id, runs, sweepNumber);
  }
}
