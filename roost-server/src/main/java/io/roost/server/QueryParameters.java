package io.roost.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The path and parameters of a request URI. Every method fails with {@code invalid_argument}. */
public final class QueryParameters {
  private final String path;
  private final Map<String, List<String>> values;

  public QueryParameters(String uri) {
    try {
      // Each character then is one byte, whether it was escaped or not.
      QueryStringDecoder decoder =
          QueryStringDecoder.builder().charset(ISO_8859_1).semicolonIsNormalChar(true).build(uri);
      path = decodeUtf8("The path", decoder.path());
      values = decoder.parameters();
    } catch (IllegalArgumentException failure) {
      throw new RoostException(
          ErrorCode.INVALID_ARGUMENT,
          "The URI " + Arguments.quoteValue(uri) + " has a malformed percent escape",
          failure);
    }
  }

  public String getPath() {
    return path;
  }

  /** Refuses other parameters, because ignoring a misspelt one would change the result. */
  public void allowOnly(List<String> allowed) {
    for (String name : values.keySet()) {
      if (!allowed.contains(name)) {
        throw Arguments.createError(
            "Unknown parameter " + Arguments.quoteValue(name) + "; the parameters are " + allowed);
      }
    }
  }

  public @Nullable String getOptional(String name) {
    List<String> occurrences = values.get(name);
    if (occurrences != null && occurrences.size() > 1) {
      throw Arguments.createError(
          "The parameter '" + name + "' is given " + occurrences.size() + " times");
    }
    return occurrences == null ? null : decodeUtf8(name, occurrences.getFirst());
  }

  /** Refuses invalid bytes, since replacing them would make different load ids equal. */
  private static String decodeUtf8(String name, String bytes) {
    if (ByteBufUtil.utf8Bytes(bytes) == bytes.length()) {
      return bytes;
    }
    try {
      return UTF_8.newDecoder().decode(ISO_8859_1.encode(bytes)).toString();
    } catch (CharacterCodingException _) {
      throw Arguments.createError(name + " is not percent-encoded UTF-8");
    }
  }

  public String getRequired(String name) {
    String value = getOptional(name);
    if (value == null) {
      throw Arguments.createError("The parameter '" + name + "' is required");
    }
    return value;
  }

  /** Returns a decimal parameter in {@code minimum..maximum}, or {@code defaultValue} if absent. */
  public long getLong(String name, long minimum, long maximum, long defaultValue) {
    String text = getOptional(name);
    return text == null ? defaultValue : Arguments.parseDecimal(name, text, minimum, maximum);
  }
}
