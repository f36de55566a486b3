package io.roost.storage.metadata;

import java.util.Optional;
import java.util.function.Function;

/**
 * The versions of a segment, from the first to before the end, all of whose combined load ids have
 * a {@linkplain VersionRecord#getAdditionKey key}. Those keys are never deleted, so every stored
 * range stays true, and a write needs no condition. In a restored bucket, only {@link LoadKeyAudit}
 * is reliable.
 */
public record LoadKeyRange(long firstVersion, long endVersion) {
  public static String getKey(String segment) {
    return VersionRecord.getLoadIndexPrefix(segment) + "keyed-versions";
  }

  /** Returns empty if the range is missing or corrupt. */
  public static Optional<LoadKeyRange> readRange(MetadataReader metadata, String segment) {
    String key = getKey(segment);
    return MetadataReader.ignoreCorruption(
            () -> metadata.readObject(key, object -> decode(key, object.content())))
        .flatMap(Function.identity());
  }

  public boolean coversRange(LoadKeyRange other) {
    return firstVersion <= other.firstVersion && endVersion >= other.endVersion;
  }

  public byte[] encode(String key) {
    RecordEncoder encoder = new RecordEncoder(Format.LOAD_KEY_RANGE);
    encoder.writeString(key);
    encoder.writeVarint(firstVersion);
    encoder.writeVarint(endVersion);
    return encoder.finish();
  }

  private static LoadKeyRange decode(String key, byte[] bytes) {
    return RecordDecoder.decode(
        Format.LOAD_KEY_RANGE,
        key,
        bytes,
        decoder -> {
          RecordDecoder.checkField("key", decoder.readString(), key);
          return new LoadKeyRange(decoder.readVarint(), decoder.readVarint());
        });
  }
}
