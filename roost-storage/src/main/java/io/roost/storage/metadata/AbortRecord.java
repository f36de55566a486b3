package io.roost.storage.metadata;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * The error with which a load id, or one request with it, was ended. It binds publishers once the
 * pointer's {@link AbortFilter} has the load id.
 *
 * @param request identifies the refused parameters and content; empty for a cancellation, which
 *     applies to every request. That of a named token starts with {@code token=NAME} and a line
 *     feed.
 */
public record AbortRecord(String loadId, String request, ErrorCode code, String message) {
  public static String getKey(String segment, String loadId, String request) {
    // A load id has no line feed.
    byte[] hash = VersionRecord.hashLoadId(request.isEmpty() ? loadId : loadId + "\n" + request);
    return VersionRecord.PREFIX + segment + "/aborts/" + HexFormat.of().formatHex(hash);
  }

  public AbortRecord withRequest(String value) {
    return new AbortRecord(loadId, value, code, message);
  }

  public RoostException createError() {
    return new RoostException(code, message);
  }

  public byte[] encode() {
    var encoder = new RecordEncoder(Format.ABORT);
    encoder.writeString(loadId);
    encoder.writeString(request);
    encoder.writeString(code.getWireName());
    encoder.writeString(message);
    return encoder.finish();
  }

  /** Decodes the object at {@code key}. A valid record that belongs to another key is corrupt. */
  public static AbortRecord decode(String segment, String key, byte[] bytes) {
    return RecordDecoder.decode(
        Format.ABORT,
        key,
        bytes,
        decoder -> {
          var record =
              new AbortRecord(
                  decoder.readString(),
                  decoder.readString(),
                  parseCode(decoder.readString()),
                  decoder.readString());
          RecordDecoder.checkField("key", getKey(segment, record.loadId, record.request), key);
          return record;
        });
  }

  private static ErrorCode parseCode(String name) {
    return Arrays.stream(ErrorCode.values())
        .filter(code -> code.getWireName().equals(name))
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException("the error code is " + name));
  }
}
