package io.roost.storage.metadata;

import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A time by which the loads of a version, and of all earlier versions, had been sent.
 *
 * @param clockId the publisher's monotonic clock, or empty if no other process can read it
 * @param nanos the time on that clock
 * @param ageNanos how long before its compare-and-swap that time was
 */
public record SendTime(String clockId, long nanos, long ageNanos) {
  public static final String NOTE = "roost.sent";

  /** An upper bound of the store's clock at that time, in epoch milliseconds. */
  public static final String STORE_TIME_NOTE = "roost.sent_store";

  private static final Pattern STORE_TIME_FORMAT = Pattern.compile("\\p{XDigit}{1,16}");

  private static final Pattern FORMAT =
      Pattern.compile("(\\w*) (\\p{XDigit}{1,16}) (\\p{XDigit}{1,15})");

  /** Returns empty for a version of release b050df6 or earlier, or a repair of 0.6.0 or earlier. */
  public static Optional<SendTime> parseNote(VersionRecord record) {
    return Optional.of(FORMAT.matcher(record.notes().getOrDefault(NOTE, "")))
        .filter(Matcher::matches)
        .map(note ->
            new SendTime(
                note.group(1),
                HexFormat.fromHexDigitsToLong(note.group(2)),
                HexFormat.fromHexDigitsToLong(note.group(3))));
  }

  /** Returns empty for a version of release 11b557a or earlier, or a repair of 0.6.0 or earlier. */
  public static Optional<Long> parseStoreMillis(VersionRecord record) {
    return Optional.ofNullable(record.notes().get(STORE_TIME_NOTE))
        .filter(STORE_TIME_FORMAT.asMatchPredicate())
        .map(HexFormat::fromHexDigitsToLong);
  }

  public String formatNote() {
    return "%s %x %x".formatted(clockId, nanos, ageNanos);
  }
}
