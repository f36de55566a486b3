package io.roost.server;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The path and parameters of a request URI. Every method fails with {@code invalid_argument}. */
public final class QueryParameters {
  private static final int MAX_QUOTED_LENGTH = 64;

  private final String path;
  private final Map<String, List<String>> values;

  public QueryParameters(String uri) {
    try {
      QueryStringDecoder decoder =
          QueryStringDecoder.builder().semicolonIsNormalChar(true).build(uri);
      path = decoder.path();
      values = decoder.parameters();
    } catch (IllegalArgumentException failure) {
      throw new RoostException(
          ErrorCode.INVALID_ARGUMENT,
          "The URI " + quote(uri) + " has a malformed percent escape",
          failure);
    }
  }

  /** Returns a caller's text in quotes, truncated for use in an error message. */
  public static String quote(String text) {
    return text.length() <= MAX_QUOTED_LENGTH
        ? "'" + text + "'"
        : "'" + text.substring(0, MAX_QUOTED_LENGTH) + "...'";
  }

  public String getPath() {
    return path;
  }

  /** Refuses other parameters, because ignoring a misspelt one would change the result. */
  public void allowOnly(String... names) {
    List<String> allowed = List.of(names);
    for (String name : values.keySet()) {
      if (!allowed.contains(name)) {
        throw new RoostException(
            ErrorCode.INVALID_ARGUMENT,
            "Unknown parameter " + quote(name) + "; the parameters are " + allowed);
      }
    }
  }

  public @Nullable String getOptional(String name) {
    List<String> occurrences = values.get(name);
    if (occurrences != null && occurrences.size() > 1) {
      throw new RoostException(
          ErrorCode.INVALID_ARGUMENT,
          "The parameter '" + name + "' is given " + occurrences.size() + " times");
    }
    return occurrences == null ? null : occurrences.getFirst();
  }

  public String getRequired(String name) {
    String value = getOptional(name);
    if (value == null) {
      throw new RoostException(
          ErrorCode.INVALID_ARGUMENT, "The parameter '" + name + "' is required");
    }
    return value;
  }

  /** Returns a decimal parameter in {@code minimum..maximum}, or {@code defaultValue} if absent. */
  public long getLong(String name, long minimum, long maximum, long defaultValue) {
    String text = getOptional(name);
    if (text == null) {
      return defaultValue;
    }
    if (text.matches("[0-9]{1,18}")) {
      long value = Long.parseLong(text);
      if (value >= minimum && value <= maximum) {
        return value;
      }
    }
    throw new RoostException(
        ErrorCode.INVALID_ARGUMENT,
        "The parameter '%s' must be a decimal integer from %d to %d, but is %s"
            .formatted(name, minimum, maximum, quote(text)));
  }
}
