package io.roost.devstore;

import java.io.IOException;
import java.io.InputStream;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Decodes the {@code aws-chunked} encoding. Chunk signatures and trailers are not verified. */
final class AwsChunkedInputStream extends BulkInputStream {
  private static final int MAX_LINE_LENGTH = 1024;
  private static final Pattern CHUNK_HEADER = Pattern.compile("([0-9a-fA-F]{1,15})(;.*)?");

  private final InputStream encoded;
  private long remainingLength;
  private boolean hasEnded;

  AwsChunkedInputStream(InputStream encoded) {
    this.encoded = encoded;
  }

  @Override
  public int read(byte[] destination, int offset, int length) throws IOException {
    if (remainingLength == 0 && !hasEnded) {
      Matcher header = CHUNK_HEADER.matcher(readLine());
      if (!header.matches()) {
        throw createMalformedError("an invalid chunk header");
      }
      remainingLength = Long.parseLong(header.group(1), 16);
      hasEnded = remainingLength == 0;
    }
    if (hasEnded) {
      return -1;
    }
    int count = encoded.read(destination, offset, (int) Math.min(length, remainingLength));
    if (count < 0) {
      throw createMalformedError("a truncated chunk");
    }
    remainingLength -= count;
    if (remainingLength == 0 && !readLine().isEmpty()) {
      throw createMalformedError("a chunk that exceeds its declared length");
    }
    return count;
  }

  private String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int value = encoded.read(); value != '\n'; value = encoded.read()) {
      if (value < 0 || line.length() == MAX_LINE_LENGTH) {
        throw createMalformedError("an unterminated line");
      }
      line.append((char) value);
    }
    if (line.isEmpty() || line.charAt(line.length() - 1) != '\r') {
      throw createMalformedError("a line that does not end in CRLF");
    }
    return line.substring(0, line.length() - 1);
  }

  private static S3Exception createMalformedError(String defect) {
    return new S3Exception(400, "IncompleteBody", "The aws-chunked body has " + defect + ".");
  }
}
