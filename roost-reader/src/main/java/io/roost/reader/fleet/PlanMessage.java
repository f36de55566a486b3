package io.roost.reader.fleet;

import static io.roost.protocol.wire.Frames.readString;
import static io.roost.protocol.wire.Frames.writeString;
import static io.roost.reader.fleet.Fields.readAddedList;
import static io.roost.reader.fleet.Fields.readList;
import static io.roost.reader.fleet.Fields.writeList;

import io.netty.buffer.ByteBuf;
import io.roost.protocol.Member;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.AssignmentCodec;
import io.roost.protocol.placement.SegmentRate;
import java.util.List;

/**
 * The planner's reply to a {@link ReportMessage}.
 *
 * @param saveId changes whenever the planner has written new rates to the {@link SavedAssignment}
 * @param changeId identifies the planner's latest rate change
 * @param rateChanges the changes that the reader has not received yet
 * @param suspects members that the reader should try to reach
 * @param coldIncarnations the members that have just started and are not warm, in the order of
 *     their arrival
 * @param meanReadLimit the geometric mean of the finite {@link ReportMessage#readLimit}s, if any
 */
public record PlanMessage(
    Assignment assignment,
    long saveId,
    long changeId,
    List<SegmentRate> rateChanges,
    List<Member> suspects,
    List<Long> coldIncarnations,
    float meanReadLimit) {
  public byte[] encode(List<Long> knownTopologyIds) {
    return Fields.encode(output -> {
      AssignmentCodec.writeAssignment(output, assignment, knownTopologyIds);
      writeRates(output.writeLongLE(saveId).writeLongLE(changeId), rateChanges);
      writeList(output, suspects, member -> AssignmentCodec.writeMember(output, member));
      writeList(output, coldIncarnations, output::writeLongLE);
      output.writeFloatLE(meanReadLimit);
    });
  }

  public static PlanMessage decode(byte[] bytes, Assignment known) {
    return Fields.decode(
        bytes,
        input ->
            new PlanMessage(
                AssignmentCodec.readAssignment(input, known),
                input.readLongLE(),
                input.readLongLE(),
                readRates(input),
                readList(input, () -> AssignmentCodec.readMember(input)),
                readAddedList(input, input::readLongLE),
                Fields.readAddedLimit(input)));
  }

  static void writeRates(ByteBuf output, List<SegmentRate> rates) {
    writeList(
        output,
        rates,
        rate -> {
          writeString(output, rate.segment());
          output.writeFloatLE(rate.probeRate()).writeFloatLE(rate.spreadRate());
          output.writeFloatLE(rate.exposureSeconds());
        });
  }

  static List<SegmentRate> readRates(ByteBuf input) {
    return readList(
        input,
        () ->
            new SegmentRate(
                readString(input), input.readFloatLE(), input.readFloatLE(), input.readFloatLE()));
  }
}
