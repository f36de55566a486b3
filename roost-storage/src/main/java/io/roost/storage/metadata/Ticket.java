package io.roost.storage.metadata;

/**
 * The last ticket of a segment's advisory lock. It is only a hint.
 *
 * @param version the version that the holder expects to publish
 * @param timeoutMillis how long the next holder waits for that version once its base exists
 */
public record Ticket(long version, int timeoutMillis) {
  public static final int MAX_TIMEOUT_MILLIS = 15_000;
  public static final Ticket NONE = new Ticket(0, 0);

  public static String getKey(String segment) {
    return "catalog/tickets/" + segment;
  }

  /** Returns the key at which a slow holder asks all waiters for a longer timeout. */
  public static String getExtensionKey(String segment) {
    return "catalog/ticket-extensions/" + segment;
  }

  public byte[] encode() {
    RecordEncoder encoder = new RecordEncoder(Format.TICKET);
    encoder.writeVarint(version);
    encoder.writeVarint(timeoutMillis);
    return encoder.finish();
  }

  public static Ticket decode(String key, byte[] bytes) {
    return RecordDecoder.decode(
        Format.TICKET,
        key,
        bytes,
        decoder -> new Ticket(decoder.readVarint(), decoder.readVarint(Integer.MAX_VALUE)));
  }
}
