package io.roost.storage.metadata;

import java.time.Instant;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An empty object that tells a new collector when to read an idle segment's pointer, because update
 * ids or the segment expire then. It justifies no deletion, and an audit replaces a lost one.
 *
 * @param epochSecond on the store's clock
 */
public record DueMark(String segment, long epochSecond) {
  private static final Pattern KEY_PATTERN =
      Pattern.compile(RetentionMark.PREFIX + "([^/]+)/due-(0|[1-9]\\d{0,17})");

  /** Returns empty for any key that {@link #getKey} cannot have produced. */
  public static Optional<DueMark> parseKey(String key) {
    return Optional.of(KEY_PATTERN.matcher(key))
        .filter(Matcher::matches)
        .map(match -> new DueMark(match.group(1), Long.parseLong(match.group(2))));
  }

  public String getKey() {
    return RetentionMark.getSegmentPrefix(segment) + "due-" + epochSecond;
  }

  public boolean hasPassed(Instant storeTime) {
    return epochSecond <= storeTime.getEpochSecond();
  }

  /**
   * Returns whether this mark can stand for {@code next}. One that is early costs one read, unless
   * it has passed: every collection would then repeat that read.
   */
  public boolean coversMark(DueMark next, Instant storeTime) {
    return hasPassed(storeTime) ? next.hasPassed(storeTime) : epochSecond <= next.epochSecond;
  }
}
