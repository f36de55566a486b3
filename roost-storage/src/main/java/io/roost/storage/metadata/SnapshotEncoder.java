package io.roost.storage.metadata;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Streams a catalog snapshot: length-prefixed blocks of entries in ascending name order. Each block
 * has its own checksum, which covers the snapshot's nonce and the index of the block's first entry.
 */
public final class SnapshotEncoder {
  private static final int ENTRIES_PER_BLOCK = 512;

  private final long nonce;
  private final Consumer<byte[]> output;
  private final List<CatalogEntry> block = new ArrayList<>();
  private int writtenCount;

  public SnapshotEncoder(long nonce, Consumer<byte[]> output) {
    this.nonce = nonce;
    this.output = output;
  }

  /** Adds an entry whose segment name follows those of all earlier entries. */
  public void addEntry(CatalogEntry entry) {
    if (block.size() == ENTRIES_PER_BLOCK) {
      writeBlock();
    }
    block.add(entry);
  }

  /** Writes the last block, which is empty only in an empty snapshot. Returns the entry count. */
  public int finish() {
    writeBlock();
    return writtenCount;
  }

  private void writeBlock() {
    RecordEncoder encoder = new RecordEncoder(Format.SNAPSHOT_BLOCK);
    encoder.writeLong(nonce);
    encoder.writeVarint(writtenCount);
    encoder.writeVarint(block.size());
    block.forEach(entry -> entry.write(encoder));
    byte[] bytes = encoder.finish();
    output.accept(
        ByteBuffer.allocate(Integer.BYTES)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(bytes.length)
            .array());
    output.accept(bytes);
    writtenCount += block.size();
    block.clear();
  }
}
