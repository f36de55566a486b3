package io.roost.cache.load;

import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.memory.PageStore;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.SegmentRate;
import io.roost.storage.SegmentVersion;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The tier below memory, which answers ids without loading their pages. No method blocks. */
public interface LocalDisk {
  /** The tier of a reader without a disk. */
  LocalDisk NONE =
      new LocalDisk() {
        @Override
        public boolean holdsKeys(SegmentVersion version, int firstKey, int lastKey) {
          return false;
        }

        @Override
        public @Nullable Lookup probeIds(SegmentVersion version, int[] sortedIds, boolean isCheck) {
          return null;
        }

        @Override
        public void applyRates(List<SegmentRate> rates) {}

        @Override
        public boolean isTakingOver(Assignment assignment) {
          return false;
        }

        @Override
        public FetchedRange writeThrough(RangeRequest request, FetchedRange range) {
          return range;
        }
      };

  /**
   * Probes in progress.
   *
   * @param answers never fails, and has {@link PageStore#NOT_CACHED} for what the disk did not
   *     answer
   * @param isWorthOpening whether the directory is on disk, and the version's probes have read as
   *     many bytes as reading its directory takes, since this was last true. Opening it then at
   *     most doubles the disk's reads.
   */
  record Lookup(CompletableFuture<byte[]> answers, boolean isWorthOpening) {}

  /** Returns whether it would now answer every id of the chunks {@code firstKey..lastKey}. */
  boolean holdsKeys(SegmentVersion version, int firstKey, int lastKey);

  /**
   * Returns null if there is no disk.
   *
   * @param isCheck whether the reads precede those of batches
   */
  @Nullable Lookup probeIds(SegmentVersion version, int[] sortedIds, boolean isCheck);

  /**
   * Returns whether it is still copying the slots that it gains in the target. After a switch,
   * their checks would wait for the store. False during the first fill, when no peer has them
   * either.
   */
  boolean isTakingOver(Assignment assignment);

  /** Takes in fleet-wide rates, which rank its content. */
  void applyRates(List<SegmentRate> rates);

  /**
   * Offers bytes that another tier has supplied, so that the fill need not read them again. The
   * request may be a peer's. The caller uses and closes the result instead of {@code range}.
   */
  FetchedRange writeThrough(RangeRequest request, FetchedRange range);
}
