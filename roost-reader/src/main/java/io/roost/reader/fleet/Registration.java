package io.roost.reader.fleet;

import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.RoostException;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One reader process, stored as the key of an empty object so that one listing shows the fleet. A
 * damaged key is harmless, because no process answers with its incarnation.
 *
 * @param incarnation a random number drawn at start-up
 */
public record Registration(HostPort address, long incarnation) {
  static final String PREFIX = "members/v1/";

  private static final Pattern KEY_SYNTAX = Pattern.compile(PREFIX + "(.+)-([0-9a-f]{16})");

  public static Registration of(Member member) {
    return new Registration(member.address(), member.incarnation());
  }

  static Optional<Registration> parseKey(String key) {
    Matcher matcher = KEY_SYNTAX.matcher(key);
    try {
      return matcher.matches()
          ? Optional.of(
              new Registration(
                  HostPort.parse(matcher.group(1)),
                  HexFormat.fromHexDigitsToLong(matcher.group(2))))
          : Optional.empty();
    } catch (RoostException _) {
      return Optional.empty();
    }
  }

  String getKey() {
    return PREFIX + address + "-" + HexFormat.of().toHexDigits(incarnation);
  }
}
