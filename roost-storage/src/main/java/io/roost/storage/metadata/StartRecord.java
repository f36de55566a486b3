package io.roost.storage.metadata;

import java.util.HexFormat;

/** The start version of every attempt of a load id. It is written once. */
public final class StartRecord {
  private StartRecord() {}

  public static String getKey(String segment, String loadId) {
    return "history/%s/starts/%s"
        .formatted(segment, HexFormat.of().formatHex(VersionRecord.hashLoadId(loadId)));
  }

  public static byte[] encodeVersion(String key, long version) {
    var encoder = new RecordEncoder(Format.START);
    encoder.writeString(key);
    encoder.writeVarint(version);
    return encoder.finish();
  }

  public static long decodeVersion(String key, byte[] bytes) {
    return RecordDecoder.decode(
        Format.START,
        key,
        bytes,
        decoder -> {
          RecordDecoder.checkField("key", decoder.readString(), key);
          return decoder.readVarint();
        });
  }
}
