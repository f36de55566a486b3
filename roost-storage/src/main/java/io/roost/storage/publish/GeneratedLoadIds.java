package io.roost.storage.publish;

import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A generated load id holds its start version, so it needs no start record. Roost's own end in
 * {@code .after-N}, and only if the load names no base. The Python client's end in {@code
 * .start-N}, where N may be a named base.
 */
public final class GeneratedLoadIds {
  private static final String UNNAMED_BASE_INFIX = ".after-";
  private static final Pattern FORMAT =
      Pattern.compile("[0-9a-f-]{36}\\.(?:after|start)-(\\d{1,18})");

  private GeneratedLoadIds() {}

  /** Returns the id of a load with {@code options}. */
  public static String formatId(String uuid, LoadOptions options) {
    return options.namesBase() || options.startVersion() == null
        ? uuid
        : uuid + UNNAMED_BASE_INFIX + options.startVersion();
  }

  public static OptionalLong findStartVersion(String loadId) {
    Matcher matcher = FORMAT.matcher(loadId);
    return matcher.matches()
        ? OptionalLong.of(Long.parseLong(matcher.group(1)))
        : OptionalLong.empty();
  }

  static boolean hasUnnamedBase(String loadId, long version) {
    return findStartVersion(loadId).isPresent() && loadId.endsWith(UNNAMED_BASE_INFIX + version);
  }
}
