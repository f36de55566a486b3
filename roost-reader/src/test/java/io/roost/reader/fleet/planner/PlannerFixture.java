package io.roost.reader.fleet.planner;

import static io.roost.protocol.placement.Topology.NO_MEMBER;
import static io.roost.reader.fleet.planner.FleetTimeouts.TICKS_PER_SECOND;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.CacheSample;
import io.roost.protocol.placement.KeySample;
import io.roost.protocol.placement.LoadReport;
import io.roost.protocol.placement.PartitionScheme;
import io.roost.protocol.placement.SegmentLoad;
import io.roost.protocol.placement.SegmentRate;
import io.roost.protocol.placement.Topology;
import io.roost.storage.SegmentVersion;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A planner whose readers, in three zones, report in virtual time. */
final class PlannerFixture {
  final Planner planner;
  final List<Member> reportingMembers = new ArrayList<>();
  final List<Member> drainingMembers = new ArrayList<>();
  final List<Member> staleMembers = new ArrayList<>();
  final Map<String, Integer> probeRates = new HashMap<>();
  final Map<List<String>, Integer> forwardedRates = new HashMap<>();
  final List<SegmentRate> announcedRates = new ArrayList<>();
  boolean confirmsSuspects = true;
  boolean isWarm = true;
  List<String> loadingSegments = List.of();
  long nowNanos;
  float marginalHitRate;
  Supplier<KeySample> rangeKeys = () -> KeySample.EMPTY;

  private final Map<String, SegmentVersion> versions = new HashMap<>();
  private final long cacheBytes;

  PlannerFixture(int memberCount, long cacheBytes) {
    this.cacheBytes = cacheBytes;
    IntStream.range(0, memberCount).forEach(i -> reportingMembers.add(createMember(i)));
    planner =
        new Planner(
            Assignment.createDefault(reportingMembers, cacheBytes), false, versions::get, 0.1);
    restoreRates(planner);
  }

  static void restoreRates(Planner planner, SegmentRate... rates) {
    planner.restoreRates(RateEstimator.restoreRates(1 << 20, Stream.of(rates)));
  }

  static Member createMember(int index) {
    return new Member(
        "r" + index, new HostPort("localhost", index + 1), index + 1, "z" + index % 3);
  }

  static Topology joinSingly(List<Member> members) {
    Topology topology = Topology.EMPTY;
    for (int count = 1; count <= members.size(); count++) {
      topology =
          topology.withMembers(members.subList(0, count), PartitionScheme.create(1 << 30, 1 << 16));
    }
    return topology;
  }

  void addSegment(String name, int length, int probeRate) {
    addSegment(name, length, probeRate, 0, 39_999);
  }

  void addSegment(String name, int length, int probeRate, int firstKey, int lastKey) {
    var object = new ObjectDescriptor(length, 0, 0, 0, 1, firstKey, lastKey);
    versions.put(name, new SegmentVersion(name, 1, 0, 0, object));
    probeRates.put(name, probeRate);
  }

  void runSeconds(int seconds) {
    var profile = new CatalogProfile();
    versions.values().forEach(version -> profile.addObject(version.object()));
    planner.setCatalogProfile(profile);
    var idleLoad =
        new LoadReport(
            List.of(),
            Map.of(),
            new CacheSample(KeySample.EMPTY, KeySample.EMPTY, marginalHitRate));
    for (int tick = 0; tick < seconds * TICKS_PER_SECOND; tick++) {
      List<Long> suspects = planner.listSuspects().stream().map(Member::incarnation).toList();
      LoadReport load = tick % TICKS_PER_SECOND == 0 ? createLoad() : idleLoad;
      for (Member member : reportingMembers) {
        planner.recordReport(
            new MemberStatus(
                member,
                drainingMembers.contains(member),
                staleMembers.contains(member),
                cacheBytes,
                getWarmTopologyId(member),
                confirmsSuspects ? suspects : List.of()),
            load);
        planner.recordLoadingSegments(member, loadingSegments);
        load = idleLoad;
      }
      nowNanos += 1_000_000_000 / TICKS_PER_SECOND;
      announcedRates.addAll(planner.runTick(nowNanos));
    }
  }

  int getLayout(String segment) {
    ObjectDescriptor object = versions.get(segment).object();
    return PartitionScheme.chooseLayout(object.length(), object.firstKey(), object.lastKey());
  }

  Assignment getAssignment() {
    return planner.getAssignment();
  }

  List<Member> getServingMembers() {
    return getAssignment().serving().topology().getMembers();
  }

  /** A member that is not warm for the target has still loaded what it serves. */
  private long getWarmTopologyId(Member member) {
    Topology serving = getAssignment().serving().topology();
    return isWarm
        ? getAssignment().target().topology().getId()
        : serving.findMemberIndex(member) == NO_MEMBER ? 0 : serving.getId();
  }

  private LoadReport createLoad() {
    List<SegmentLoad> segments = new ArrayList<>();
    probeRates.forEach((segment, rate) -> segments.add(new SegmentLoad(segment, rate, rate)));
    return new LoadReport(
        segments,
        forwardedRates,
        new CacheSample(rangeKeys.get(), KeySample.EMPTY, marginalHitRate));
  }
}
