package io.roost.storage.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.protocol.TaggedVersion;
import io.roost.storage.SegmentVersion;
import org.jspecify.annotations.Nullable;

/**
 * What the catalog holds of one pointer. Of two entries for a segment, the higher version wins.
 *
 * @param data the version's object, or null if the segment is deleted
 * @param pointerEtagHash lets the collector find unannounced pointers from a listing alone
 */
public record CatalogEntry(
    String segment, long version, @Nullable SegmentVersion data, long pointerEtagHash) {
  /** Wins every merge: a late announcement of an old version must not hide an unknown newer one. */
  private static final long UNKNOWN_VERSION = Long.MAX_VALUE;

  /** Returns the entry of a segment whose pointer was damaged during a rebuild. */
  public static CatalogEntry createUnknown(String segment) {
    return new CatalogEntry(segment, UNKNOWN_VERSION, null, 0);
  }

  /** Returns the entry of a segment that a complete catalog does not hold. */
  public static CatalogEntry createAbsent(String segment) {
    return new CatalogEntry(segment, 0, null, 0);
  }

  /** Returns the version's {@link TaggedVersion#tag}. */
  public long getTag() {
    return data == null ? TaggedVersion.TOMBSTONE_TAG : data.nonce();
  }

  /** Returns whether only the segment's pointer tells its version, until the next rebuild. */
  public boolean isUnknown() {
    return version == UNKNOWN_VERSION;
  }

  /**
   * Returns whether this entry was made from the pointer with {@code etag}; null is a missing one.
   */
  public boolean matchesEtag(@Nullable String etag) {
    return etag != null && pointerEtagHash == hashEtag(etag);
  }

  /** Returns the 64-bit FNV-1a hash of {@code etag}. */
  public static long hashEtag(String etag) {
    long hash = 0xCBF29CE484222325L;
    for (byte element : etag.getBytes(UTF_8)) {
      hash = (hash ^ Byte.toUnsignedLong(element)) * 0x100000001B3L;
    }
    return hash;
  }

  /** Returns the entry with the higher version, or {@code first} if the versions are equal. */
  public static CatalogEntry selectNewer(CatalogEntry first, CatalogEntry second) {
    return second.version > first.version ? second : first;
  }

  void write(RecordEncoder encoder) {
    encoder.writeString(segment);
    encoder.writeVarint(version);
    SegmentVersionCodec.write(encoder, data);
    encoder.writeLong(pointerEtagHash);
  }

  static CatalogEntry read(RecordDecoder decoder) {
    String segment = decoder.readString();
    long version = decoder.readVarint();
    return new CatalogEntry(
        segment, version, SegmentVersionCodec.read(decoder, segment, version), decoder.readLong());
  }
}
