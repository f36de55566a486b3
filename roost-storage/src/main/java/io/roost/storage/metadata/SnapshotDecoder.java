package io.roost.storage.metadata;

import io.roost.protocol.RoostException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Reads what {@link SnapshotEncoder} wrote, holding one block in memory at a time. */
final class SnapshotDecoder {
  /** Above the largest valid block: 512 entries of at most 200 bytes. */
  private static final int MAX_BLOCK_LENGTH = 128 << 10;

  private final SnapshotReference snapshot;
  private final Consumer<CatalogEntry> consumer;
  private String lastDeliveredSegment = "";
  private int deliveredCount;

  SnapshotDecoder(SnapshotReference snapshot, Consumer<CatalogEntry> consumer) {
    this.snapshot = snapshot;
    this.consumer = consumer;
  }

  /**
   * Reads the snapshot from its start. A call after a failure skips the entries that the consumer
   * already has, so that it gets each entry once, and only after its block is verified.
   */
  void decode(InputStream input) throws IOException {
    int entryIndex = 0;
    do {
      for (CatalogEntry entry : readBlock(input, entryIndex)) {
        if (entryIndex++ == deliveredCount) {
          deliverEntry(entry);
        }
      }
    } while (entryIndex < snapshot.entryCount());
    if (input.read() >= 0) {
      throw createError("bytes follow entry " + entryIndex);
    }
  }

  private void deliverEntry(CatalogEntry entry) {
    if (entry.segment().compareTo(lastDeliveredSegment) <= 0) {
      throw createError("entry " + deliveredCount + " is out of order");
    }
    consumer.accept(entry);
    lastDeliveredSegment = entry.segment();
    deliveredCount++;
  }

  private List<CatalogEntry> readBlock(InputStream input, int firstIndex) throws IOException {
    int length =
        ByteBuffer.wrap(readBytes(input, Integer.BYTES)).order(ByteOrder.LITTLE_ENDIAN).getInt();
    if (length < 0 || length > MAX_BLOCK_LENGTH) {
      throw createError("the block at entry " + firstIndex + " has the length " + length);
    }
    return RecordDecoder.decode(
        Format.SNAPSHOT_BLOCK,
        snapshot.getKey(),
        readBytes(input, length),
        decoder -> {
          RecordDecoder.checkField("nonce", decoder.readLong(), snapshot.nonce());
          RecordDecoder.checkField("first entry index", decoder.readVarint(), (long) firstIndex);
          List<CatalogEntry> entries = new ArrayList<>();
          int entryCount = decoder.readVarint(snapshot.entryCount() - firstIndex);
          while (entries.size() < entryCount) {
            entries.add(CatalogEntry.read(decoder));
          }
          return entries;
        });
  }

  private byte[] readBytes(InputStream input, int length) throws IOException {
    byte[] bytes = input.readNBytes(length);
    if (bytes.length < length) {
      throw createError("it ends before entry " + snapshot.entryCount());
    }
    return bytes;
  }

  private RoostException createError(String reason) {
    return RecordDecoder.createCorruptionError(snapshot.getKey(), reason);
  }
}
