package io.roost.protocol.placement;

import static io.roost.protocol.wire.Frames.readString;
import static io.roost.protocol.wire.Frames.writeString;

import io.netty.buffer.ByteBuf;
import io.roost.protocol.Arguments;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The encoding of an {@link Assignment}. It omits the topologies that the receiver has. */
public final class AssignmentCodec {
  private AssignmentCodec() {}

  /** Returns the ids of the topologies that {@link #readAssignment} can take from {@code known}. */
  public static List<Long> getTopologyIds(Assignment known) {
    return List.of(known.serving().topology().getId(), known.target().topology().getId());
  }

  public static void writeAssignment(
      ByteBuf output, Assignment assignment, Collection<Long> knownTopologyIds) {
    Set<Long> knownIds = new HashSet<>(knownTopologyIds);
    output.writeIntLE(assignment.epoch()).writeFloatLE(assignment.standbyShare());
    writeTopology(output, assignment.serving().topology(), knownIds);
    writeRuleChanges(output, Map.of(), assignment.serving());
    writeTopology(output, assignment.target().topology(), knownIds);
    writeRuleChanges(output, assignment.serving().rules(), assignment.target());
  }

  /** Decodes an assignment. Throws a {@link RuntimeException} if it is malformed. */
  public static Assignment readAssignment(ByteBuf input, Assignment known) {
    Map<Long, Topology> topologies = new HashMap<>();
    topologies.put(known.serving().topology().getId(), known.serving().topology());
    topologies.put(known.target().topology().getId(), known.target().topology());
    int epoch = input.readIntLE();
    float standbyShare = input.readFloatLE();
    var serving = new Placement(readTopology(input, topologies), readRules(input, Map.of()));
    var target = new Placement(readTopology(input, topologies), readRules(input, serving.rules()));
    return new Assignment(epoch, serving, target, standbyShare);
  }

  public static void writeMember(ByteBuf output, Member member) {
    writeString(output, member.id());
    writeString(output, member.address().toString());
    output.writeLongLE(member.incarnation());
    writeString(output, member.zone());
  }

  public static Member readMember(ByteBuf input) {
    return new Member(
        readString(input),
        HostPort.parse(readString(input)),
        input.readLongLE(),
        readString(input));
  }

  private static void writeTopology(ByteBuf output, Topology topology, Set<Long> knownIds) {
    boolean isNew = knownIds.add(topology.getId());
    output.writeLongLE(topology.getId()).writeBoolean(isNew);
    if (!isNew) {
      return;
    }
    output.writeShortLE(topology.getMemberCount());
    topology.getMembers().forEach(member -> writeMember(output, member));
    PartitionScheme scheme = topology.getScheme();
    output.writeByte(scheme.sizeShift()).writeByte(scheme.rangeShift());
    output.writeShortLE(scheme.rangeCount()).writeShortLE(topology.getRangeReplicaCount());
    for (int row = 0; row < scheme.rangeCount(); row++) {
      for (char memberIndex : topology.getRangeRow(row)) {
        output.writeShortLE(memberIndex);
      }
    }
  }

  private static Topology readTopology(ByteBuf input, Map<Long, Topology> topologies) {
    long id = input.readLongLE();
    if (input.readBoolean()) {
      List<Member> members = new ArrayList<>();
      for (int count = input.readUnsignedShortLE(); count > 0; count--) {
        members.add(readMember(input));
      }
      var scheme =
          new PartitionScheme(input.readByte(), input.readByte(), input.readUnsignedShortLE());
      var decoded = new Topology(members, scheme, readRangeTable(input, scheme, members.size()));
      topologies.putIfAbsent(id, decoded);
    }
    Topology topology = topologies.get(id);
    if (topology == null) {
      throw Arguments.createError("assignment refers to the unknown topology " + id);
    }
    return topology;
  }

  private static char[][] readRangeTable(ByteBuf input, PartitionScheme scheme, int memberCount) {
    int columnCount = input.readUnsignedShortLE();
    Arguments.checkRange("the number of range replicas", columnCount, 0, memberCount);
    char[][] table = new char[scheme.rangeCount()][columnCount];
    for (char[] row : table) {
      var members = new BitSet();
      for (int column = 0; column < columnCount; column++) {
        row[column] = (char) input.readUnsignedShortLE();
        Arguments.checkRange("member index", row[column], 0, memberCount - 1);
        members.set(row[column]);
      }
      Arguments.checkRange("distinct replicas", members.cardinality(), columnCount, columnCount);
    }
    return table;
  }

  private static void writeRuleChanges(
      ByteBuf output, Map<String, SegmentRule> base, Placement placement) {
    Set<String> segments = new HashSet<>(base.keySet());
    segments.addAll(placement.rules().keySet());
    segments.removeIf(segment -> placement.getRule(segment).equals(base.get(segment)));
    output.writeShortLE(segments.size());
    for (String segment : segments) {
      SegmentRule rule = placement.getRule(segment);
      writeString(output, segment);
      output.writeBoolean(rule.isByRange()).writeShortLE(rule.replicaCount());
    }
  }

  private static Map<String, SegmentRule> readRules(ByteBuf input, Map<String, SegmentRule> base) {
    Map<String, SegmentRule> rules = new HashMap<>(base);
    for (int count = input.readUnsignedShortLE(); count > 0; count--) {
      rules.put(
          readString(input), new SegmentRule(input.readBoolean(), input.readUnsignedShortLE()));
    }
    rules.values().removeIf(SegmentRule.DEFAULT::equals);
    return Map.copyOf(rules);
  }
}
