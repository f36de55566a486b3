package io.roost.reader.fleet;

import io.netty.buffer.ByteBuf;
import io.roost.protocol.Arguments;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.AssignmentCodec;
import io.roost.protocol.placement.KeyDistribution;
import io.roost.protocol.placement.RangeLoad;
import io.roost.protocol.placement.SegmentRate;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.Deflater;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store's copy of the assignment and of all rates. It is only a hint, so a damaged one counts
 * as missing. The format is gzip around a format version and length-prefixed blocks.
 *
 * @param rateSlices the highest rates first. A slice is decoded whenever it is accessed.
 * @param rangeLoad what the slots are balanced by, so that a later planner does not undo that
 */
public record SavedAssignment(
    Assignment assignment,
    List<List<SegmentRate>> rateSlices,
    KeyDistribution keyWeights,
    RangeLoad rangeLoad) {
  public static final String KEY = "members/assignment";

  private static final Logger LOGGER = LoggerFactory.getLogger(SavedAssignment.class);
  private static final int FORMAT_VERSION = 1;
  private static final int RATES_PER_SLICE = 1000;

  public static SavedAssignment of(
      Assignment assignment,
      List<SegmentRate> rates,
      KeyDistribution keyWeights,
      RangeLoad rangeLoad) {
    return new SavedAssignment(
        assignment,
        IntStream.iterate(0, start -> start < rates.size(), start -> start + RATES_PER_SLICE)
            .mapToObj(
                start -> rates.subList(start, Math.min(start + RATES_PER_SLICE, rates.size())))
            .toList(),
        keyWeights,
        rangeLoad);
  }

  public byte[] encode() {
    var bytes = new ByteArrayOutputStream();
    try (var output = new DataOutputStream(new FastGzipStream(bytes))) {
      output.writeByte(FORMAT_VERSION);
      writeBlock(
          output,
          Fields.encode(block -> AssignmentCodec.writeAssignment(block, assignment, List.of())));
      for (List<SegmentRate> slice : rateSlices) {
        writeBlock(output, Fields.encode(block -> PlanMessage.writeRates(block, slice)));
      }
      writeBlock(output, new byte[0]);
      for (KeyDistribution keys : List.of(keyWeights, rangeLoad.probes(), rangeLoad.bytes())) {
        output.write(Fields.encode(keys::writeTo));
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return bytes.toByteArray();
  }

  public static Optional<SavedAssignment> decode(byte[] bytes) {
    try (var input = new DataInputStream(new GZIPInputStream(new ByteArrayInputStream(bytes)))) {
      Arguments.checkRange("format version", input.readByte(), FORMAT_VERSION, FORMAT_VERSION);
      byte[] assignmentBlock = readBlock(input);
      List<byte[]> rateBlocks = new ArrayList<>();
      for (byte[] block = readBlock(input); block.length > 0; block = readBlock(input)) {
        rateBlocks.add(block);
      }
      // Reading to the end also verifies the checksum.
      byte[] distributions = input.readAllBytes();
      Assignment assignment =
          Fields.decode(
              assignmentBlock, block -> AssignmentCodec.readAssignment(block, Assignment.EMPTY));
      return Optional.of(
          Fields.decode(
              distributions,
              block ->
                  new SavedAssignment(
                      assignment,
                      new EncodedSlices(rateBlocks),
                      readKeys(block),
                      new RangeLoad(readKeys(block), readKeys(block)))));
    } catch (IOException | RoostException | IllegalArgumentException failure) {
      LOGGER.warn("Ignoring {}: {}", KEY, failure.toString());
      return Optional.empty();
    }
  }

  /** Earlier releases save fewer distributions. */
  private static KeyDistribution readKeys(ByteBuf input) {
    return input.isReadable() ? KeyDistribution.readFrom(input) : KeyDistribution.UNIFORM;
  }

  private static void writeBlock(DataOutputStream output, byte[] block) throws IOException {
    output.writeInt(block.length);
    output.write(block);
  }

  private static byte[] readBlock(DataInputStream input) throws IOException {
    return input.readNBytes(input.readInt());
  }

  /** A stopping planner holds the lease while it saves, and most of that time is compression. */
  private static final class FastGzipStream extends GZIPOutputStream {
    FastGzipStream(OutputStream output) throws IOException {
      super(output);
      def.setLevel(Deflater.BEST_SPEED);
    }
  }

  /** Takes a third of the heap that decoded rates would. */
  private static final class EncodedSlices extends AbstractList<List<SegmentRate>> {
    private final List<byte[]> blocks;

    EncodedSlices(List<byte[]> blocks) {
      this.blocks = blocks;
    }

    @Override
    public List<SegmentRate> get(int index) {
      return Fields.decode(blocks.get(index), PlanMessage::readRates);
    }

    @Override
    public int size() {
      return blocks.size();
    }
  }
}
