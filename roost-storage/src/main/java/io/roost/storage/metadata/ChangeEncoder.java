package io.roost.storage.metadata;

import io.roost.bitmap.InvertedIds;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.ChangeIndex.Block;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Collects the ids in which an object differs from its base, and encodes them. Not thread-safe. */
public final class ChangeEncoder {
  /** An id takes 1-3 bytes, so beyond this the change is not much shorter than the object. */
  private static final int MIN_OBJECT_BYTES_PER_ID = 32;

  /** Bounds the publisher's heap, and a reader's. */
  private static final int MAX_ID_COUNT = 1 << 23;

  private final SegmentVersion base;
  private final ByteArrayOutputStream blockBytes = new ByteArrayOutputStream();
  private final List<Block> blocks = new ArrayList<>();

  /** All ids, for as long as they fit in a {@link ChangeSet}. */
  private final IntStream.Builder firstIds = IntStream.builder();

  private int[] blockIds = new int[ChangeIndex.MIN_BLOCK_ID_COUNT];
  private int blockIdCount;
  private long idCount;

  public ChangeEncoder(SegmentVersion base) {
    this.base = base;
  }

  /** Returns whether a change of {@code idCount} ids to {@code base} is stored in either form. */
  public static boolean isWrittenFor(SegmentVersion base, long idCount) {
    return ChangeSet.isWrittenFor(base, 0)
        && idCount <= Math.min(MAX_ID_COUNT, base.object().length() / MIN_OBJECT_BYTES_PER_ID);
  }

  /** Adds the set bits of {@code words} as ids of the chunk {@code key}. Keys must ascend. */
  public void addChunk(int key, long[] words) {
    for (int index = 0; index < words.length; index++) {
      for (long word = words[index]; word != 0; word &= word - 1) {
        addId((key << 16) | (index << 6) | Long.numberOfTrailingZeros(word));
      }
    }
    if (blockIdCount >= ChangeIndex.MIN_BLOCK_ID_COUNT) {
      endBlock();
    }
  }

  /** Returns whether the change has become too large to store. */
  public boolean isTooLarge() {
    return !isWrittenFor(base, idCount);
  }

  /** Returns the contents to store beside the object with {@code objectKey}, by key. */
  public Map<String, byte[]> finish(String objectKey, long nonce) {
    String key = ChangeSet.getKey(objectKey);
    if (ChangeSet.isWrittenFor(base, idCount)) {
      return Map.of(key, new ChangeSet(base, InvertedIds.of(firstIds.build())).encode(nonce));
    }
    if (blockIdCount > 0) {
      endBlock();
    }
    return new TreeMap<>(
        Map.of(
            key,
            new ChangeIndex(base, blocks).encode(nonce),
            ChangeIndex.getBlocksKey(objectKey),
            blockBytes.toByteArray()));
  }

  private void addId(int id) {
    if (blockIdCount == blockIds.length) {
      blockIds = Arrays.copyOf(blockIds, 2 * blockIdCount);
    }
    blockIds[blockIdCount++] = id;
    if (++idCount <= ChangeSet.MAX_ID_COUNT) {
      firstIds.add(id);
    }
  }

  private void endBlock() {
    var encoder = new RecordEncoder(Format.CHANGE_BLOCK);
    encoder.writeIds(Arrays.copyOf(blockIds, blockIdCount));
    byte[] bytes = encoder.finish();
    blocks.add(
        new Block(
            blockIds[0] >>> 16,
            blockIds[blockIdCount - 1] >>> 16,
            blockIdCount,
            blockBytes.size(),
            bytes.length));
    blockBytes.writeBytes(bytes);
    blockIdCount = 0;
  }
}
