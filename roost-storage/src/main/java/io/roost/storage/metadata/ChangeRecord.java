package io.roost.storage.metadata;

import io.roost.storage.SegmentVersion;

/** What is stored under {@link ChangeSet#getKey}: a small change itself, or a large one's index. */
public sealed interface ChangeRecord permits ChangeSet, ChangeIndex {
  /** Returns the object that the change applies to. */
  SegmentVersion base();

  /** Encodes this as the record of the object with {@code nonce}. */
  byte[] encode(long nonce);

  /** Decodes the record of {@code version}, or throws {@code corrupt_data}. */
  static ChangeRecord decode(SegmentVersion version, byte[] bytes) {
    return Format.CHANGE_INDEX.isFormatOf(bytes)
        ? ChangeIndex.decode(version, bytes)
        : ChangeSet.decode(version, bytes);
  }
}
