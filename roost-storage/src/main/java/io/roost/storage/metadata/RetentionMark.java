package io.roost.storage.metadata;

import java.time.Instant;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names the object that records when the catalog already showed {@code version} or a newer one. Its
 * last-modified time is that moment on the store's clock, and its content on the collector's.
 */
public record RetentionMark(String segment, long version) {
  public static final String PREFIX = "gc/";

  private static final Pattern KEY_PATTERN =
      Pattern.compile(PREFIX + "([^/]+)/replaced-by-([1-9]\\d{0,17})");

  /**
   * The collector's clocks when it wrote a mark.
   *
   * @param clockId identifies the clock of {@code monotonicNanos}; empty in a mark of release
   *     b050df6 or earlier
   */
  public record StartTime(Instant wallTime, String clockId, long monotonicNanos) {
    void writeFields(RecordEncoder encoder) {
      encoder.writeLong(wallTime.toEpochMilli());
      encoder.writeString(clockId);
      encoder.writeLong(monotonicNanos);
    }

    static StartTime readFields(RecordDecoder decoder) {
      Instant wallTime = Instant.ofEpochMilli(decoder.readLong());
      return decoder.hasRemaining()
          ? new StartTime(wallTime, decoder.readString(), decoder.readLong())
          : new StartTime(wallTime, "", 0);
    }
  }

  public static String getSegmentPrefix(String segment) {
    return PREFIX + segment + "/";
  }

  /** Returns empty for any key that {@link #getKey} cannot have produced. */
  public static Optional<RetentionMark> parseKey(String key) {
    Matcher match = KEY_PATTERN.matcher(key);
    return match.matches()
        ? Optional.of(new RetentionMark(match.group(1), Long.parseLong(match.group(2))))
        : Optional.empty();
  }

  public String getKey() {
    return getSegmentPrefix(segment) + "replaced-by-" + version;
  }

  /** Returns the content of the mark at {@code key}. */
  public static byte[] encodeTime(String key, StartTime start) {
    RecordEncoder encoder = new RecordEncoder(Format.MARK);
    encoder.writeString(key);
    start.writeFields(encoder);
    return encoder.finish();
  }

  /** Returns the collector's time. An empty mark, or that of another key, is corrupt. */
  public static StartTime decodeTime(String key, byte[] bytes) {
    return RecordDecoder.decode(
        Format.MARK,
        key,
        bytes,
        decoder -> {
          RecordDecoder.checkField("key", decoder.readString(), key);
          return StartTime.readFields(decoder);
        });
  }
}
