package io.roost.cache.disk;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.roost.bitmap.InvertedIds;
import io.roost.cache.load.ChangeBlockLoader;
import io.roost.protocol.placement.LocalAssignment.Role;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.ChangeIndex;
import io.roost.storage.metadata.ChangeRecord;
import io.roost.storage.metadata.ChangeSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;

/**
 * Reads the change sets from a version back to the first of its ancestors that is on disk. Its
 * steps run one after another, on any thread.
 */
final class ChangeChain {
  /** Bounds the heap of all chains, at 4 bytes an id. */
  static final int MAX_TOTAL_ID_COUNT = 1 << 20;

  /** Change sets are read one after another, so a longer chain is no faster than the object. */
  private static final int MAX_LENGTH = 32;

  private final DiskIndex index;
  private final FillEnvironment environment;
  private final Semaphore idBudget;
  private final BitSet neededKeys;
  private final BitSet unknownKeys = new BitSet(0);
  private SegmentVersion base;
  private InvertedIds ids = InvertedIds.NONE;
  private int length;
  private int reservedIdCount;

  ChangeChain(
      VersionShare share, DiskIndex index, FillEnvironment environment, Semaphore idBudget) {
    this.index = index;
    this.environment = environment;
    this.idBudget = idBudget;
    base = share.version;
    neededKeys = share.listKeys(Role.STANDBY);
  }

  /** Returns empty if a change set is missing, damaged or too large. It never fails. */
  CompletableFuture<Optional<VersionChange>> readChange() {
    return environment
        .changeSets()
        .apply(base)
        .thenCompose(found -> found.map(this::prependRecord).orElse(completedFuture(false)))
        .exceptionally(_ -> false)
        .thenCompose(isRead -> {
          if (isRead && index.findObject(ObjectId.of(base)) != null) {
            return completedFuture(Optional.of(new VersionChange(base, ids, unknownKeys)));
          }
          return isRead && length < MAX_LENGTH ? readChange() : completedFuture(Optional.empty());
        });
  }

  /** Call it once, when the result of {@link #readChange} is no longer used. */
  void releaseIds() {
    idBudget.release(reservedIdCount);
  }

  private CompletableFuture<Boolean> prependRecord(ChangeRecord record) {
    SegmentVersion version = base;
    base = record.base();
    length++;
    CompletableFuture<InvertedIds> added =
        switch (record) {
          case ChangeSet changeSet ->
              tryReserveIds(changeSet.ids().getCount()) ? completedFuture(changeSet.ids()) : null;
          case ChangeIndex changeIndex -> {
            List<ChangeIndex.Block> blocks = selectBlocks(changeIndex);
            yield tryReserveIds(ChangeBlockLoader.countIds(blocks))
                ? environment.changeBlocks().apply(version, blocks)
                : null;
          }
        };
    return added == null
        ? completedFuture(false)
        : added.thenAccept(this::addIds).thenApply(_ -> true);
  }

  private List<ChangeIndex.Block> selectBlocks(ChangeIndex changeIndex) {
    List<ChangeIndex.Block> blocks = new ArrayList<>();
    for (ChangeIndex.Block block : changeIndex.blocks()) {
      if (neededKeys.get(block.firstKey(), block.lastKey() + 1).isEmpty()) {
        unknownKeys.set(block.firstKey(), block.lastKey() + 1);
      } else {
        blocks.add(block);
      }
    }
    return blocks;
  }

  private boolean tryReserveIds(long count) {
    boolean isReserved = count <= MAX_TOTAL_ID_COUNT && idBudget.tryAcquire((int) count);
    reservedIdCount += isReserved ? (int) count : 0;
    return isReserved;
  }

  private void addIds(InvertedIds added) {
    ids =
        ids.getCount() == 0
            ? added
            : InvertedIds.of(
                IntStream.concat(
                    ids.streamIds(0, Character.MAX_VALUE),
                    added.streamIds(0, Character.MAX_VALUE)));
  }
}
