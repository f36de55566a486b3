package io.roost.protocol.placement;

import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import io.roost.protocol.Arguments;
import io.roost.protocol.Member;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The members of the fleet, and their order of choice for every slot. Immutable and thread-safe.
 *
 * <p>Rendezvous hashing orders the members of a name slot, taking the zones in turn. Range slots
 * are too few for hashing to balance them, so a table holds their first choices.
 */
public final class Topology {
  /** Returned instead of a member index when no member qualifies. */
  public static final int NO_MEMBER = -1;

  public static final int MAX_MEMBER_COUNT = 10_000;

  /** Slots below this number are name slots. The range slots follow them. */
  static final int NAME_SLOT_COUNT = 1 << 16;

  public static final Topology EMPTY =
      new Topology(List.of(), new PartitionScheme(0, Integer.SIZE, 1), new char[1][0]);

  private final List<Member> members;
  private final PartitionScheme scheme;
  private final char[][] rangeTable;
  private final Map<String, Integer> indexesById = new HashMap<>();
  private final long[] seeds;
  private final int[] zoneIndexes;
  private final int zoneCount;
  private final int runCount;
  private final long id;

  /** The topology from which this one arose by departures alone. It is not saved. */
  private final @Nullable Topology beforeDepartures;

  /** The first choices of each slot, computed on first use and extended on demand. */
  private final AtomicReferenceArray<char[]> choices;

  /** Takes members in the order of their ids, and rows of distinct indexes into them. */
  Topology(List<Member> members, PartitionScheme scheme, char[][] rangeTable) {
    this(members, scheme, rangeTable, null);
  }

  Topology(
      List<Member> members,
      PartitionScheme scheme,
      char[][] rangeTable,
      @Nullable Topology previous) {
    Arguments.checkRange("the number of members", members.size(), 0, MAX_MEMBER_COUNT);
    this.members = List.copyOf(members);
    this.scheme = scheme;
    this.rangeTable = rangeTable;
    seeds = members.stream().mapToLong(member -> hashText(0, member.id())).toArray();
    zoneIndexes = indexZones(members);
    zoneCount = Arrays.stream(zoneIndexes).max().orElse(0) + 1;
    runCount = countRuns(rangeTable);
    choices = new AtomicReferenceArray<>(NAME_SLOT_COUNT + rangeTable.length);
    long hash = hashText(Arrays.deepHashCode(rangeTable), scheme.toString());
    for (Member member : members) {
      indexesById.put(member.id(), indexesById.size());
      hash =
          hashText(
              hash + member.incarnation(),
              member.id() + " " + member.address() + " " + member.zone());
    }
    Arguments.checkRange(
        "the number of distinct member ids", indexesById.size(), seeds.length, seeds.length);
    id = hash;
    Topology earlier = previous == null ? null : previous.beforeDepartures;
    beforeDepartures = isRemainderOf(earlier) ? earlier : isRemainderOf(previous) ? previous : null;
  }

  /** Returns whether only members of {@code other} have left, and their successors serve. */
  private boolean isRemainderOf(@Nullable Topology other) {
    if (other == null || members.size() >= other.members.size() || !other.includes(this)) {
      return false;
    }
    int[][] rows = other.mapRows(this);
    return IntStream.range(0, rows.length)
        .allMatch(slot ->
            Arrays.stream(rows[slot])
                .filter(member -> member != NO_MEMBER)
                .limit(1)
                .allMatch(member -> member == rangeTable[slot][0]));
  }

  /** Returns whether {@code other} has this scheme, and only ids that are here in the same zone. */
  private boolean includes(Topology other) {
    return scheme.equals(other.scheme)
        && other.members.stream()
            .allMatch(member -> {
              int index = findMemberIndex(member.id());
              return index != NO_MEMBER && members.get(index).zone().equals(member.zone());
            });
  }

  /**
   * Returns the topology of {@code newMembers} that moves the fewest range slots away from this
   * one. Of members with the same id, the last one counts.
   */
  public Topology withMembers(Collection<Member> newMembers, PartitionScheme newScheme) {
    return withMembers(newMembers, newScheme, RangeLoad.UNIFORM);
  }

  /**
   * As the other {@code withMembers}. Only a new id or scheme makes it balance the slots by {@code
   * load}. Otherwise the slots of a member that leaves go to their next choices, which hold copies,
   * and come back when it returns with its disk.
   */
  public Topology withMembers(
      Collection<Member> newMembers, PartitionScheme newScheme, RangeLoad load) {
    if (hasMembers(newMembers, newScheme)) {
      return this;
    }
    var next = new Topology(sortMembers(newMembers), newScheme, new char[1][0]);
    Topology origin = requireNonNullElse(beforeDepartures, this);
    return origin.includes(next)
        ? new Topology(next.members, scheme, origin.createRemainingTable(next), this)
        : createBalanced(next, load);
  }

  private char[][] createRemainingTable(Topology next) {
    int columnCount =
        Math.min(
            next.getMemberCount(),
            Math.max(2, getRangeReplicaCount() * next.zoneCount / zoneCount));
    int[][] rows = mapRows(next);
    char[][] table = new char[rows.length][columnCount];
    for (int slot = 0; slot < rows.length; slot++) {
      // A run of local slots gets the same new choices.
      int seed = scheme.hasLocalSegments() ? Arrays.hashCode(rangeTable[slot]) : slot;
      for (int column = 0; column < columnCount; column++) {
        boolean[] isEligible = next.findEligibleMembers(table[slot], column);
        table[slot][column] =
            (char)
                Arrays.stream(rows[slot])
                    .filter(member -> member != NO_MEMBER && isEligible[member])
                    .findFirst()
                    .orElseGet(() -> next.findBestMember(seed, isEligible));
      }
    }
    return table;
  }

  /** Returns the topology of the same members whose range slots are balanced by {@code load}. */
  public Topology withLoad(PartitionScheme newScheme, RangeLoad load) {
    return createBalanced(new Topology(members, newScheme, new char[1][0]), load);
  }

  private Topology createBalanced(Topology next, RangeLoad load) {
    // A range of another width covers other ids, and the two balancers' tables are opposites.
    Topology previous =
        next.scheme.rangeShift == scheme.rangeShift
                && next.scheme.hasLocalSegments() == scheme.hasLocalSegments()
            ? this
            : EMPTY;
    char[][] table =
        next.scheme.hasLocalSegments()
            ? new LocalRangeBalancer(previous, next, load).createTable()
            : new RangeBalancer(previous, next, load.probes()).createTable();
    return new Topology(next.members, next.scheme, table, this);
  }

  /**
   * Returns the busiest member's share of {@code load} over the mean, if each slot has {@code
   * replicaCount} replicas. The probes that have no lasting location count as evenly spread.
   */
  public double computeImbalance(KeyDistribution load, int replicaCount) {
    double[] slotShares = scheme.getSlotShares(load);
    double[] shares = new double[seeds.length];
    int columnCount = Math.min(replicaCount, getRangeReplicaCount());
    for (int slot = 0; slot < slotShares.length; slot++) {
      for (int column = 0; column < columnCount; column++) {
        shares[rangeTable[slot][column]] += slotShares[slot] / columnCount;
      }
    }
    return Arrays.stream(shares).max().orElse(0) * shares.length + 1 - Arrays.stream(shares).sum();
  }

  /**
   * Returns a step on the way from {@code earlier} to this topology. Each member has {@code share}
   * of the slots that it gains, rounded up, and all whose earlier first replica is not alive.
   */
  public Topology createStep(Topology earlier, double share, Predicate<Member> isAlive) {
    int[] firstKeys = scheme.listFirstKeys();
    Map<Integer, Map<Integer, Member>> gainedSlotsByMember = new HashMap<>();
    for (int slot = 0; slot < firstKeys.length; slot++) {
      Member holder =
          earlier.getMember(earlier.rangeTable[earlier.scheme.getSlot(firstKeys[slot] << 16)][0]);
      if (findMemberIndex(holder.id()) != rangeTable[slot][0]
          && findMemberIndex(holder.id()) == findMemberIndex(holder)
          && isAlive.test(holder)) {
        gainedSlotsByMember
            .computeIfAbsent((int) rangeTable[slot][0], member -> new TreeMap<>())
            .put(slot, holder);
      }
    }
    Map<Integer, Member> holdersBySlot = new HashMap<>();
    for (Map<Integer, Member> gained : gainedSlotsByMember.values()) {
      gained.entrySet().stream()
          .skip((long) Math.ceil(share * gained.size()))
          .forEach(entry -> holdersBySlot.put(entry.getKey(), entry.getValue()));
    }
    if (holdersBySlot.isEmpty()) {
      return this;
    }
    List<Member> stepMembers =
        sortMembers(Stream.concat(members.stream(), holdersBySlot.values().stream()).toList());
    var step = new Topology(stepMembers, scheme, new char[1][0]);
    int[][] rows = mapRows(step);
    char[][] table = new char[rows.length][getRangeReplicaCount()];
    for (int slot = 0; slot < rows.length; slot++) {
      int[] row =
          IntStream.concat(
                  Stream.ofNullable(holdersBySlot.get(slot)).mapToInt(step::findMemberIndex),
                  Arrays.stream(rows[slot]))
              .distinct()
              .toArray();
      for (int column = 0; column < table[slot].length; column++) {
        table[slot][column] = (char) row[column];
      }
    }
    return new Topology(stepMembers, scheme, table);
  }

  /** Returns this topology with other processes under the same ids. No slot moves. */
  public Topology withProcesses(UnaryOperator<Member> findProcess) {
    List<Member> processes = members.stream().map(findProcess).toList();
    return processes.equals(members) ? this : new Topology(processes, scheme, rangeTable, this);
  }

  /** Returns whether {@link #withMembers} would return this topology. */
  public boolean hasMembers(Collection<Member> otherMembers, PartitionScheme otherScheme) {
    return otherScheme.equals(scheme) && sortMembers(otherMembers).equals(members);
  }

  private static int countRuns(char[][] table) {
    return 1
        + (int)
            IntStream.range(1, table[0].length == 0 ? 1 : table.length)
                .filter(slot -> table[slot][0] != table[slot - 1][0])
                .count();
  }

  private static List<Member> sortMembers(Collection<Member> members) {
    Map<String, Member> membersById = new TreeMap<>();
    members.forEach(member -> membersById.put(member.id(), member));
    return List.copyOf(membersById.values());
  }

  /** Returns whether no member of {@code other} holds more segments without a rule here. */
  public boolean extendsMembers(Topology other) {
    return scheme.sizeShift == other.scheme.sizeShift
        && scheme.localShift == other.scheme.localShift
        && (scheme.localShift == 0 || Arrays.deepEquals(rangeTable, other.rangeTable))
        && zoneCount == other.zoneCount
        && indexesById.keySet().containsAll(other.indexesById.keySet());
  }

  /** Returns whether members have left whose slots would return to them. */
  public boolean hasDepartedMembers() {
    return beforeDepartures != null;
  }

  /** Returns a hash of the members, the scheme and the range table. */
  public long getId() {
    return id;
  }

  public PartitionScheme getScheme() {
    return scheme;
  }

  /** Returns the members in the order of their ids, which defines member indexes. */
  public List<Member> getMembers() {
    return members;
  }

  public Member getMember(int memberIndex) {
    return members.get(memberIndex);
  }

  public int getMemberCount() {
    return seeds.length;
  }

  /** Returns the number of zones that replicas are spread over, at least 1. */
  public int getZoneCount() {
    return zoneCount;
  }

  /** Returns the number of choices per range slot that the table balances. */
  public int getRangeReplicaCount() {
    return rangeTable[0].length;
  }

  /** Returns the index of the member with {@code memberId}, or {@link #NO_MEMBER}. */
  public int findMemberIndex(String memberId) {
    return indexesById.getOrDefault(memberId, NO_MEMBER);
  }

  /** Returns the index of exactly this process, or {@link #NO_MEMBER}. */
  public int findMemberIndex(Member member) {
    int index = findMemberIndex(member.id());
    return index != NO_MEMBER && members.get(index).incarnation() == member.incarnation()
        ? index
        : NO_MEMBER;
  }

  /** Returns the index of the member at {@code rank}, which is below the member count. */
  int getChoice(int slot, int rank) {
    char[] known = choices.getAcquire(slot);
    if (known == null || rank >= known.length) {
      known = computeChoices(slot, Math.min(seeds.length, Math.max(2, 2 * rank)));
      choices.setRelease(slot, known);
    }
    return known[rank];
  }

  char[] getRangeRow(int rangeIndex) {
    return rangeTable[rangeIndex];
  }

  /** Returns for each slot of {@code other} the choices here, as its indexes or as NO_MEMBER. */
  int[][] mapRows(Topology other) {
    int[] indexes = members.stream().map(Member::id).mapToInt(other::findMemberIndex).toArray();
    int[] firstKeys = other.scheme.listFirstKeys();
    int[][] rows = new int[firstKeys.length][getRangeReplicaCount()];
    for (int slot = 0; slot < rows.length; slot++) {
      char[] row = rangeTable[scheme.getSlot(firstKeys[slot] << 16)];
      Arrays.setAll(rows[slot], column -> indexes[row[column]]);
    }
    return rows;
  }

  /** Marks the members that the first columns of a row lack, in the zones that they use least. */
  boolean[] findEligibleMembers(char[] row, int columnCount) {
    boolean[] isEligible = new boolean[seeds.length];
    Arrays.fill(isEligible, true);
    int[] countsByZone = new int[zoneCount];
    for (int column = 0; column < columnCount; column++) {
      isEligible[row[column]] = false;
      countsByZone[zoneIndexes[row[column]]]++;
    }
    int minCount = Integer.MAX_VALUE;
    for (int member = 0; member < isEligible.length; member++) {
      if (isEligible[member]) {
        minCount = Math.min(minCount, countsByZone[zoneIndexes[member]]);
      }
    }
    for (int member = 0; member < isEligible.length; member++) {
      isEligible[member] &= countsByZone[zoneIndexes[member]] == minCount;
    }
    return isEligible;
  }

  /** Returns the mean number of chunks in adjacent slots that have the same first replica. */
  double getMeanRunWidth() {
    return (double) scheme.getKeyCount() / runCount;
  }

  int getZoneIndex(int memberIndex) {
    return zoneIndexes[memberIndex];
  }

  long computeScore(int memberIndex, int slot) {
    return mixBits(seeds[memberIndex] + slot * 0x9E3779B97F4A7C15L);
  }

  private char[] computeChoices(int slot, int count) {
    int rangeIndex = slot - NAME_SLOT_COUNT;
    char[] row = rangeIndex < 0 ? new char[0] : rangeTable[rangeIndex];
    if (count <= row.length) {
      return row;
    }
    char[] result = Arrays.copyOf(row, count);
    for (int rank = row.length; rank < count; rank++) {
      result[rank] = (char) findBestMember(slot, findEligibleMembers(result, rank));
    }
    return result;
  }

  private int findBestMember(int slot, boolean[] isEligible) {
    int best = NO_MEMBER;
    long bestScore = Long.MIN_VALUE;
    for (int member = 0; member < seeds.length; member++) {
      if (isEligible[member] && (best == NO_MEMBER || computeScore(member, slot) > bestScore)) {
        best = member;
        bestScore = computeScore(member, slot);
      }
    }
    return best;
  }

  /**
   * Numbers the zones. A zone with under a third of the largest zone's readers counts as part of
   * the first zone, because it could not hold a replica of everything that is copied.
   */
  private static int[] indexZones(List<Member> members) {
    Map<String, Long> sizes =
        members.stream().collect(groupingBy(Member::zone, TreeMap::new, counting()));
    long maxSize = members.isEmpty() ? 0 : Collections.max(sizes.values());
    sizes.values().removeIf(size -> 3 * size < maxSize);
    List<String> zones = List.copyOf(sizes.keySet());
    return members.stream().mapToInt(member -> Math.max(0, zones.indexOf(member.zone()))).toArray();
  }

  private static long hashText(long seed, String text) {
    long hash = seed;
    for (int i = 0; i < text.length(); i++) {
      hash = mixBits(hash + text.charAt(i));
    }
    return hash;
  }

  /** The SplitMix64 finalizer. */
  static long mixBits(long value) {
    long mixed = (value ^ (value >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }
}
