package io.roost.server;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The path and parameters of a request URI. Every method fails with {@code invalid_argument}. */
public final class QueryParameters {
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
    return occurrences == null ? null : occurrences.getFirst();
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
