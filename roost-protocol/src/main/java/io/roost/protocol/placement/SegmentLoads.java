package io.roost.protocol.placement;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.Arrays;
import java.util.List;

/**
 * The {@link SegmentLoad}s of one report, in their wire format. A planner receives hundreds of
 * thousands a second, so it creates no object for any. Immutable.
 */
public record SegmentLoads(int count, ByteBuf entries) {
  private static final int MAX_COUNT = 3000;
  private static final int COUNT_BYTES = 2 * Integer.BYTES;

  /** Receives a segment's name as {@code bytes[offset..offset + length)}, not validated. */
  public interface Visitor {
    void visitLoad(byte[] bytes, int offset, int length, int probeCount, int spreadCount);
  }

  /** Encodes {@code loads}, or if they are too many, those with the most probes. */
  public static SegmentLoads of(List<SegmentLoad> loads) {
    int[] probeCounts = loads.stream().mapToInt(SegmentLoad::probeCount).toArray();
    int minCount = Integer.MIN_VALUE;
    int tieCount = 0;
    if (loads.size() > MAX_COUNT) {
      Arrays.sort(probeCounts);
      minCount = probeCounts[loads.size() - MAX_COUNT];
      for (int i = loads.size() - MAX_COUNT; i < loads.size() && probeCounts[i] == minCount; i++) {
        tieCount++;
      }
    }
    ByteBuf entries =
        Unpooled.buffer(
            loads.stream()
                .mapToInt(load -> Short.BYTES + load.segment().length() + COUNT_BYTES)
                .sum());
    for (SegmentLoad load : loads) {
      if (load.probeCount() > minCount || (load.probeCount() == minCount && tieCount-- > 0)) {
        entries.writeShortLE(load.segment().length()).writeCharSequence(load.segment(), US_ASCII);
        entries.writeIntLE(load.probeCount()).writeIntLE(load.spreadCount());
      }
    }
    return new SegmentLoads(Math.min(loads.size(), MAX_COUNT), entries);
  }

  /** Shares the bytes of {@code input}, which must be on the heap and never change. */
  public static SegmentLoads readFrom(ByteBuf input) {
    int count = input.readIntLE();
    int offset = input.readerIndex();
    for (int i = 0; i < count; i++) {
      input.skipBytes(input.readUnsignedShortLE() + COUNT_BYTES);
    }
    return new SegmentLoads(count, input.slice(offset, input.readerIndex() - offset));
  }

  public void writeTo(ByteBuf output) {
    output.writeIntLE(count).writeBytes(entries, 0, entries.writerIndex());
  }

  public void forEach(Visitor visitor) {
    for (int offset = 0; offset < entries.writerIndex(); ) {
      int length = entries.getUnsignedShortLE(offset);
      int countOffset = offset + Short.BYTES + length;
      visitor.visitLoad(
          entries.array(),
          entries.arrayOffset() + offset + Short.BYTES,
          length,
          entries.getIntLE(countOffset),
          entries.getIntLE(countOffset + Integer.BYTES));
      offset = countOffset + COUNT_BYTES;
    }
  }
}
