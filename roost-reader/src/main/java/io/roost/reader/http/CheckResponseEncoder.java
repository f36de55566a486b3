package io.roost.reader.http;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.roost.protocol.TaggedVersion;
import io.roost.query.version.ResolvedVersions;
import io.roost.server.HttpResponses;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the responses to checks. One event loop owns an instance.
 *
 * <p>They hold only numbers, segment names and store ids, none of which needs escaping. See
 * journal/decisions/http-checks.md for the cost of Jackson and of Netty's encoder.
 */
final class CheckResponseEncoder {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long FALSE_ELEMENT = (long) LONGS.get("false,  ".getBytes(US_ASCII), 0);
  private static final long TRUE_ELEMENT = (long) LONGS.get("true,   ".getBytes(US_ASCII), 0);
  private static final int MAX_ELEMENT_LENGTH = "false,".length();

  private byte[] bytes = new byte[0];
  private int length;
  private @Nullable ResolvedVersions lastVersions;
  private byte[] lastVersionsText = new byte[0];
  private int lastVersionsLength;

  /** Replaces the body with the answer to {@code GET /v1/contains}. */
  void encodeMember(boolean isMember, ResolvedVersions versions) {
    length = 0;
    appendText(isMember ? "{\"member\":true" : "{\"member\":false");
    appendVersions(versions);
  }

  /** Replaces the body with the answer to {@code POST /v1/contains}. */
  void encodeMembers(long[] members, int idCount, ResolvedVersions versions) {
    length = 0;
    appendText("{\"members\":[");
    reserveBytes(idCount * MAX_ELEMENT_LENGTH + Long.BYTES);
    byte[] target = bytes;
    int offset = length;
    for (int index = 0; index < idCount; index++) {
      // Answers are unpredictable, so this has no branch.
      int bit = (int) (members[index >>> 6] >>> index) & 1;
      LONGS.set(target, offset, FALSE_ELEMENT + bit * (TRUE_ELEMENT - FALSE_ELEMENT));
      offset += MAX_ELEMENT_LENGTH - bit;
    }
    length = idCount == 0 ? offset : offset - 1;
    appendText("]");
    appendVersions(versions);
  }

  byte[] copyBody() {
    return Arrays.copyOf(bytes, length);
  }

  /** Writes the body as a 200 response of a persistent HTTP/1.1 connection. */
  void writeResponse(ByteBuf output, @Nullable String storeId) {
    int bodyLength = length;
    appendText("HTTP/1.1 200 OK\r\ncontent-type: application/json\r\ncontent-length: ");
    appendText(Integer.toString(bodyLength));
    if (storeId != null) {
      appendText("\r\n");
      appendText(HttpResponses.getStoreIdHeader(storeId));
      appendText(": ");
      appendText(storeId);
    }
    appendText("\r\n\r\n");
    output.ensureWritable(length);
    output.writeBytes(bytes, bodyLength, length - bodyLength).writeBytes(bytes, 0, bodyLength);
  }

  @SuppressWarnings("ReferenceEquality") // An expression reuses its resolution.
  private void appendVersions(ResolvedVersions versions) {
    int start = length;
    if (versions == lastVersions) {
      reserveBytes(lastVersionsLength);
      System.arraycopy(lastVersionsText, 0, bytes, start, lastVersionsLength);
      length += lastVersionsLength;
      return;
    }
    formatVersions(versions);
    if (lastVersionsText.length < length - start) {
      lastVersionsText = new byte[length - start];
    }
    lastVersionsLength = length - start;
    System.arraycopy(bytes, start, lastVersionsText, 0, lastVersionsLength);
    lastVersions = versions;
  }

  private void formatVersions(ResolvedVersions versions) {
    for (int index = 0; index < versions.getSegmentCount(); index++) {
      appendText(index == 0 ? ",\"versions\":{\"" : ",\"");
      appendText(versions.getVersion(index).segment());
      appendText("\":");
      appendText(Long.toString(versions.getVersionNumber(index)));
    }
    for (int index = 0; index < versions.getSegmentCount(); index++) {
      appendText(index == 0 ? "},\"version_tags\":{\"" : "\",\"");
      appendText(versions.getVersion(index).segment());
      appendText("\":\"");
      appendText(TaggedVersion.formatTag(versions.getTag(index)));
    }
    appendText("\"}}\n");
  }

  @SuppressWarnings("deprecation") // It drops the high bytes of characters, and text is ASCII.
  private void appendText(String text) {
    reserveBytes(text.length());
    text.getBytes(0, text.length(), bytes, length);
    length += text.length();
  }

  private void reserveBytes(int byteCount) {
    if (length + byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (length + byteCount));
    }
  }
}
