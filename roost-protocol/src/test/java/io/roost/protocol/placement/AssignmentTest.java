package io.roost.protocol.placement;

import static io.roost.protocol.placement.TopologyTest.SCHEME;
import static io.roost.protocol.placement.TopologyTest.createMembers;
import static io.roost.protocol.placement.TopologyTest.createTopology;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.roost.protocol.Member;
import io.roost.protocol.placement.LocalAssignment.FillSource;
import io.roost.protocol.placement.LocalAssignment.Role;
import io.roost.protocol.placement.LocalAssignment.SegmentRoles;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class AssignmentTest {
  private final Topology topology = createTopology(24, 3);
  private final Topology grown = topology.withMembers(createMembers(25, 3), SCHEME);
  private final Assignment assignment =
      new Assignment(
          7,
          new Placement(
              topology, Map.of("all", SegmentRule.ALL_READERS, "ended", new SegmentRule(true, 3))),
          new Placement(grown, Map.of("all", SegmentRule.ALL_READERS)),
          0.05f);

  @Test
  void eachObjectOfATenantHasOneLoaderAndItsReplicasShareThatWork() {
    Topology local = topology.withMembers(topology.getMembers(), SCHEME.withLocalSpan(4096));
    var shared = Assignment.of(1, new Placement(local, Map.of()));
    int layout = PartitionScheme.chooseLayout(1000, 0, 4095);
    Map<Member, Integer> loadCounts = new HashMap<>();

    for (int i = 0; i < 400; i++) {
      Set<Member> loaders = new HashSet<>();
      for (Member member : local.getMembers()) {
        SegmentRoles roles = new LocalAssignment(shared, member).getRoles("tenant-" + i, layout);
        List<FillSource> sources = roles.listDirectorySources(0, 4095, peer -> true);
        loaders.add(
            sources.stream()
                .filter(FillSource::mayLoad)
                .map(FillSource::member)
                .findAny()
                .orElse(member));
      }
      assertThat(loaders).hasSize(1);
      loadCounts.merge(loaders.iterator().next(), 1, Integer::sum);
    }

    assertThat(loadCounts.values()).allMatch(count -> count < 200);
  }

  @Test
  void aRefinementFollowsWhatRelease0cd6bf2Decodes() {
    RangeLoad load = RangeLoad.UNIFORM.withProbes(TopologyTest.createRecentLoad(100));
    Topology refined = topology.withLoad(SCHEME.withLocalSpan(512).withSplits(load, 0.01), load);
    ByteBuf plain = Unpooled.buffer();
    AssignmentCodec.writeAssignment(
        plain, Assignment.of(1, new Placement(topology, Map.of())), List.of());
    ByteBuf buffer = Unpooled.buffer();
    AssignmentCodec.writeAssignment(
        buffer, Assignment.of(1, new Placement(refined, Map.of())), List.of());

    Assignment decoded = AssignmentCodec.readAssignment(buffer.duplicate(), Assignment.EMPTY);
    assertThat(AssignmentCodec.getTopologyIds(decoded)).containsOnly(refined.getId());

    // That release takes any form but 0 as the plain one.
    ByteBuf prefix = buffer.slice(0, plain.readableBytes()).setByte(16, 1);
    Topology unrefined =
        AssignmentCodec.readAssignment(prefix, Assignment.EMPTY).serving().topology();
    assertThat(unrefined.getScheme()).isEqualTo(SCHEME);
    assertThat(unrefined.getRangeRow(100)).isEqualTo(refined.getRangeRow(100));
  }

  @Test
  void decodesWhatItEncodesAndReusesKnownTopologies() {
    Assignment decoded = AssignmentCodec.readAssignment(encode(List.of()), Assignment.EMPTY);

    assertThat(AssignmentCodec.getTopologyIds(decoded))
        .containsExactly(topology.getId(), grown.getId());
    assertThat(decoded.serving().rules()).isEqualTo(assignment.serving().rules());
    assertThat(decoded.target().rules()).isEqualTo(assignment.target().rules());
    ByteBuf withoutTopologies = encode(AssignmentCodec.getTopologyIds(decoded));
    assertThat(withoutTopologies.readableBytes()).isLessThan(100);
    assertThat(AssignmentCodec.readAssignment(withoutTopologies.duplicate(), decoded))
        .isEqualTo(decoded);
    assertThatThrownBy(() -> AssignmentCodec.readAssignment(withoutTopologies, Assignment.EMPTY))
        .hasMessageContaining("unknown topology");
  }

  @Test
  void oneReplicaReadsTheStoreAlsoWhenTheFirstIsUnresponsive() {
    Assignment stable = Assignment.of(1, assignment.serving());
    SegmentPlacement placement = stable.serving().locateSegment("all", 0);
    Member first = topology.getMember(placement.getChoice(0, 0));
    Member second = topology.getMember(placement.getChoice(0, 1));

    assertThat(topology.getMembers())
        .filteredOn(
            member -> getRoles(stable, member, "all").listPageSources(0, peer -> true).isEmpty())
        .containsExactly(first);
    assertThat(topology.getMembers())
        .filteredOn(member ->
            getRoles(stable, member, "all")
                .listPageSources(0, peer -> !peer.equals(first))
                .isEmpty())
        .containsExactlyInAnyOrder(first, second);
  }

  @Test
  void aJoiningReaderTakesOnlyCachedPagesFromTheFormerReplica() {
    Member joiner = grown.getMember(grown.findMemberIndex("reader-24"));
    String segment =
        IntStream.range(0, 1000)
            .mapToObj(i -> "segment-" + i)
            .filter(name -> getRoles(assignment, joiner, name).getRole(0, 0) == Role.REPLICA)
            .findFirst()
            .orElseThrow();
    Member former =
        topology.getMember(assignment.serving().locateSegment(segment, 0).getChoice(0, 0));

    assertThat(getRoles(assignment, former, segment).getRole(0, 0)).isEqualTo(Role.REPLICA);
    assertThat(getRoles(assignment, joiner, segment).listPageSources(0, peer -> true))
        .containsExactly(new FillSource(former, false));
    assertThat(getRoles(assignment, former, segment).listPageSources(0, peer -> true))
        .containsExactly(new FillSource(joiner, true));
  }

  private ByteBuf encode(List<Long> knownTopologyIds) {
    ByteBuf buffer = Unpooled.buffer();
    AssignmentCodec.writeAssignment(buffer, assignment, knownTopologyIds);
    return buffer;
  }

  private static SegmentRoles getRoles(Assignment assignment, Member member, String segment) {
    return new LocalAssignment(assignment, member).getRoles(segment, 0);
  }
}
