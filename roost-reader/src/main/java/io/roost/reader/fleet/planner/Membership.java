package io.roost.reader.fleet.planner;

import static io.roost.reader.fleet.planner.FleetTimeouts.MESSAGE_TIMEOUT_TICKS;
import static io.roost.reader.fleet.planner.FleetTimeouts.WARM_TIMEOUT_TICKS;
import static java.util.Objects.requireNonNull;

import io.roost.protocol.Member;
import io.roost.protocol.placement.Topology;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The fleet's one member list. Not thread-safe. */
final class Membership {
  private static final int SUSPICION_TICKS = 3 * MESSAGE_TIMEOUT_TICKS / 4;
  private static final int MULTIPLE_REMOVAL_TICKS = WARM_TIMEOUT_TICKS / 3;
  private static final int MULTIPLE_STALE_TICKS = 2 * WARM_TIMEOUT_TICKS / 3;
  private static final int WITNESS_COUNT = 2;

  private static final class Entry {
    Member member;
    boolean isDraining;

    /** Whether the previous planner's target lacked the member, and it has not answered since. */
    boolean wasLeaving;

    /** Whether the member has loaded a share, so that its cache is worth waiting for. */
    boolean hasBeenWarm;

    /** Null before the member's first report, and while it only answers probes. */
    @Nullable MemberStatus status;

    boolean isOnlyProbed;
    List<String> loadingSegments = List.of();

    int ageTicks;
    int silentTicks;
    int ticksSinceReport;
    int staleTicks;
    final Set<Long> witnesses = new HashSet<>();

    Entry(Member member) {
      this.member = member;
    }

    boolean isSuspect() {
      return silentTicks >= SUSPICION_TICKS;
    }

    boolean isLeaving() {
      return isDraining || wasLeaving;
    }

    boolean hasLostStore() {
      return staleTicks >= MESSAGE_TIMEOUT_TICKS;
    }
  }

  private final Map<Long, Entry> entries = new LinkedHashMap<>();
  private Set<Member> staleMembers = Set.of();

  /** How long {@link #staleMembers} has been a minority and gained no member. */
  private int stableStaleTicks;

  /** Adds a member that was serving before this planner started. */
  void addMember(Member member) {
    entries.computeIfAbsent(member.incarnation(), _ -> new Entry(member)).hasBeenWarm = true;
  }

  /** Adds a member that the previous planner's target lacked, unless it is known. */
  void addLeavingMember(Member member) {
    if (!entries.containsKey(member.incarnation())) {
      addMember(member);
      requireNonNull(entries.get(member.incarnation())).wasLeaving = true;
    }
  }

  /**
   * Counts the ticks for which a member was silent before this planner started. They do not shorten
   * the wait of a planner without a majority by much, because it may be the isolated one.
   */
  void restoreSilence(ToLongFunction<Member> getSilentTicks) {
    for (Entry entry : entries.values()) {
      entry.silentTicks =
          Math.clamp(getSilentTicks.applyAsLong(entry.member), 0, MULTIPLE_REMOVAL_TICKS);
    }
  }

  void recordStatus(MemberStatus status) {
    Entry entry = recordContact(status.member(), status.isDraining());
    entry.member = status.member();
    entry.status = status;
    entry.ticksSinceReport = 0;
    entry.isOnlyProbed = false;
    entry.hasBeenWarm = status.warmTopologyId() != 0;
    for (long incarnation : status.unreachableIncarnations()) {
      Entry suspect = entries.get(incarnation);
      if (suspect != null && suspect.isSuspect()) {
        suspect.witnesses.add(status.member().incarnation());
      }
    }
  }

  void recordProbeReply(Member member, boolean isDraining) {
    // The probes of a restore precede the first reports of members that have not found the planner.
    boolean isKnown = entries.containsKey(member.incarnation());
    Entry entry = recordContact(member, isDraining);
    entry.status = null;
    entry.isOnlyProbed = isKnown;
  }

  void recordLoadingSegments(Member member, List<String> segments) {
    requireNonNull(entries.get(member.incarnation())).loadingSegments = segments;
  }

  private Entry recordContact(Member member, boolean isDraining) {
    if (!entries.containsKey(member.incarnation())) {
      entries.values().removeIf(other -> other.member.address().equals(member.address()));
    }
    Entry entry = entries.computeIfAbsent(member.incarnation(), _ -> new Entry(member));
    entry.isDraining |= isDraining;
    entry.wasLeaving = false;
    entry.silentTicks = 0;
    entry.witnesses.clear();
    return entry;
  }

  /** Removes the members that have been silent for long enough, to other readers too. */
  void runTick() {
    for (Entry entry : entries.values()) {
      entry.ageTicks++;
      entry.silentTicks++;
      entry.ticksSinceReport++;
      entry.staleTicks = entry.status != null && entry.status.isStale() ? entry.staleTicks + 1 : 0;
    }
    Set<Member> stale = Set.copyOf(listMembers(entry -> entry.staleTicks > 0));
    // A member that only answers probes may be unable to read the lease.
    int affectedCount = stale.size() + listMembers(entry -> entry.isOnlyProbed).size();
    boolean isStable = staleMembers.containsAll(stale) && 2 * affectedCount < entries.size();
    stableStaleTicks = isStable ? stableStaleTicks + 1 : 0;
    staleMembers = stale;
    // A store that fails or throttles several readers would fail their successors too. A network
    // partition differs in that it keeps affecting the same ones.
    if (affectedCount > 1 + entries.size() / 100 && stableStaleTicks < MULTIPLE_STALE_TICKS) {
      entries.values().forEach(entry -> entry.staleTicks = 0);
    }
    int suspectCount = listSuspects().size();
    if (suspectCount == 0) {
      return;
    }
    // The more members are silent, the likelier is an overload or an isolated planner.
    int removalTicks =
        !hasMajority(Entry::isSuspect)
            ? 2 * WARM_TIMEOUT_TICKS
            : suspectCount > Math.max(2, entries.size() / 10)
                ? MULTIPLE_REMOVAL_TICKS
                : MESSAGE_TIMEOUT_TICKS;
    int witnessCount =
        Math.min(
            WITNESS_COUNT, listMembers(entry -> !entry.isOnlyProbed && !entry.isSuspect()).size());
    entries
        .values()
        .removeIf(entry ->
            (entry.isLeaving() && entry.isSuspect())
                || (entry.silentTicks >= removalTicks && entry.witnesses.size() >= witnessCount));
  }

  /** Returns whether over half of the members, or all but one, are not missing. */
  private boolean hasMajority(Predicate<Entry> isMissing) {
    int missingCount = listMembers(isMissing).size();
    return missingCount <= 1 || 2 * missingCount < entries.size();
  }

  /** A member that only answers probes gets no plans, so it counts as missing. */
  boolean hasReportingMajority(int reportTimeoutTicks) {
    return hasMajority(entry -> entry.isSuspect() || entry.ticksSinceReport >= reportTimeoutTicks);
  }

  /** Returns whether over half of the members refuse queries for lack of the store. */
  boolean hasStaleMajority() {
    return 2 * staleMembers.size() > entries.size();
  }

  /** Returns whether over half of the members of {@code serving} are alive and warm. */
  boolean hasWarmMajority(Topology serving) {
    long warmCount =
        serving.getMembers().stream()
            .map(member -> entries.get(member.incarnation()))
            .filter(entry -> entry != null && entry.hasBeenWarm && !entry.isSuspect())
            .count();
    return 2 * warmCount > serving.getMemberCount();
  }

  boolean hasDrainingMembers() {
    return entries.values().stream().anyMatch(entry -> entry.isDraining);
  }

  boolean isAlive(Member member) {
    Entry entry = entries.get(member.incarnation());
    return entry != null && !entry.isSuspect();
  }

  /** Returns whether {@code member} has been removed, or refuses queries without the store. */
  boolean hasFailed(Member member) {
    Entry entry = entries.get(member.incarnation());
    return entry == null || entry.hasLostStore();
  }

  /** Returns whether every staying member that reports and reaches the store is warm. */
  boolean isWarm(Topology target) {
    return streamAwaitedEntries()
        .allMatch(entry -> entry.status != null && entry.status.warmTopologyId() == target.getId());
  }

  /** Returns the segments for whose target rule such a member is not warm. */
  List<String> listLoadingSegments() {
    return streamAwaitedEntries().flatMap(entry -> entry.loadingSegments.stream()).toList();
  }

  private Stream<Entry> streamAwaitedEntries() {
    return entries.values().stream()
        .filter(entry ->
            !entry.isLeaving()
                && entry.staleTicks == 0
                && !entry.isSuspect()
                && !entry.isOnlyProbed);
  }

  /** Returns the members that have just started and are not warm, in the order of their arrival. */
  List<Member> listColdMembers() {
    return listMembers(entry -> !entry.hasBeenWarm && entry.ageTicks < WARM_TIMEOUT_TICKS);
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
    return listMembers(entry -> !entry.isLeaving() && !entry.hasLostStore());
  }

  List<Member> listSilentMembers() {
    return listMembers(entry -> entry.silentTicks >= MESSAGE_TIMEOUT_TICKS / 2);
  }

  List<Member> listSuspects() {
    return listMembers(Entry::isSuspect);
  }

  private List<Member> listMembers(Predicate<Entry> filter) {
    return entries.values().stream().filter(filter).map(entry -> entry.member).toList();
  }
}
