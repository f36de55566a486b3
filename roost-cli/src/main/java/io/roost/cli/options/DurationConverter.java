package io.roost.cli.options;

import io.roost.protocol.Arguments;
import java.time.Duration;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Parses a whole number of seconds, minutes, hours or days, such as {@code 15m}. */
public final class DurationConverter implements ITypeConverter<Duration> {
  @Override
  public Duration convert(String text) {
    if (!text.matches("[0-9]{1,9}[smhd]")) {
      throw new TypeConversionException(
          "expected a duration such as 90s, 15m, 12h or 7d, got " + Arguments.quoteValue(text));
    }
    return Duration.parse((text.endsWith("d") ? "P" : "PT") + text);
  }
}
