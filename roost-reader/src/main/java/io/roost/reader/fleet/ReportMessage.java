package io.roost.reader.fleet;

import static io.roost.protocol.wire.Frames.readString;
import static io.roost.protocol.wire.Frames.writeString;
import static io.roost.reader.fleet.Fields.readAddedList;
import static io.roost.reader.fleet.Fields.readList;
import static io.roost.reader.fleet.Fields.writeList;
import static java.util.stream.Collectors.toMap;

import io.netty.buffer.ByteBuf;
import io.roost.protocol.SegmentNames;
import io.roost.protocol.placement.AssignmentCodec;
import io.roost.protocol.placement.CacheSample;
import io.roost.protocol.placement.KeySample;
import io.roost.protocol.placement.LoadReport;
import io.roost.protocol.placement.SegmentLoads;
import io.roost.reader.fleet.planner.MemberStatus;
import java.util.List;
import java.util.Map;

/**
 * What a reader sends to the planner, which answers with a {@link PlanMessage}.
 *
 * @param topologyIds the topologies that the reader has, and that the reply may omit
 * @param changeId the {@link PlanMessage#changeId} of the previous reply
 * @param loadingSegments those for whose target rule the reader is not warm yet
 * @param readLimit see {@link DataPlane#getReadLimit}
 */
public record ReportMessage(
    MemberStatus status,
    LoadReport load,
    List<Long> topologyIds,
    long changeId,
    List<String> loadingSegments,
    float readLimit) {
  /** The first byte of the message. */
  static final byte MESSAGE_TYPE = 'R';

  public byte[] encode() {
    return Fields.encode(output -> {
      AssignmentCodec.writeMember(output.writeByte(MESSAGE_TYPE), status.member());
      output.writeBoolean(status.isDraining()).writeBoolean(status.isStale());
      output.writeLongLE(status.cacheBytes()).writeLongLE(status.warmTopologyId());
      writeList(output, status.unreachableIncarnations(), output::writeLongLE);
      writeLoad(output);
      writeList(output, topologyIds, output::writeLongLE);
      output.writeLongLE(changeId);
      writeList(output, loadingSegments, segment -> writeString(output, segment));
      CacheSample cache = load.cache();
      if (cache != null) {
        for (KeySample sample : List.of(cache.rangeKeys(), cache.pageKeys())) {
          writeList(output.writeIntLE(sample.probesPerKey()), sample.keys(), output::writeShortLE);
        }
        output.writeFloatLE(cache.marginalHitRate()).writeFloatLE(readLimit);
      }
    });
  }

  public static ReportMessage decode(byte[] bytes) {
    return Fields.decode(
        bytes,
        input -> {
          var status =
              new MemberStatus(
                  AssignmentCodec.readMember(input.skipBytes(1)),
                  input.readBoolean(),
                  input.readBoolean(),
                  input.readLongLE(),
                  input.readLongLE(),
                  readList(input, input::readLongLE));
          LoadReport load = readLoad(input);
          List<Long> topologyIds = readList(input, input::readLongLE);
          long changeId = input.readLongLE();
          // A report of release 0cd6bf2 ends here, and its planner ignores the rest.
          List<String> loadingSegments = readAddedList(input, () -> readName(input));
          CacheSample cache =
              input.isReadable()
                  ? new CacheSample(readKeySample(input), readKeySample(input), input.readFloatLE())
                  : null;
          return new ReportMessage(
              status,
              new LoadReport(load.segments(), load.forwardedCounts(), cache),
              topologyIds,
              changeId,
              loadingSegments,
              Fields.readAddedLimit(input));
        });
  }

  private static KeySample readKeySample(ByteBuf input) {
    int probesPerKey = Math.max(0, input.readIntLE());
    return new KeySample(readList(input, input::readUnsignedShortLE), probesPerKey);
  }

  private void writeLoad(ByteBuf output) {
    load.segments().writeTo(output);
    writeList(
        output,
        load.forwardedCounts().entrySet(),
        group -> {
          writeList(output, group.getKey(), segment -> writeString(output, segment));
          output.writeIntLE(group.getValue());
        });
  }

  private static LoadReport readLoad(ByteBuf input) {
    return new LoadReport(
        SegmentLoads.readFrom(input),
        readList(input, () -> Map.entry(readList(input, () -> readName(input)), input.readIntLE()))
            .stream()
            .collect(toMap(Map.Entry::getKey, Map.Entry::getValue, Integer::sum)),
        null);
  }

  private static String readName(ByteBuf input) {
    return SegmentNames.checkName(readString(input));
  }
}
