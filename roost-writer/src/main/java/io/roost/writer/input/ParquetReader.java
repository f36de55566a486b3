package io.roost.writer.input;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnSchema;
import io.roost.bitmap.IdSetBuilder;
import io.roost.protocol.Arguments;
import io.roost.protocol.RoostException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;

/** Reads the id column of one Parquet part. */
final class ParquetReader {
  /** Parquet's metadata is at its end, so a stream is first copied to a temporary file. */
  private static final long MAX_STREAM_LENGTH = 8L << 30;

  /** A strong reference keeps the level, which hides Hardwood's INFO lines. */
  private static final Logger HARDWOOD_LOGGER = Logger.getLogger("dev.hardwood");

  static {
    HARDWOOD_LOGGER.setLevel(Level.WARNING);
  }

  private final String name;
  private final ColumnReader batches;
  private final ParquetIdColumn idColumn;
  private long rowCount;
  private boolean isAtEnd;

  private ParquetReader(String name, ColumnReader batches, ParquetIdColumn idColumn) {
    this.name = name;
    this.batches = batches;
    this.idColumn = idColumn;
  }

  static void readStream(
      String name, InputStream input, @Nullable String column, IdCollector collector)
      throws IOException {
    Path copy = Files.createTempFile("roost-input-", ".parquet");
    try {
      try (OutputStream output = Files.newOutputStream(copy)) {
        if (IOUtils.copyLarge(input, output, 0, MAX_STREAM_LENGTH + 1, new byte[1 << 16])
            > MAX_STREAM_LENGTH) {
          throw new IOException(
              "a Parquet stream may have at most " + MAX_STREAM_LENGTH + " bytes");
        }
      }
      readFile(name, FilePart.of(copy), column, collector);
    } finally {
      Files.delete(copy);
    }
  }

  static void readFile(
      String name, SeekablePart part, @Nullable String column, IdCollector collector)
      throws IOException {
    try (HardwoodContext context =
            HardwoodContext.create(
                Math.clamp(part.getLength() >> 22, 1, BlockWorkers.THREAD_COUNT));
        ParquetFileReader file = ParquetFileReader.open(new PartFile(name, part), context)) {
      ParquetIdColumn idColumn = selectColumn(name, file.getFileSchema().getColumns(), column);
      FileMetaData metadata = file.getFileMetaData();
      // The decoder holds column chunks and their decoded pages.
      collector.reserveBuffers(Math.clamp(metadata.numRows(), 0, 1 << 24) * 2L * Long.BYTES);
      int batchSize = Math.clamp(metadata.numRows(), 1, IdSetBuilder.BATCH_SIZE);
      try (ColumnReader batches =
          file.buildColumnReader(idColumn.getIndex()).batchSize(batchSize).build()) {
        var reader = new ParquetReader(name, batches, idColumn);
        BlockWorkers.processAll(() -> reader.createWorker(new int[batchSize], collector));
        if (reader.rowCount != metadata.numRows()) {
          throw new IOException(
              "the column has %d values, but the footer gives %d rows"
                  .formatted(reader.rowCount, metadata.numRows()));
        }
      }
    }
  }

  private static ParquetIdColumn selectColumn(
      String name, List<ColumnSchema> columns, @Nullable String column) {
    try {
      List<String> names = columns.stream().map(schema -> schema.fieldPath().toString()).toList();
      return new ParquetIdColumn(columns.get(Columns.findColumn(names, column)));
    } catch (RoostException error) {
      throw Arguments.createError(name + ": " + error.getMessage());
    }
  }

  private BlockWorkers.Worker createWorker(int[] ids, IdCollector collector) {
    return () -> {
      int count = readBatch(ids);
      if (count > 0) {
        collector.addIds(ids, count);
      }
      return count >= 0;
    };
  }

  /** Returns the number of ids, or -1 at the end. The next batch may reuse the decoder's arrays. */
  private synchronized int readBatch(int[] ids) {
    if (isAtEnd) {
      return -1;
    }
    isAtEnd = true; // Remains set after a failure, so that only the first invalid row is reported.
    if (!batches.nextBatch()) {
      return -1;
    }
    int count = idColumn.convertBatch(batches, ids, name, rowCount + 1);
    rowCount += count;
    isAtEnd = false;
    return count;
  }

  /** Reads onto the heap, since the pages of a memory-mapped file count as resident memory. */
  private record PartFile(String name, SeekablePart part) implements InputFile {
    @Override
    public ByteBuffer readRange(long offset, int length) throws IOException {
      if (offset < 0 || length < 0 || offset > length() - length) {
        throw new EOFException();
      }
      return ByteBuffer.wrap(part.readRange(offset, length));
    }

    @Override
    public long length() {
      return part.getLength();
    }

    @Override
    public void open() {}

    @Override
    public void close() {}
  }
}
