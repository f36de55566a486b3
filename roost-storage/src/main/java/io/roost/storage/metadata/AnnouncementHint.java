package io.roost.storage.metadata;

import io.roost.protocol.RoostException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Encodes a committed catalog entry in the key of an empty object, so that one listing returns the
 * entries of all publishers that are waiting for the head. Keys sort by the writer's wall clock.
 */
public final class AnnouncementHint {
  public static final String PREFIX = "catalog/pending/";

  /** Asks announcers to wait. It sorts after every entry, so one listing returns both. */
  public static final String PAUSE_KEY = PREFIX + "pause";

  private static final Pattern KEY = Pattern.compile(PREFIX + "[0-9a-f]{16}/([\\w/-]+)");

  /** File-backed stores limit each path component to 255 bytes. */
  private static final Pattern COMPONENT = Pattern.compile(".{128}(?=.)");

  private AnnouncementHint() {}

  /** Returns a string that sorts just before the keys of {@code epochSecond}. */
  public static String getKeyPrefix(long epochSecond) {
    return PREFIX + HexFormat.of().toHexDigits(Math.max(0, epochSecond)) + "/";
  }

  public static String encodeKey(CatalogEntry entry, long epochSecond) {
    RecordEncoder encoder = new RecordEncoder(Format.HINT);
    entry.write(encoder);
    String encoded = Base64.getUrlEncoder().withoutPadding().encodeToString(encoder.finish());
    return getKeyPrefix(epochSecond) + COMPONENT.matcher(encoded).replaceAll("$0/");
  }

  /** Returns whether Roost can have written {@code key}. */
  public static boolean isKey(String key) {
    return key.equals(PAUSE_KEY) || decodeKey(key).isPresent();
  }

  /** Returns the verified entry, or empty if {@code key} is not an intact hint. */
  public static Optional<CatalogEntry> decodeKey(String key) {
    Matcher match = KEY.matcher(key);
    if (!match.matches()) {
      return Optional.empty();
    }
    try {
      byte[] bytes = Base64.getUrlDecoder().decode(match.group(1).replace("/", ""));
      return Optional.of(RecordDecoder.decode(Format.HINT, key, bytes, CatalogEntry::read));
    } catch (IllegalArgumentException | RoostException _) {
      return Optional.empty();
    }
  }
}
