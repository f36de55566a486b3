package io.roost.storage.metadata;

import io.roost.bitmap.Chunks;
import io.roost.storage.SegmentVersion;
import java.util.ArrayList;
import java.util.List;

/**
 * Locates the blocks of a change that is too large for every reader to read whole. They lie end to
 * end in an object of their own. Like a {@link ChangeSet}, it is only a hint. See docs/format.md.
 */
public record ChangeIndex(SegmentVersion base, List<Block> blocks) implements ChangeRecord {
  static final String BLOCKS_KEY_SUFFIX = ".change-blocks";

  /** A block ends with the chunk in which it reaches this many ids. */
  static final int MIN_BLOCK_ID_COUNT = 2048;

  private static final int MAX_BLOCK_ID_COUNT = MIN_BLOCK_ID_COUNT + Chunks.MAX_CARDINALITY;
  private static final int MAX_BLOCK_LENGTH = 128 << 10;

  /** The ids whose membership differs in the chunks {@code firstKey..lastKey}. */
  public record Block(int firstKey, int lastKey, int idCount, int offset, int length) {
    /** Returns the block's ids, or throws {@code corrupt_data}. */
    public int[] decodeIds(SegmentVersion version, byte[] bytes) {
      return RecordDecoder.decode(
          Format.CHANGE_BLOCK,
          getBlocksKey(version.getObjectKey()),
          bytes,
          decoder -> {
            int[] ids = decoder.readIds(idCount);
            RecordDecoder.checkField("id count", ids.length, idCount);
            return ids;
          });
    }
  }

  public static String getBlocksKey(String objectKey) {
    return objectKey + BLOCKS_KEY_SUFFIX;
  }

  @Override
  public byte[] encode(long nonce) {
    RecordEncoder encoder = ChangeSet.beginRecord(Format.CHANGE_INDEX, nonce, base);
    encoder.writeVarint(blocks.size());
    for (Block block : blocks) {
      encoder.writeVarint(block.firstKey);
      encoder.writeVarint(block.lastKey);
      encoder.writeVarint(block.idCount);
      encoder.writeVarint(block.length);
    }
    return encoder.finish();
  }

  static ChangeIndex decode(SegmentVersion version, byte[] bytes) {
    return RecordDecoder.decode(
        Format.CHANGE_INDEX,
        ChangeSet.getKey(version.getObjectKey()),
        bytes,
        decoder -> {
          SegmentVersion base = ChangeSet.readBase(decoder, version);
          List<Block> blocks = new ArrayList<>();
          int offset = 0;
          for (int count = decoder.readVarint(Integer.MAX_VALUE / MAX_BLOCK_LENGTH);
              count > 0;
              count--) {
            blocks.add(
                new Block(
                    decoder.readVarint(Chunks.KEY_COUNT - 1),
                    decoder.readVarint(Chunks.KEY_COUNT - 1),
                    decoder.readVarint(MAX_BLOCK_ID_COUNT),
                    offset,
                    decoder.readVarint(MAX_BLOCK_LENGTH)));
            offset += blocks.getLast().length;
          }
          return new ChangeIndex(base, List.copyOf(blocks));
        });
  }
}
