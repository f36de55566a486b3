package io.roost.reader.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.roost.protocol.Ids;
import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes a {@code GET /v1/contains} that differs from an earlier one only in {@code q} and
 * {@code id}, without allocating. One event loop owns an instance.
 *
 * <p>Invariant: only Netty parses headers and decides where a request ends. A request matches if
 * everything after its URI equals, byte for byte, that part of a request which {@link
 * RequestDecoder} has accepted. Whatever else is unusual or invalid does not match, and goes to
 * that class. See journal/decisions/http-checks.md.
 */
final class CheckRequestMatcher {
  private static final byte[] PREFIX = "GET /v1/contains?".getBytes(US_ASCII);
  private static final byte[] EXPRESSION_KEY = "q=".getBytes(US_ASCII);
  private static final byte[] ID_KEY = "id=".getBytes(US_ASCII);
  private static final int MAX_REQUEST_BYTES = 4096;
  private static final int MAX_ID_DIGITS = 10;

  /** Clients differ in their library, host name and token, so few suffixes are in use at once. */
  private static final int SUFFIX_COUNT = 16;

  @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
  private record Suffix(byte[] bytes, RequestHead head) {}

  private final @Nullable Suffix[] suffixes = new Suffix[SUFFIX_COUNT];
  private int nextSuffixIndex;

  /** The input, and a zero byte that ends every scan. */
  private final byte[] bytes = new byte[MAX_REQUEST_BYTES + 1];

  private int length;
  private int position;
  private boolean isUriMatched;
  private final byte[] expression = new byte[MAX_REQUEST_BYTES];
  private int expressionLength;
  private int id;

  /** Consumes a matching request and returns its head, or consumes nothing and returns null. */
  @Nullable RequestHead matchRequest(ByteBuf input) {
    isUriMatched = false;
    if (input.getByte(input.readerIndex()) != PREFIX[0]) {
      return null;
    }
    length = Math.min(input.readableBytes(), MAX_REQUEST_BYTES);
    input.getBytes(input.readerIndex(), bytes, 0, length);
    bytes[length] = 0;
    position = 0;
    isUriMatched = matchUri() && bytes[position] == ' ';
    if (isUriMatched) {
      for (Suffix suffix : suffixes) {
        if (suffix != null && matchBytes(suffix.bytes())) {
          input.skipBytes(position);
          return suffix.head();
        }
      }
    }
    return null;
  }

  /**
   * Reports that the input of the last {@link #matchRequest} began with a whole request of {@code
   * byteCount} bytes, which did not match.
   */
  void recordRequest(int byteCount, RequestHead head) {
    if (isUriMatched && byteCount <= length) {
      suffixes[nextSuffixIndex] = new Suffix(Arrays.copyOfRange(bytes, position, byteCount), head);
      nextSuffixIndex = (nextSuffixIndex + 1) % SUFFIX_COUNT;
    }
  }

  /** Returns an array that starts with the decoded {@code q} of the last match. */
  byte[] getExpression() {
    return expression;
  }

  int getExpressionLength() {
    return expressionLength;
  }

  int getId() {
    return id;
  }

  private boolean matchUri() {
    if (!matchBytes(PREFIX)) {
      return false;
    }
    return bytes[position] == EXPRESSION_KEY[0]
        ? matchExpression() && bytes[position++] == '&' && matchId()
        : matchId() && bytes[position++] == '&' && matchExpression();
  }

  private boolean matchBytes(byte[] expected) {
    int end = position + expected.length;
    if (end > length || !Arrays.equals(bytes, position, end, expected, 0, expected.length)) {
      return false;
    }
    position = end;
    return true;
  }

  /** Decodes printable ASCII, and stops before any other character or a delimiter. */
  private boolean matchExpression() {
    if (!matchBytes(EXPRESSION_KEY)) {
      return false;
    }
    int offset = position;
    int count = 0;
    for (int value; (value = bytes[offset]) > ' ' && value != '&' && value != '#'; offset++) {
      if (value == '+') {
        value = ' ';
      } else if (value == '%') {
        if (offset + 2 >= length
            || !HexFormat.isHexDigit(bytes[offset + 1])
            || !HexFormat.isHexDigit(bytes[offset + 2])) {
          return false;
        }
        value =
            HexFormat.fromHexDigit(bytes[++offset]) << 4 | HexFormat.fromHexDigit(bytes[++offset]);
      }
      if (value > '~') {
        return false;
      }
      expression[count++] = (byte) value;
    }
    position = offset;
    expressionLength = count;
    return true;
  }

  private boolean matchId() {
    if (!matchBytes(ID_KEY)) {
      return false;
    }
    int start = position;
    long value = 0;
    while (bytes[position] >= '0' && bytes[position] <= '9') {
      value = value * 10 + (bytes[position++] - '0');
    }
    id = (int) value;
    return position > start && position - start <= MAX_ID_DIGITS && value <= Ids.MAX_ID;
  }
}
