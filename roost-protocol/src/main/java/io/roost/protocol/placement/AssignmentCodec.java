package io.roost.protocol.placement;

import static io.roost.protocol.wire.Frames.readString;
import static io.roost.protocol.wire.Frames.writeString;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.roost.protocol.Arguments;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/**
 * The encoding of an {@link Assignment}. It omits the topologies that the receiver has. Splits and
 * the local span come last, where a client of release 0cd6bf2 ignores them.
 */
public final class AssignmentCodec {
  // The forms of a topology.
  private static final int OMITTED = 0;
  private static final int PLAIN = 1;
  private static final int REFINED = 2;

  private AssignmentCodec() {}

  /** Returns the ids of the topologies that {@link #readAssignment} can take from {@code known}. */
  public static List<Long> getTopologyIds(Assignment known) {
    return List.of(known.serving().topology().getId(), known.target().topology().getId());
  }

  public static void writeAssignment(
      ByteBuf output, Assignment assignment, Collection<Long> knownTopologyIds) {
    Set<Long> knownIds = new HashSet<>(knownTopologyIds);
    output.writeIntLE(assignment.epoch()).writeFloatLE(assignment.standbyShare());
    ByteBuf refinements = Unpooled.buffer(0);
    writeTopology(output, refinements, assignment.serving().topology(), knownIds);
    writeRuleChanges(output, Map.of(), assignment.serving());
    writeTopology(output, refinements, assignment.target().topology(), knownIds);
    writeRuleChanges(output, assignment.serving().rules(), assignment.target());
    output.writeBytes(refinements);
  }

  /** Decodes an assignment. Throws a {@link RuntimeException} if it is malformed. */
  public static Assignment readAssignment(ByteBuf input, Assignment known) {
    Map<Long, Topology> topologies = new HashMap<>();
    topologies.put(known.serving().topology().getId(), known.serving().topology());
    topologies.put(known.target().topology().getId(), known.target().topology());
    int epoch = input.readIntLE();
    float standbyShare = input.readFloatLE();
    Supplier<Topology> serving = readTopology(input, topologies, known.serving().topology());
    Map<String, SegmentRule> rules = readRules(input, Map.of());
    Supplier<Topology> target = readTopology(input, topologies, known.serving().topology());
    Map<String, SegmentRule> targetRules = readRules(input, rules);
    return new Assignment(
        epoch,
        new Placement(serving.get(), rules),
        new Placement(target.get(), targetRules),
        standbyShare);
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

  private static void writeTopology(
      ByteBuf output, ByteBuf refinements, Topology topology, Set<Long> knownIds) {
    PartitionScheme scheme = topology.getScheme();
    int form = !knownIds.add(topology.getId()) ? OMITTED : scheme.isRefined() ? REFINED : PLAIN;
    output.writeLongLE(topology.getId()).writeByte(form);
    if (form == OMITTED) {
      return;
    }
    output.writeShortLE(topology.getMemberCount());
    topology.getMembers().forEach(member -> writeMember(output, member));
    output.writeByte(scheme.sizeShift).writeByte(scheme.rangeShift);
    output.writeShortLE(scheme.splitShifts.length).writeShortLE(topology.getRangeReplicaCount());
    if (form == REFINED) {
      refinements.writeByte(scheme.localShift).writeBytes(scheme.splitShifts);
    }
    for (int slot = 0; slot < scheme.getSlotCount(); slot++) {
      boolean startsRange = Arrays.binarySearch(scheme.firstSlots, slot) >= 0;
      for (char memberIndex : topology.getRangeRow(slot)) {
        (startsRange ? output : refinements).writeShortLE(memberIndex);
      }
    }
  }

  /** The result reads the topology's refinement, so call it after the last rules. */
  private static Supplier<Topology> readTopology(
      ByteBuf input, Map<Long, Topology> topologies, Topology previous) {
    long id = input.readLongLE();
    int form = input.readByte();
    if (form == OMITTED) {
      return () ->
          Optional.ofNullable(topologies.get(id))
              .orElseThrow(
                  () -> Arguments.createError("assignment refers to the unknown topology " + id));
    }
    List<Member> members = new ArrayList<>();
    for (int count = input.readUnsignedShortLE(); count > 0; count--) {
      members.add(readMember(input));
    }
    int sizeShift = input.readByte();
    int rangeShift = input.readByte();
    byte[] splitShifts = new byte[input.readUnsignedShortLE()];
    int columnCount = input.readUnsignedShortLE();
    Arguments.checkRange("the number of range replicas", columnCount, 0, members.size());
    ByteBuf firstRows = input.readSlice(splitShifts.length * columnCount * Character.BYTES);
    return () -> {
      int localShift = form == REFINED ? input.readByte() : 0;
      input.readBytes(splitShifts, 0, form == REFINED ? splitShifts.length : 0);
      var scheme = new PartitionScheme(sizeShift, rangeShift, localShift, splitShifts);
      char[][] table = new char[scheme.getSlotCount()][];
      for (int slot = 0; slot < table.length; slot++) {
        boolean startsRange = Arrays.binarySearch(scheme.firstSlots, slot) >= 0;
        table[slot] = readRow(startsRange ? firstRows : input, columnCount, members.size());
      }
      return topologies.computeIfAbsent(id, key -> new Topology(members, scheme, table, previous));
    };
  }

  private static char[] readRow(ByteBuf input, int columnCount, int memberCount) {
    char[] row = new char[columnCount];
    var members = new BitSet();
    for (int column = 0; column < columnCount; column++) {
      row[column] = (char) input.readUnsignedShortLE();
      Arguments.checkRange("member index", row[column], 0, memberCount - 1);
      members.set(row[column]);
    }
    Arguments.checkRange("distinct replicas", members.cardinality(), columnCount, columnCount);
    return row;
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
