package io.roost.storage.metadata;

import java.util.HexFormat;

/**
 * The start version of every attempt of a load id. It is written once.
 *
 * @param isBase whether the first attempt named {@code version} as its base
 * @param tokenName the name of that attempt's token, or empty
 */
public record StartRecord(long version, boolean isBase, String tokenName) {
  public static String getKey(String segment, String loadId) {
    return "history/%s/starts/%s"
        .formatted(segment, HexFormat.of().formatHex(VersionRecord.hashLoadId(loadId)));
  }

  public byte[] encode(String key) {
    var encoder = new RecordEncoder(Format.START);
    encoder.writeString(key);
    encoder.writeVarint(version);
    if (isBase || !tokenName.isEmpty()) {
      encoder.writeBoolean(isBase);
      encoder.writeString(tokenName);
    }
    return encoder.finish();
  }

  public static StartRecord decode(String key, byte[] bytes) {
    return RecordDecoder.decode(
        Format.START,
        key,
        bytes,
        decoder -> {
          RecordDecoder.checkField("key", decoder.readString(), key);
          long version = decoder.readVarint();
          return decoder.hasRemaining()
              ? new StartRecord(version, decoder.readBoolean(), decoder.readString())
              : new StartRecord(version, false, "");
        });
  }

  public static long decodeVersion(String key, byte[] bytes) {
    return decode(key, bytes).version;
  }
}
