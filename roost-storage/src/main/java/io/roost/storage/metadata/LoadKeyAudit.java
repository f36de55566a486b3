package io.roost.storage.metadata;

import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.function.Function;

/**
 * The progress of a second pass over a segment's {@link LoadKeyRange}. A backup can hold that range
 * without its latest keys. It has all keys of {@code confirmed}, unless it took {@link #DELAY}.
 *
 * @param confirmed the versions whose keys were checked at least {@link #DELAY} after being written
 * @param pending the versions whose keys had been written by {@code pendingTime}, on the store's
 *     clock
 */
public record LoadKeyAudit(LoadKeyRange confirmed, LoadKeyRange pending, Instant pendingTime) {
  /** A version is confirmed within twice this time, and so before its block would expire. */
  public static final Duration DELAY = Duration.ofHours(12);

  public static String getKey(String segment) {
    return VersionRecord.getLoadIndexPrefix(segment) + "audited-versions";
  }

  /** Returns empty if the record is missing or corrupt. */
  public static Optional<LoadKeyAudit> readAudit(MetadataReader metadata, String segment) {
    String key = getKey(segment);
    return MetadataReader.ignoreCorruption(
            () -> metadata.readObject(key, object -> decode(key, object.content())))
        .flatMap(Function.identity());
  }

  public byte[] encode(String key) {
    RecordEncoder encoder = new RecordEncoder(Format.LOAD_KEY_AUDIT);
    encoder.writeString(key);
    encoder.writeVarint(confirmed.firstVersion());
    encoder.writeVarint(confirmed.endVersion());
    encoder.writeVarint(pending.firstVersion());
    encoder.writeVarint(pending.endVersion());
    encoder.writeLong(pendingTime.toEpochMilli());
    return encoder.finish();
  }

  private static LoadKeyAudit decode(String key, byte[] bytes) {
    return RecordDecoder.decode(
        Format.LOAD_KEY_AUDIT,
        key,
        bytes,
        decoder -> {
          RecordDecoder.checkField("key", decoder.readString(), key);
          return new LoadKeyAudit(
              new LoadKeyRange(decoder.readVarint(), decoder.readVarint()),
              new LoadKeyRange(decoder.readVarint(), decoder.readVarint()),
              Instant.ofEpochMilli(decoder.readLong()));
        });
  }
}
