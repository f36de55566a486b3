package io.roost.query.scan;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.protocol.IdRange;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentPlacement;
import io.roost.protocol.placement.Topology;
import io.roost.query.scan.execution.OperandStream;
import io.roost.query.scan.plan.ResultEstimate;
import io.roost.query.scan.plan.ScanQuery;
import io.roost.storage.SegmentVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Decides which reader counts which ids, without reading from the store.
 *
 * <p>The replicas of a hot operand have it cached, but its partitions are so narrow that the other
 * operands then take more store requests. One contiguous range per reader allows large reads but
 * misses those caches. The assignment that costs the store less is chosen.
 */
final class CountPartitioner {
  /** The bytes that cost as much as one store request. */
  private static final double REQUEST_COST_BYTES = 256 << 10;

  /** The least work that justifies another reader. */
  private static final double MIN_PART_BYTES = 8 << 20;

  private static final int MAX_CONTIGUOUS_PARTS = 32;

  /** The replicas of a small operand must not be left to read large cold operands alone. */
  private static final int MAX_PARALLELISM_LOSS = 4;

  /** After this many readers have failed the same ids, this reader counts them itself. */
  private static final int MAX_FAILURE_COUNT = 2;

  /**
   * The readers that can take a part.
   *
   * @param selfIndex this reader's member index, or {@link Topology#NO_MEMBER}
   * @param available the member indexes that are expected to respond
   */
  record Readers(Placement placement, int selfIndex, BitSet available, int failureCount) {
    static Readers of(ScanFleet fleet) {
      LocalAssignment assignment = fleet.getAssignment();
      Placement placement = assignment.getAssignment().serving();
      var members = new BitSet();
      members.set(0, placement.topology().getMemberCount());
      return new Readers(placement, assignment.getServingIndex(), members, 0)
          .removeUnavailable(fleet);
    }

    Readers excludeMember(int memberIndex, ScanFleet fleet) {
      var others = (BitSet) available.clone();
      others.clear(memberIndex);
      return new Readers(placement, selfIndex, others, failureCount + 1).removeUnavailable(fleet);
    }

    private Readers removeUnavailable(ScanFleet fleet) {
      for (int i : available.stream().toArray()) {
        available.set(i, i == selfIndex || fleet.isAvailable(placement.topology().getMember(i)));
      }
      return this;
    }
  }

  /** A segment, and the stored bytes that the count is expected to need of it. */
  private record Operand(
      SegmentPlacement placement, boolean isHot, double bytesPerKey, double bytes) {
    boolean isOnAllReaders() {
      return isHot && placement.getReplicaCount() == placement.getTopology().getMemberCount();
    }
  }

  private final Readers readers;
  private final IdRange span;
  private final List<Operand> operands = new ArrayList<>();

  private CountPartitioner(ScanQuery query, List<IdRange> ranges, IdRange span, Readers readers) {
    this.readers = readers;
    this.span = span;
    // A single segment is counted from its directory, except at the ends of each range.
    long maxReadCount =
        query.expression().getOperandCount() == 1
            ? 2L * ranges.size()
            : ResultEstimate.of(query).maxCount();
    double coveredShare =
        ranges.stream().mapToDouble(range -> range.to() - range.from() + 1.0).sum()
            / (ranges.getLast().to() - ranges.getFirst().from() + 1.0);
    for (SegmentVersion version : query.versions()) {
      ObjectDescriptor object = version.object();
      double bytesPerKey = object.length() / (object.lastKey() - object.firstKey() + 1.0);
      int firstKey = Math.max(object.firstKey(), span.getFirstKey());
      int lastKey = Math.min(object.lastKey(), span.getLastKey());
      double bytes = lastKey < firstKey ? 0 : (lastKey - firstKey + 1) * bytesPerKey * coveredShare;
      operands.add(
          new Operand(
              readers.placement().locateSegment(version.segment(), version.chooseLayout()),
              readers.placement().rules().containsKey(version.segment()),
              bytesPerKey,
              Math.min(bytes, maxReadCount * REQUEST_COST_BYTES)));
    }
  }

  /** Cuts the ascending {@code ranges} into ascending ranges by member index. */
  static Map<Integer, List<IdRange>> assignRanges(
      ScanQuery query, List<IdRange> ranges, Readers readers) {
    IdRange span =
        ResultEstimate.of(query)
            .clipRange(new IdRange(ranges.getFirst().from(), ranges.getLast().to()));
    if (span == null
        || readers.available().isEmpty()
        || readers.failureCount() >= MAX_FAILURE_COUNT) {
      return Map.of(readers.selfIndex(), ranges);
    }
    NavigableMap<Integer, Integer> membersByLastKey =
        new CountPartitioner(query, ranges, span, readers).assignKeys();
    membersByLastKey.put(IdRange.ALL.getLastKey(), membersByLastKey.pollLastEntry().getValue());
    Map<Integer, List<IdRange>> parts = new LinkedHashMap<>();
    for (IdRange range : ranges) {
      for (int key = range.getFirstKey(); key <= range.getLastKey(); ) {
        var entry = Objects.requireNonNull(membersByLastKey.ceilingEntry(key));
        parts
            .computeIfAbsent(entry.getValue(), _ -> new ArrayList<>())
            .add(range.clipToKeys(key, entry.getKey()));
        key = entry.getKey() + 1;
      }
    }
    return parts;
  }

  /** Returns member indexes by the last chunk key of each run of keys. */
  private NavigableMap<Integer, Integer> assignKeys() {
    return operands.stream()
        .filter(operand -> operand.isHot() && !operand.isOnAllReaders())
        .max(Comparator.comparingDouble(Operand::bytes))
        .filter(this::isCheaperOnReplicas)
        .map(operand -> assignToReplicas(operand.placement()))
        .orElseGet(this::assignContiguously);
  }

  private boolean isCheaperOnReplicas(Operand hot) {
    double partitionKeyCount = hot.placement().getLastKey(0) + 1.0;
    double partCount =
        Math.min(
            Math.ceil((span.getLastKey() - span.getFirstKey() + 1) / partitionKeyCount),
            Math.ceilDiv(readers.available().cardinality(), hot.placement().getReplicaCount()));
    if (MAX_PARALLELISM_LOSS * partCount < countContiguousParts()) {
      return false;
    }
    double replicaCost = 0;
    double contiguousCost = 0;
    for (Operand operand : operands) {
      if (operand.isOnAllReaders() || operand.bytes() == 0) {
        continue;
      }
      contiguousCost += operand.bytes() * (1 + REQUEST_COST_BYTES / OperandStream.MAX_READ_BYTES);
      boolean isColocated =
          operand.equals(hot)
              || (operand.placement().getRule().isByRange()
                  && hot.placement().getRule().isByRange());
      if (!isColocated) {
        double readBytes =
            Math.min(OperandStream.MAX_READ_BYTES, operand.bytesPerKey() * partitionKeyCount);
        replicaCost += operand.bytes() * Math.min(partCount, 1 + REQUEST_COST_BYTES / readBytes);
      }
    }
    return replicaCost < contiguousCost;
  }

  private NavigableMap<Integer, Integer> assignToReplicas(SegmentPlacement segment) {
    var membersByLastKey = new TreeMap<Integer, Integer>();
    int[] partitionCounts = new int[segment.getTopology().getMemberCount()];
    if (readers.selfIndex() != Topology.NO_MEMBER) {
      // One zone's replicas make fewer parts, each of which reads the cold operands.
      Topology topology = segment.getTopology();
      String zone = topology.getMember(readers.selfIndex()).zone();
      Arrays.setAll(partitionCounts, i -> topology.getMember(i).zone().equals(zone) ? 0 : 1 << 16);
    }
    for (int key = span.getFirstKey();
        key <= span.getLastKey();
        key = segment.getLastKey(key) + 1) {
      membersByLastKey.put(segment.getLastKey(key), assignPartition(segment, key, partitionCounts));
    }
    return membersByLastKey;
  }

  /** Chooses the available replica with the fewest partitions, or else the next choice. */
  private int assignPartition(SegmentPlacement segment, int key, int[] partitionCounts) {
    int best = Topology.NO_MEMBER;
    for (int rank = 0;
        rank < (best == Topology.NO_MEMBER ? segment.getChoiceCount() : segment.getReplicaCount());
        rank++) {
      int member = segment.getChoice(key << 16, rank);
      if (readers.available().get(member)
          && (best == Topology.NO_MEMBER
              || partitionCounts[member] < partitionCounts[best]
              || (partitionCounts[member] == partitionCounts[best]
                  && member == readers.selfIndex()))) {
        best = member;
      }
    }
    if (best == Topology.NO_MEMBER) {
      return readers.selfIndex();
    }
    partitionCounts[best]++;
    return best;
  }

  private double sumBytes() {
    return operands.stream().mapToDouble(Operand::bytes).sum();
  }

  private int countContiguousParts() {
    double partBytes = MIN_PART_BYTES + operands.size() * REQUEST_COST_BYTES;
    int maxPartCount = Math.min(readers.available().cardinality(), MAX_CONTIGUOUS_PARTS);
    return Math.min((int) (sumBytes() / partBytes), maxPartCount);
  }

  /** The same versions get the same readers, which keep the pages that fit in free cache space. */
  private NavigableMap<Integer, Integer> assignContiguously() {
    int memberCount = readers.available().cardinality();
    int partCount = countContiguousParts();
    if (partCount < 2) {
      return new TreeMap<>(Map.of(span.getLastKey(), readers.selfIndex()));
    }
    int[] members = readers.available().stream().toArray();
    int firstIndex =
        partCount == memberCount ? 0 : Math.floorMod(Double.hashCode(sumBytes()), memberCount);
    long keyCount = span.getLastKey() - span.getFirstKey() + 1L;
    var membersByLastKey = new TreeMap<Integer, Integer>();
    for (int part = 0; part < partCount; part++) {
      membersByLastKey.put(
          span.getFirstKey() + (int) Math.ceilDiv((part + 1) * keyCount, partCount) - 1,
          members[(firstIndex + part) % memberCount]);
    }
    return membersByLastKey;
  }
}
