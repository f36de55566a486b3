package io.roost.protocol.placement;

/**
 * The partitions of one segment and their readers. Ids are unsigned. Immutable and thread-safe.
 *
 * <p>The members of a partition have ranks. Those below {@link #getReplicaCount} are its replicas,
 * and one of them reads it from the store. Callers use later ranks only when the replicas fail
 * them. Rank 1 of a partition with one replica is its standby, which may hold a copy.
 */
public final class SegmentPlacement {
  /** Returned instead of a rank for a member that is not among the searched choices. */
  public static final int NO_RANK = Integer.MAX_VALUE;

  private static final int FALLBACK_COUNT = 3;

  private final Topology topology;
  private final SegmentRule rule;
  private final long nameHash;
  private final PartitionScheme scheme;
  private final boolean isLocal;
  private final int nameShift;
  private final int replicaCount;

  public SegmentPlacement(Topology topology, SegmentRule rule, String segment, int layout) {
    this.topology = topology;
    scheme = topology.getScheme();
    isLocal = scheme.isLocal(layout);
    this.rule = isLocal && rule.equals(SegmentRule.DEFAULT) ? SegmentRule.BY_RANGE : rule;
    nameHash = (long) segment.hashCode() << Integer.SIZE;
    nameShift = scheme.getNameShift(layout);
    replicaCount = Math.min(rule.replicaCount(), topology.getMemberCount());
  }

  public Topology getTopology() {
    return topology;
  }

  public SegmentRule getRule() {
    return rule;
  }

  /** Returns whether the segment spans so few ids that it is placed by range without a rule. */
  public boolean isLocal() {
    return isLocal;
  }

  public int getReplicaCount() {
    return replicaCount;
  }

  /** Returns the number of readers that share the probes of the mean page of an object. */
  public double estimateCopyCount(int objectLength, int keySpan) {
    // A page that is over 32 KiB is halved.
    double pageSpan = keySpan / Math.ceil(objectLength / (24.0 * 1024));
    double width = scheme.hasLocalSegments() ? topology.getMeanRunWidth() : scheme.getRangeWidth();
    double rangeCount = rule.isByRange() ? Math.max(1, pageSpan / width) : 1;
    return Math.max(1, Math.min(replicaCount * rangeCount, topology.getMemberCount()));
  }

  /** Returns the number of ranks that callers try: the replicas and a few fallbacks. */
  public int getChoiceCount() {
    return Math.min(replicaCount + FALLBACK_COUNT, topology.getMemberCount());
  }

  /** Returns the last chunk key of the partition that holds the chunk {@code key}. */
  public int getLastKey(int key) {
    int shift = rule.isByRange() ? scheme.getSlotShift(key << 16) : nameShift;
    return key | ((1 << (shift - 16)) - 1);
  }

  /** Returns the index of the member at {@code rank} for the partition of {@code id}. */
  public int getChoice(int id, int rank) {
    return topology.getChoice(getSlot(id), rank);
  }

  /** Returns whether {@code memberIndex}, which may be {@code NO_MEMBER}, holds {@code id}. */
  public boolean isReplica(int id, int memberIndex) {
    return replicaCount == topology.getMemberCount()
        ? memberIndex != Topology.NO_MEMBER
        : findRank(id, memberIndex, replicaCount) != NO_RANK;
  }

  /** Returns the member's rank if it is below {@code rankCount}, or else {@link #NO_RANK}. */
  public int findRank(int id, int memberIndex, int rankCount) {
    int slot = getSlot(id);
    for (int rank = 0; rank < rankCount; rank++) {
      if (topology.getChoice(slot, rank) == memberIndex) {
        return rank;
      }
    }
    return NO_RANK;
  }

  /** A name slot depends on the partition's first id, so half of a partition that splits stays. */
  private int getSlot(int id) {
    return rule.isByRange()
        ? Topology.NAME_SLOT_COUNT + scheme.getSlot(id)
        : (int) Topology.mixBits(nameHash | (Integer.toUnsignedLong(id) >>> nameShift << nameShift))
            & (Topology.NAME_SLOT_COUNT - 1);
  }
}
