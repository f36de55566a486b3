package io.roost.protocol;

import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An unresolved network address. An IPv6 {@code host} has no brackets. */
public record HostPort(String host, int port) {
  private static final Pattern SYNTAX =
      Pattern.compile("(?:([\\w.-]{1,253})|\\[([\\w:.%]{2,64})]):([0-9]+)");

  /** Parses {@code HOST:PORT} or {@code [IPV6]:PORT}, or throws {@code invalid_argument}. */
  public static HostPort parse(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw Arguments.createError("address must be HOST:PORT, got " + Arguments.quoteValue(text));
    }
    return new HostPort(
        matcher.group(matcher.group(1) != null ? 1 : 2),
        (int) Arguments.parseDecimal("port", matcher.group(3), 0, 65_535));
  }

  /** Resolves the host name, which may block. */
  public InetSocketAddress toSocketAddress() {
    return new InetSocketAddress(host, port);
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
