package io.roost.reader.fleet;

import io.roost.protocol.Arguments;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.AssignmentCodec;
import io.roost.protocol.placement.SegmentRate;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The store's copy of the assignment and of all rates. It is only a hint, so a damaged one counts
 * as missing. The format is gzip around a format version and length-prefixed blocks.
 */
final class SavedAssignment {
  static final String KEY = "members/assignment";

  private static final Logger LOGGER = LoggerFactory.getLogger(SavedAssignment.class);
  private static final int FORMAT_VERSION = 1;
  private static final int RATES_PER_BLOCK = 1000;

  private SavedAssignment() {}

  static void write(ObjectStore store, Assignment assignment, List<SegmentRate> rates) {
    var bytes = new ByteArrayOutputStream();
    try (var output = new DataOutputStream(new GZIPOutputStream(bytes))) {
      output.writeByte(FORMAT_VERSION);
      writeBlock(
          output,
          Fields.encode(block -> AssignmentCodec.writeAssignment(block, assignment, List.of())));
      for (var slice : rates.stream().gather(Gatherers.windowFixed(RATES_PER_BLOCK)).toList()) {
        writeBlock(output, Fields.encode(block -> PlanMessage.writeRates(block, slice)));
      }
      writeBlock(output, new byte[0]);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    store.put(KEY, bytes.toByteArray(), WriteCondition.NONE);
  }

  /** Returns the assignment, after passing the rates to {@code rateConsumer} in slices. */
  static Optional<Assignment> read(ObjectStore store, Consumer<List<SegmentRate>> rateConsumer) {
    return store.get(KEY).flatMap(object -> decode(object, rateConsumer));
  }

  private static Optional<Assignment> decode(
      StoredObject object, Consumer<List<SegmentRate>> rateConsumer) {
    try (var unverified = openContent(object);
        var input = openContent(object)) {
      // The checksum follows the content.
      unverified.transferTo(OutputStream.nullOutputStream());
      Arguments.checkRange("format version", input.readByte(), FORMAT_VERSION, FORMAT_VERSION);
      Assignment assignment =
          Fields.decode(
              readBlock(input), block -> AssignmentCodec.readAssignment(block, Assignment.EMPTY));
      for (byte[] block = readBlock(input); block.length > 0; block = readBlock(input)) {
        rateConsumer.accept(Fields.decode(block, PlanMessage::readRates));
      }
      return Optional.of(assignment);
    } catch (IOException | RoostException failure) {
      LOGGER.warn("Ignoring {}: {}", KEY, failure.toString());
      return Optional.empty();
    }
  }

  private static DataInputStream openContent(StoredObject object) throws IOException {
    return new DataInputStream(new GZIPInputStream(new ByteArrayInputStream(object.content())));
  }

  private static void writeBlock(DataOutputStream output, byte[] block) throws IOException {
    output.writeInt(block.length);
    output.write(block);
  }

  private static byte[] readBlock(DataInputStream input) throws IOException {
    return input.readNBytes(input.readInt());
  }
}
