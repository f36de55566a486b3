package io.roost.reader.fleet.planner;

import static io.roost.reader.fleet.planner.Planner.TICKS_PER_SECOND;

import io.roost.protocol.Member;
import io.roost.protocol.placement.Topology;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The fleet's one member list. Time is counted in ticks, so that a pause of the planner does not
 * count against the members. Not thread-safe.
 */
final class Membership {
  private static final int PROBE_TICKS = TICKS_PER_SECOND;
  private static final int SUSPICION_TICKS = 3 * TICKS_PER_SECOND / 2;
  private static final int WITNESS_COUNT = 2;

  // The more members are silent, the likelier is an overload or an isolated planner.
  private static final int FEW_REMOVAL_TICKS = 2 * TICKS_PER_SECOND;
  private static final int MANY_REMOVAL_TICKS = 5 * TICKS_PER_SECOND;
  private static final int MOST_REMOVAL_TICKS = 30 * TICKS_PER_SECOND;

  private static final class Entry {
    Member member;
    boolean isDraining;

    /** Whether only a saved assignment names the member, which may have stopped long ago. */
    boolean isUnconfirmed;

    /** Null while the member does not report, and only answers probes. */
    @Nullable MemberStatus status;

    int silentTicks;
    int staleTicks;
    final Set<Long> witnesses = new HashSet<>();

    Entry(Member member) {
      this.member = member;
    }

    boolean isSuspect() {
      return silentTicks >= SUSPICION_TICKS;
    }
  }

  private final Map<Long, Entry> entries = new LinkedHashMap<>();

  void addMember(Member member, boolean isUnconfirmed) {
    entries.computeIfAbsent(member.incarnation(), _ -> new Entry(member)).isUnconfirmed =
        isUnconfirmed;
  }

  void recordStatus(MemberStatus status) {
    Entry entry = recordContact(status.member(), status.isDraining());
    entry.member = status.member();
    entry.status = status;
    for (long incarnation : status.unreachableIncarnations()) {
      Entry suspect = entries.get(incarnation);
      if (suspect != null && suspect.isSuspect()) {
        suspect.witnesses.add(status.member().incarnation());
      }
    }
  }

  void recordProbeReply(Member member, boolean isDraining) {
    recordContact(member, isDraining).status = null;
  }

  private Entry recordContact(Member member, boolean isDraining) {
    if (!entries.containsKey(member.incarnation())) {
      entries.values().removeIf(other -> other.member.address().equals(member.address()));
    }
    Entry entry = entries.computeIfAbsent(member.incarnation(), _ -> new Entry(member));
    entry.isDraining |= isDraining;
    entry.isUnconfirmed = false;
    entry.silentTicks = 0;
    entry.witnesses.clear();
    return entry;
  }

  /** Removes the members that have been silent for long enough, to other readers too. */
  void runTick() {
    for (Entry entry : entries.values()) {
      entry.silentTicks++;
      entry.staleTicks = entry.status != null && entry.status.isStale() ? entry.staleTicks + 1 : 0;
    }
    // A store that fails or throttles several readers would fail their successors too.
    if (listMembers(entry -> entry.staleTicks > 0).size() > 1 + entries.size() / 100) {
      entries.values().forEach(entry -> entry.staleTicks = 0);
    }
    int suspectCount = listSuspects().size();
    if (suspectCount == 0) {
      return;
    }
    int removalTicks =
        !hasMajority()
            ? MOST_REMOVAL_TICKS
            : suspectCount > Math.max(2, entries.size() / 10)
                ? MANY_REMOVAL_TICKS
                : FEW_REMOVAL_TICKS;
    int witnessCount =
        Math.min(
            WITNESS_COUNT, listMembers(entry -> entry.status != null && !entry.isSuspect()).size());
    entries
        .values()
        .removeIf(entry ->
            (entry.isDraining && entry.isSuspect())
                || (entry.isUnconfirmed
                    ? entry.silentTicks >= MANY_REMOVAL_TICKS
                    : entry.silentTicks >= removalTicks && entry.witnesses.size() >= witnessCount));
  }

  /** Returns whether over half of the members answer, or all but one. */
  boolean hasMajority() {
    int suspectCount = listMembers(entry -> entry.isSuspect() && !entry.isUnconfirmed).size();
    return suspectCount <= 1 || 2 * suspectCount < entries.size();
  }

  boolean hasUnconfirmedMembers() {
    return entries.values().stream().anyMatch(entry -> entry.isUnconfirmed);
  }

  boolean isAlive(Member member) {
    Entry entry = entries.get(member.incarnation());
    return entry != null && !entry.isSuspect();
  }

  /**
   * Returns whether every staying member that reports has loaded its share of {@code target}.
   *
   * @param includesStale whether staying members that cannot reach the store count too
   */
  boolean isWarm(Topology target, boolean includesStale) {
    return entries.values().stream()
        .allMatch(entry ->
            entry.isDraining
                || entry.staleTicks >= (includesStale ? FEW_REMOVAL_TICKS : 1)
                || entry.isSuspect()
                || entry.status == null
                || entry.status.warmTopologyId() == target.getId());
  }

  /** Returns the smallest reported cache, or 0 before the first report. */
  long getMinCacheBytes() {
    return entries.values().stream()
        .mapToLong(entry -> entry.status == null ? 0 : entry.status.cacheBytes())
        .filter(cacheBytes -> cacheBytes > 0)
        .min()
        .orElse(0);
  }

  List<Member> listStayingMembers() {
    return listMembers(entry -> !entry.isDraining && entry.staleTicks < FEW_REMOVAL_TICKS);
  }

  List<Member> listSilentMembers() {
    return listMembers(entry -> entry.silentTicks >= PROBE_TICKS);
  }

  List<Member> listSuspects() {
    return listMembers(Entry::isSuspect);
  }

  private List<Member> listMembers(Predicate<Entry> filter) {
    return entries.values().stream().filter(filter).map(entry -> entry.member).toList();
  }
}
