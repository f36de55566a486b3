package io.roost.storage.metadata;

/**
 * The end of a long head's log, which a follower reads instead of the head. It is only a hint: it
 * may be missing or old, and counts only where it reaches the {@link HeadGuard}.
 */
public record CatalogTail(long incarnation, ChangeLog log) {
  public static final String KEY = "catalog/tail";

  /** A shorter log takes under 20 kB. */
  private static final int MIN_HEAD_CHANGE_COUNT = 256;

  /** Returns whether the writer of {@code head} also writes its tail. */
  public static boolean isWrittenFor(CatalogHead head) {
    return !head.isRebuilding() && head.log().changes().size() >= MIN_HEAD_CHANGE_COUNT;
  }

  public byte[] encode() {
    RecordEncoder encoder = new RecordEncoder(Format.TAIL);
    encoder.writeLong(incarnation);
    log.write(encoder);
    return encoder.finish();
  }

  public static CatalogTail decode(byte[] bytes) {
    return RecordDecoder.decode(
        Format.TAIL,
        KEY,
        bytes,
        decoder -> new CatalogTail(decoder.readLong(), ChangeLog.read(decoder)));
  }
}
