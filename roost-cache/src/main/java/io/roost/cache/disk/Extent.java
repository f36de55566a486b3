package io.roost.cache.disk;

import io.roost.storage.SegmentVersion;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A byte range of an object that one file holds: adjacent pages, the directory, or both.
 *
 * <p>The file is those bytes, padded to whole blocks, and its name is the only metadata. Nothing
 * trusts the name: after a hash collision, the bytes fail verification like any other damage.
 */
final class Extent {
  /** The alignment of offsets, lengths and buffers for direct I/O. */
  static final int BLOCK_BYTES = 4096;

  /** This object and its nodes in the index. */
  static final int HEAP_BYTES = 80;

  /** Keeps the extents of an object together, and the objects of a segment. */
  static final Comparator<Extent> ORDER =
      Comparator.<Extent>comparingInt(extent -> extent.segmentHash)
          .thenComparingLong(extent -> extent.objectHash)
          .thenComparingInt(extent -> extent.offset);

  /** An inode and a directory entry. */
  private static final int FILE_METADATA_BYTES = 512;

  private static final Pattern FILE_NAME =
      Pattern.compile("([0-9a-f]{8})-([0-9a-f]{16})-(0|[1-9]\\d{0,8})-([1-9]\\d{0,6})\\.extent");

  final int segmentHash;
  final long objectHash;
  final int offset;
  final int length;

  /** Expected hits per second and byte. Only the filler uses this and the next three fields. */
  float rank;

  boolean isOutsideShare;

  /** The number of consecutive catalog listings that lacked the object. */
  byte unlistedCount;

  /** In a directory's extent: the hash of a share whose pages are all on disk, or 0 for none. */
  int completeShareHash;

  volatile boolean isDamaged;

  Extent(int segmentHash, long objectHash, int offset, int length) {
    this.segmentHash = segmentHash;
    this.objectHash = objectHash;
    this.offset = offset;
    this.length = length;
  }

  Extent(SegmentVersion version, int offset, int length) {
    this(
        version.segment().hashCode(),
        version.nonce() ^ ((long) version.object().directoryChecksum() << 32) ^ version.version(),
        offset,
        length);
  }

  /** Returns null for any name that {@link #getFileName} cannot have produced. */
  static @Nullable Extent parseFileName(String name) {
    Matcher match = FILE_NAME.matcher(name);
    return match.matches()
        ? new Extent(
            HexFormat.fromHexDigits(match.group(1)),
            HexFormat.fromHexDigitsToLong(match.group(2)),
            Integer.parseInt(match.group(3)),
            Integer.parseInt(match.group(4)))
        : null;
  }

  static int alignLength(int length) {
    return Math.ceilDiv(length, BLOCK_BYTES) * BLOCK_BYTES;
  }

  /** Returns what an extent of {@code length} bytes counts toward the disk limit. */
  static int getDiskBytes(int length) {
    return alignLength(length) + FILE_METADATA_BYTES;
  }

  String getFileName() {
    HexFormat hex = HexFormat.of();
    String object = hex.toHexDigits(segmentHash) + "-" + hex.toHexDigits(objectHash);
    return object + "-" + offset + "-" + length + ".extent";
  }

  int getEndOffset() {
    return offset + length;
  }

  boolean hasSameObject(Extent other) {
    return segmentHash == other.segmentHash && objectHash == other.objectHash;
  }
}
