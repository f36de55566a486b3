package io.roost.protocol;

import java.util.HexFormat;
import java.util.regex.Pattern;

/**
 * A version as a caller saves it. A restored store can reuse the number, but not the tag.
 *
 * @param tag the nonce in the key of the version's object, {@link #TOMBSTONE_TAG} or {@link
 *     #NO_TAG}
 */
public record TaggedVersion(long number, long tag) {
  /** The tag of a version of which only the number is known. */
  public static final long NO_TAG = 0;

  /** The tag of every deletion. One value suffices, since no tombstone passes on any id. */
  public static final long TOMBSTONE_TAG = -1;

  private static final Pattern TAG_PATTERN = Pattern.compile("(?!0{16})[0-9a-f]{16}");

  /** Returns {@code tag} as 16 hexadecimal digits. */
  public static String formatTag(long tag) {
    return HexFormat.of().toHexDigits(tag);
  }

  /** Parses {@code N} or {@code N~TAG}, or throws {@code invalid_argument}. */
  static TaggedVersion parse(String segment, String text, long minNumber) {
    int separatorIndex = text.indexOf('~');
    String digits = separatorIndex < 0 ? text : text.substring(0, separatorIndex);
    long number =
        Arguments.parseDecimal(
            "version of " + segment, digits, separatorIndex < 0 ? minNumber : 1, Long.MAX_VALUE);
    if (separatorIndex < 0) {
      return new TaggedVersion(number, NO_TAG);
    }
    String tag = text.substring(separatorIndex + 1);
    if (!TAG_PATTERN.matcher(tag).matches()) {
      throw Arguments.createError(
          "version tag of %s must be 16 lowercase hexadecimal digits from a reply, got %s"
              .formatted(segment, Arguments.quoteValue(tag)));
    }
    return new TaggedVersion(number, HexFormat.fromHexDigitsToLong(tag));
  }

  /** Returns whether a version with this number and {@code actualTag} is this version. */
  public boolean matchesTag(long actualTag) {
    return tag == NO_TAG || tag == actualTag;
  }

  /** Throws {@code version_expired} unless {@link #matchesTag} holds. */
  public void checkTag(String segment, long actualTag) {
    if (!matchesTag(actualTag)) {
      throw new RoostException(
          ErrorCode.VERSION_EXPIRED,
          "version %d of segment %s has tag %s, not %s: the saved version was lost in a restore, or is from another store"
              .formatted(number, segment, formatTag(actualTag), formatTag(tag)));
    }
  }

  /** Returns {@code N} or {@code N~TAG}, as an expression has it. */
  @Override
  public String toString() {
    return tag == NO_TAG ? Long.toString(number) : number + "~" + formatTag(tag);
  }
}
