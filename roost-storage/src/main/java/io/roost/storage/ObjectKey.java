package io.roost.storage;

import io.roost.bitmap.ObjectDescriptor;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The parts of a segment object's key. The nonce ensures that no key is ever reused. */
public record ObjectKey(String segment, long version, long epoch, long nonce) {
  public static final String PREFIX = "data/";

  private static final Pattern PATTERN =
      Pattern.compile(PREFIX + "../([^/]+)/(\\d{1,18})-(\\d{1,18})-([0-9a-f]{16})");

  /** Returns the prefix of a segment's keys. Its hash spreads them over the store's partitions. */
  public static String getSegmentPrefix(String segment) {
    byte hash = (byte) ((segment.hashCode() * 0x9E3779B9) >>> 24);
    return PREFIX + HexFormat.of().toHexDigits(hash) + "/" + segment + "/";
  }

  public String format() {
    return getSegmentPrefix(segment)
        + version
        + "-"
        + epoch
        + "-"
        + HexFormat.of().toHexDigits(nonce);
  }

  public SegmentVersion toVersion(ObjectDescriptor descriptor) {
    return new SegmentVersion(segment, version, epoch, nonce, descriptor);
  }

  /** Parses a key. Returns empty for any key that {@link #format} cannot have produced. */
  public static Optional<ObjectKey> parse(String key) {
    Matcher match = PATTERN.matcher(key);
    if (!match.matches()) {
      return Optional.empty();
    }
    ObjectKey parsed =
        new ObjectKey(
            match.group(1),
            Long.parseLong(match.group(2)),
            Long.parseLong(match.group(3)),
            HexFormat.fromHexDigitsToLong(match.group(4)));
    return parsed.format().equals(key) ? Optional.of(parsed) : Optional.empty();
  }
}
