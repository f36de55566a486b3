package io.roost.writer.service;

import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.function.Function;

/**
 * Receives a whole request body before it is parsed, so that a slow client holds no memory budget.
 */
final class SpooledBody {
  /** A longer body goes to a temporary file. */
  private static final int MAX_HEAP_LENGTH = 1 << 20;

  /** All 2^32 ids take 43 GiB as text. */
  static final long MAX_LENGTH = 64L << 30;

  private SpooledBody() {}

  /** Reads {@code body} to its end, and passes a copy to {@code parser}. */
  static <T> T parseBody(InputStream body, Function<InputStream, T> parser) {
    byte[] block = readBytes(body, MAX_HEAP_LENGTH);
    if (block.length < MAX_HEAP_LENGTH) {
      return parser.apply(new ByteArrayInputStream(block));
    }
    try (FileChannel file =
        FileChannel.open(
            Files.createTempFile("roost-body-", ".tmp"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      for (; block.length > 0; block = readBytes(body, MAX_HEAP_LENGTH)) {
        Arguments.checkRange(
            "The request body's length", file.size() + block.length, 0, MAX_LENGTH);
        Channels.newOutputStream(file).write(block);
      }
      return parser.apply(Channels.newInputStream(file.position(0)));
    } catch (IOException failure) {
      throw new RoostException(
          ErrorCode.INTERNAL,
          "Cannot store the request body in "
              + System.getProperty("java.io.tmpdir")
              + ": "
              + failure,
          failure);
    }
  }

  /** Returns fewer than {@code maxLength} bytes only at the end of a complete body. */
  static byte[] readBytes(InputStream body, int maxLength) {
    try {
      return body.readNBytes(maxLength);
    } catch (IOException failure) {
      throw new RoostException(
          ErrorCode.INVALID_ARGUMENT, "request body: " + failure.getMessage(), failure);
    }
  }
}
