package io.roost.query.scan;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.roost.bitmap.ObjectDescriptor;
import io.roost.protocol.IdRange;
import io.roost.protocol.Partitioning;
import io.roost.protocol.Placement;
import io.roost.query.scan.execution.OperandStream;
import io.roost.query.scan.execution.PageCache;
import io.roost.query.scan.plan.ResultEstimate;
import io.roost.query.scan.plan.ScanQuery;
import io.roost.storage.SegmentVersion;
import java.util.BitSet;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntUnaryOperator;

/**
 * Decides which reader counts which chunk keys, without reading from the store.
 *
 * <p>Following the owners of the largest operand uses their caches, but a partition is so narrow
 * that cold data then takes about four times as many requests. Giving each reader one contiguous
 * range allows large reads but mostly misses the caches. The cheaper assignment is chosen, with
 * this reader's own cache as a sample of the fleet's.
 */
final class CountPartitioner {
  /** The bytes that cost as much as one store request. */
  private static final double REQUEST_COST_BYTES = 256 << 10;

  /** The least work that justifies another reader. */
  private static final double MIN_PART_BYTES = 8 << 20;

  private static final int MAX_CONTIGUOUS_PARTS = 32;
  private static final int MAX_OWNER_PARTS = 256;

  /** About this many owned partitions of an operand are looked up in the cache. */
  private static final int SAMPLE_SIZE = 24;

  private final PageCache cache;
  private final Cache<SegmentVersion, Boolean> recentOperands =
      Caffeine.newBuilder().maximumSize(256).executor(Runnable::run).build();

  /**
   * The readers that can take a part.
   *
   * @param selfIndex this reader's member index, or {@link Placement#NO_MEMBER}
   * @param available the member indexes that are expected to respond
   */
  record Readers(Placement placement, int selfIndex, BitSet available) {
    static Readers of(ScanFleet fleet) {
      Placement placement = fleet.getPlacement();
      int selfIndex = placement.findMemberIndex(fleet.getSelfId());
      var available = new BitSet();
      for (int i = 0; i < placement.getMemberCount(); i++) {
        available.set(i, i == selfIndex || fleet.isAvailable(placement.getMember(i)));
      }
      return new Readers(placement, selfIndex, available);
    }

    boolean hasSameOwners(SegmentVersion left, SegmentVersion right) {
      return left.equals(right)
          || (Partitioning.isColocated(left.getLayout(), placement.getMemberCount())
              && Partitioning.isColocated(right.getLayout(), placement.getMemberCount()));
    }

    int getPartitionKeyCount(SegmentVersion version) {
      return 1 << (Partitioning.getShift(version.getLayout(), placement.getMemberCount()) - 16);
    }

    int findOwner(SegmentVersion version, int key) {
      int slot =
          Partitioning.getSlot(
              version.segment(), version.getLayout(), placement.getMemberCount(), key << 16);
      return placement.chooseMemberIndex(slot, available::get);
    }
  }

  CountPartitioner(PageCache cache) {
    this.cache = cache;
  }

  /** Returns the function from a chunk key in {@code ranges} to the member index that counts it. */
  IntUnaryOperator assignKeys(ScanQuery query, List<IdRange> ranges, Readers readers) {
    ResultEstimate estimate = ResultEstimate.of(query);
    IdRange span = estimate.clipRange(new IdRange(ranges.getFirst().from(), ranges.getLast().to()));
    if (span == null) {
      return _ -> readers.selfIndex();
    }
    // A single segment is counted from its directory, except at the ends of each range.
    long maxReadCount = query.versions().size() == 1 ? 2L * ranges.size() : estimate.maxCount();
    var bytesByOperand = new LinkedHashMap<SegmentVersion, Double>();
    for (SegmentVersion version : query.versions()) {
      double bytes = estimateBytes(version.object(), span);
      bytesByOperand.put(version, Math.min(bytes, maxReadCount * REQUEST_COST_BYTES));
    }
    double totalBytes = bytesByOperand.values().stream().mapToDouble(bytes -> bytes).sum();
    double partBytes = MIN_PART_BYTES + query.versions().size() * REQUEST_COST_BYTES;
    int readerCount = readers.available().cardinality();
    int partCount =
        Math.min((int) (totalBytes / partBytes), Math.min(readerCount, MAX_CONTIGUOUS_PARTS));
    if (partCount < 2) {
      return _ -> readers.selfIndex();
    }
    SegmentVersion largest =
        Collections.max(bytesByOperand.entrySet(), Map.Entry.comparingByValue()).getKey();
    if (readerCount <= MAX_OWNER_PARTS && isCheaperByOwner(largest, bytesByOperand, readers)) {
      return key -> readers.findOwner(largest, key);
    }
    // The same versions get the same readers, which then have the directories cached.
    int[] members = readers.available().stream().toArray();
    int firstIndex = Math.floorMod(largest.hashCode(), members.length);
    int keyCount = span.getLastKey() - span.getFirstKey() + 1;
    return key -> {
      int part =
          Math.clamp((long) (key - span.getFirstKey()) * partCount / keyCount, 0, partCount - 1);
      return members[(firstIndex + part) % members.length];
    };
  }

  private boolean isCheaperByOwner(
      SegmentVersion largest, Map<SegmentVersion, Double> bytesByOperand, Readers readers) {
    int readerCount = readers.available().cardinality();
    double freeBytes = (double) cache.getFreeBytes() * readerCount;
    double ownerCost = 0;
    double contiguousCost = 0;
    for (var entry : bytesByOperand.entrySet()) {
      SegmentVersion version = entry.getKey();
      double bytes = entry.getValue();
      contiguousCost += bytes * (1 + REQUEST_COST_BYTES / OperandStream.MAX_READ_BYTES);
      if (readers.hasSameOwners(version, largest)) {
        bytes *= 1 - sampleCachedShare(version, readers);
        // An operand that is counted again is worth loading into free cache space at its owners.
        boolean repeated = recentOperands.asMap().put(version, true) != null;
        if (repeated && bytes <= freeBytes) {
          freeBytes -= bytes;
          bytes = 0;
        }
      }
      double partitionBytes =
          Math.min(
              OperandStream.MAX_READ_BYTES,
              getBytesPerKey(version.object()) * readers.getPartitionKeyCount(largest));
      ownerCost += bytes * Math.min(readerCount, 1 + REQUEST_COST_BYTES / partitionBytes);
    }
    return ownerCost < contiguousCost;
  }

  /** Returns the share of this reader's partitions of {@code version} that start in the cache. */
  private double sampleCachedShare(SegmentVersion version, Readers readers) {
    int keyCount = readers.getPartitionKeyCount(version);
    int partitionCount = (version.object().lastKey() - version.object().firstKey()) / keyCount;
    int stride = 1 + partitionCount / (SAMPLE_SIZE * readers.available().cardinality());
    int ownedCount = 0;
    int cachedCount = 0;
    for (int key = version.object().firstKey();
        key <= version.object().lastKey();
        key = (key / keyCount + stride) * keyCount) {
      if (readers.findOwner(version, key) == readers.selfIndex()) {
        ownedCount++;
        cachedCount += cache.hasPage(version, key) ? 1 : 0;
      }
    }
    return (double) cachedCount / Math.max(1, ownedCount);
  }

  private static double getBytesPerKey(ObjectDescriptor object) {
    return object.length() / (object.lastKey() - object.firstKey() + 1.0);
  }

  private static double estimateBytes(ObjectDescriptor object, IdRange span) {
    int firstKey = Math.max(object.firstKey(), span.getFirstKey());
    int lastKey = Math.min(object.lastKey(), span.getLastKey());
    return Math.max(0, lastKey - firstKey + 1) * getBytesPerKey(object);
  }
}
