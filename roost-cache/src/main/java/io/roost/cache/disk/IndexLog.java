package io.roost.cache.disk;

import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Saves the {@link DiskIndex} for the next start, as a log in which each record replaces all runs
 * of one object. It is never synced: any prefix, and any set of stale records, is a valid index.
 * Confined to the filler's thread.
 *
 * <p>A record is its length, its CRC32C, the {@link ObjectId}, and each run with its blocks' first
 * positions.
 */
final class IndexLog {
  private static final int ID_LENGTH = 2 * Long.BYTES;
  private static final int RUN_LENGTH = 3 * Long.BYTES + 2 * Integer.BYTES;

  /** Above the runs and positions of the largest object, with a run for every page. */
  private static final int MAX_RECORD_LENGTH = 2 << 20;

  private final DiskIndex index;
  private final FileChannel file;
  private final DataOutputStream output;
  private final long maxLength;
  private long length;

  /** The log is rewritten when it is longer than this. */
  private long rewriteLength;

  IndexLog(DiskIndex index, FileChannel file, long maxLength) {
    this.index = index;
    this.file = file;
    this.maxLength = maxLength;
    output = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(file)));
  }

  /**
   * Adds the records before the first damaged one to the empty index, without the runs that end
   * after {@code blockCount}, and cuts off the rest.
   */
  void loadIndex(int blockCount) throws IOException {
    var input = new DataInputStream(new BufferedInputStream(Channels.newInputStream(file)));
    try {
      while (true) {
        byte[] record = new byte[Math.clamp(input.readInt(), ID_LENGTH, MAX_RECORD_LENGTH)];
        int checksum = input.readInt();
        input.readFully(record);
        if (checksum != DiskBlock.computeChecksum(MemorySegment.ofArray(record))) {
          break;
        }
        applyRecord(ByteBuffer.wrap(record), blockCount);
        index.changedObjects.clear();
        length += 2L * Integer.BYTES + record.length;
      }
    } catch (EOFException _) {
      // The log ends here, or its last write was torn.
    }
    file.truncate(length).position(length);
    rewriteLength = Math.min(maxLength, length + maxLength / 8);
  }

  /** Appends the changed objects, or rewrites the log once it has doubled. */
  void saveChanges() throws IOException {
    try {
      // Removals go first, so that a prefix seldom gives one block to two objects.
      index.changedObjects.stream()
          .sorted(Comparator.comparing(id -> index.findObject(id) != null))
          .forEach(this::writeRecord);
      index.changedObjects.clear();
      output.flush();
      if (length > rewriteLength) {
        file.truncate(0);
        length = 0;
        index.forEachObject(object -> writeRecord(object.getId()));
        output.flush();
        rewriteLength = Math.max(length, Math.min(maxLength, 2 * length + maxLength / 8));
      }
    } catch (UncheckedIOException failure) {
      throw failure.getCause();
    }
  }

  private void applyRecord(ByteBuffer record, int blockCount) {
    var id = new ObjectId(record.getLong(), record.getLong());
    List<BlockRun> runs = new ArrayList<>();
    while (record.hasRemaining()) {
      var run =
          new BlockRun(
              record.getLong(),
              record.getLong(),
              record.getLong(),
              record.getInt(),
              record.getInt(),
              0);
      boolean fits = run.getEndBlock() <= blockCount && index.getHeapShare() < 1;
      for (int block = run.firstBlock(); block < run.getEndBlock(); block++) {
        int position = record.getInt();
        if (fits) {
          index.blocks.setFirstPosition(block, position);
        }
      }
      if (fits) {
        runs.add(run);
      }
    }
    index.replaceRuns(id, index.getRuns(id), runs);
  }

  /** Counts a record that would exceed {@link #maxLength}, but does not write it. */
  private void writeRecord(ObjectId id) {
    List<BlockRun> runs = index.getRuns(id);
    int blockCount = runs.stream().mapToInt(BlockRun::blockCount).sum();
    var record =
        ByteBuffer.allocate(ID_LENGTH + runs.size() * RUN_LENGTH + blockCount * Integer.BYTES);
    record.putLong(id.segmentHash()).putLong(id.objectHash());
    for (BlockRun run : runs) {
      record.putLong(run.sourceHash()).putLong(run.firstPosition()).putLong(run.lastPosition());
      record.putInt(run.firstBlock()).putInt(run.blockCount());
      for (int block = run.firstBlock(); block < run.getEndBlock(); block++) {
        record.putInt(index.blocks.getFirstPosition(block));
      }
    }
    length += 2L * Integer.BYTES + record.capacity();
    if (length > maxLength) {
      return;
    }
    try {
      output.writeInt(record.capacity());
      output.writeInt(DiskBlock.computeChecksum(MemorySegment.ofArray(record.array())));
      output.write(record.array());
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
