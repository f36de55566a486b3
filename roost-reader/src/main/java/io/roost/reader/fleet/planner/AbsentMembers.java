package io.roost.reader.fleet.planner;

import static io.roost.reader.fleet.planner.FleetTimeouts.WARM_TIMEOUT_TICKS;

import io.roost.protocol.Member;
import io.roost.protocol.placement.Topology;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The members of a saved placement that have not started again. They keep their slots, so that a
 * restart moves no data, and callers treat them as unresponsive. Not thread-safe.
 */
final class AbsentMembers {
  /**
   * No process has this incarnation. The saved one could be answered: in a copy of a bucket, the
   * saved members belong to the original.
   */
  private static final long ABSENT_INCARNATION = Long.MAX_VALUE;

  private final Map<String, Member> membersById = new LinkedHashMap<>();
  private final Set<String> savedIds = new HashSet<>();
  private int ticksSinceArrival;

  static Member markAbsent(Member member) {
    return new Member(member.id(), member.address(), ABSENT_INCARNATION, member.zone());
  }

  static boolean isAbsent(Member member) {
    return member.incarnation() == ABSENT_INCARNATION;
  }

  /** Starts to wait for the absent members of {@code topology}. */
  void addMembers(Topology topology) {
    for (Member member : topology.getMembers()) {
      savedIds.add(member.id());
      if (isAbsent(member)) {
        membersById.put(member.id(), member);
      }
    }
  }

  /**
   * Returns the members that are still awaited. The wait ends when none has arrived for a while, or
   * when a new id shows that the ids do not survive a restart.
   */
  Collection<Member> runTick(List<Member> presentMembers) {
    ticksSinceArrival++;
    for (Member member : membersById.isEmpty() ? List.<Member>of() : presentMembers) {
      if (membersById.remove(member.id()) != null) {
        ticksSinceArrival = 0;
      } else if (!savedIds.contains(member.id())) {
        membersById.clear();
      }
    }
    if (ticksSinceArrival >= WARM_TIMEOUT_TICKS) {
      membersById.clear();
    }
    return membersById.values();
  }
}
