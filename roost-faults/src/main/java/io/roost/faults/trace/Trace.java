package io.roost.faults.trace;

import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads a trace directory. It has one JSON Lines file per {@link Event} type, and {@code
 * queries.bin}: the format version, then blocks of length, CRC32C and {@link QueryEvent}s. An empty
 * block marks the end, so that an aborted run cannot pass.
 */
public record Trace(Path directory) {
  public static final int ANY_READER = -1;
  static final int FORMAT_VERSION = 2;
  static final int BLOCK_BYTES = 1 << 18;

  public <T extends Event> List<T> readEvents(Class<T> type) throws IOException {
    Path file = getEventFile(type);
    if (!Files.exists(file)) {
      return List.of();
    }
    try (Stream<String> lines = Files.lines(file)) {
      return lines.map(line -> JsonMapper.shared().readValue(line, type)).toList();
    }
  }

  public void forEachQuery(Consumer<QueryEvent> visitor) throws IOException {
    Path file = getQueryFile();
    try (var input = new DataInputStream(Files.newInputStream(file))) {
      int formatVersion = input.readInt();
      if (formatVersion != FORMAT_VERSION) {
        throw new IOException(
            file + " has format version " + formatVersion + ", expected " + FORMAT_VERSION);
      }
      for (int length = input.readInt(); length != 0; length = input.readInt()) {
        int checksum = input.readInt();
        ByteBuffer block = ByteBuffer.wrap(input.readNBytes(Math.clamp(length, 0, BLOCK_BYTES)));
        if (computeChecksum(block) != checksum) {
          throw new IOException(file + " has a block that fails its checksum");
        }
        while (block.hasRemaining()) {
          visitor.accept(QueryEvent.decodeFrom(block));
        }
      }
    } catch (EOFException failure) {
      throw new IOException(file + " is truncated", failure);
    }
  }

  Path getQueryFile() {
    return directory.resolve("queries.bin");
  }

  Path getEventFile(Class<? extends Event> type) {
    return directory.resolve(type.getSimpleName() + ".jsonl");
  }

  static int computeChecksum(ByteBuffer block) {
    var checksum = new CRC32C();
    checksum.update(block.duplicate());
    return (int) checksum.getValue();
  }
}
