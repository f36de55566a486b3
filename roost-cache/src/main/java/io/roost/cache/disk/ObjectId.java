package io.roost.cache.disk;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.storage.SegmentVersion;

/**
 * Names an object on disk, in 128 bits. {@code objectHash} covers the segment, the version, the
 * random nonce and the directory's checksum, so another store's objects have other names.
 */
record ObjectId(long segmentHash, long objectHash) {
  static ObjectId of(SegmentVersion version) {
    long segmentHash = hashSegment(version.segment());
    ObjectDescriptor object = version.object();
    long hash = mixValue(mixValue(segmentHash, version.version()), version.epoch());
    hash = mixValue(mixValue(hash, version.nonce()), object.directoryChecksum());
    return new ObjectId(segmentHash, mixValue(hash, object.length()));
  }

  static long hashSegment(String segment) {
    long hash = segment.length();
    for (int i = 0; i < segment.length(); i++) {
      hash = mixValue(hash, segment.charAt(i));
    }
    return hash;
  }

  /** The SplitMix64 finalizer. Changing it makes every disk read its data again. */
  private static long mixValue(long hash, long value) {
    long mixed = hash + value;
    mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
    mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
    return mixed ^ (mixed >>> 31);
  }
}
