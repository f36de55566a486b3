package io.roost.storage.metadata;

import io.roost.storage.metadata.RetentionMark.StartTime;
import io.roost.storage.store.StoredObject;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Function;

/**
 * Records when a collector first saw {@code version} under a policy that expires the segment. A
 * missing or corrupt mark only restarts that time, so backups omit it.
 *
 * @param start the collector's clocks when it wrote the mark
 * @param storeTime the mark's last-modified time
 */
public record ExpiryMark(long version, StartTime start, Instant storeTime) {
  public static String getKey(String segment) {
    return VersionRecord.PREFIX + segment + "/ids/expiry-mark";
  }

  /** Returns empty if the mark is missing or corrupt. */
  public static Optional<ExpiryMark> readMark(MetadataReader metadata, String segment) {
    String key = getKey(segment);
    return MetadataReader.ignoreCorruption(
            () -> metadata.readObject(key, object -> decodeMark(key, object)))
        .flatMap(Function.identity());
  }

  public static byte[] encodeMark(String segment, long version, StartTime start) {
    var encoder = new RecordEncoder(Format.EXPIRY_MARK);
    encoder.writeString(getKey(segment));
    encoder.writeVarint(version);
    start.writeFields(encoder);
    return encoder.finish();
  }

  /** Returns a mark that covers no version. A publisher may lack the permission to delete one. */
  public static byte[] encodeReset(String segment) {
    return encodeMark(segment, 0, new StartTime(Instant.EPOCH, "", 0));
  }

  private static ExpiryMark decodeMark(String key, StoredObject object) {
    return RecordDecoder.decode(
        Format.EXPIRY_MARK,
        key,
        object.content(),
        decoder -> {
          RecordDecoder.checkField("key", decoder.readString(), key);
          return new ExpiryMark(
              decoder.readVarint(), StartTime.readFields(decoder), object.lastModified());
        });
  }
}
