package io.roost.storage.metadata;

import io.roost.bitmap.InvertedIds;
import io.roost.storage.ObjectKey;
import io.roost.storage.SegmentVersion;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * How an object differs from its base. It is only a hint: readers verify what they derive from it,
 * so it may be missing, damaged or deleted at any time. See docs/format.md.
 */
public record ChangeSet(SegmentVersion base, InvertedIds ids) implements ChangeRecord {
  private static final String KEY_SUFFIX = ".changes";
  static final int MAX_ID_COUNT = 1 << 16;

  /** Every reader of the segment reads the whole change set, so it must be a small fraction. */
  private static final int MIN_OBJECT_BYTES_PER_ID = 1024;

  /** Readers fetch a smaller object with one request anyway. */
  private static final int MIN_OBJECT_LENGTH = 128 << 10;

  /** Returns whether a change of {@code idCount} ids to {@code base} gets a change set. */
  public static boolean isWrittenFor(SegmentVersion base, long idCount) {
    return base.object().length() > MIN_OBJECT_LENGTH && idCount <= getMaxIdCount(base);
  }

  /** Returns the most ids that a change set for {@code base} can hold. */
  public static int getMaxIdCount(SegmentVersion base) {
    return Math.min(MAX_ID_COUNT, base.object().length() / MIN_OBJECT_BYTES_PER_ID);
  }

  public static String getKey(String objectKey) {
    return objectKey + KEY_SUFFIX;
  }

  /** Returns the object whose change set or blocks have {@code key}, or empty for any other key. */
  public static Optional<ObjectKey> parseKey(String key) {
    return Stream.of(KEY_SUFFIX, ChangeIndex.BLOCKS_KEY_SUFFIX)
        .filter(key::endsWith)
        .findAny()
        .flatMap(suffix -> ObjectKey.parse(key.substring(0, key.length() - suffix.length())));
  }

  @Override
  public byte[] encode(long nonce) {
    RecordEncoder encoder = beginRecord(Format.CHANGE_SET, nonce, base);
    encoder.writeIds(ids.streamIds(0, Character.MAX_VALUE).toArray());
    return encoder.finish();
  }

  /** Decodes the change set of {@code version}, or throws {@code corrupt_data}. */
  public static ChangeSet decode(SegmentVersion version, byte[] bytes) {
    return RecordDecoder.decode(
        Format.CHANGE_SET,
        getKey(version.getObjectKey()),
        bytes,
        decoder ->
            new ChangeSet(
                readBase(decoder, version),
                InvertedIds.of(Arrays.stream(decoder.readIds(MAX_ID_COUNT)))));
  }

  static RecordEncoder beginRecord(Format format, long nonce, SegmentVersion base) {
    var encoder = new RecordEncoder(format);
    encoder.writeLong(nonce);
    SegmentVersionCodec.write(encoder, base);
    return encoder;
  }

  static SegmentVersion readBase(RecordDecoder decoder, SegmentVersion version) {
    RecordDecoder.checkField("nonce", decoder.readLong(), version.nonce());
    SegmentVersion base =
        SegmentVersionCodec.read(decoder, version.segment(), version.version() - 1);
    if (base == null) {
      throw new IllegalArgumentException("the base is a tombstone");
    }
    return base;
  }
}
