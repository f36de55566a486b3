package io.roost.writer.input;

import dev.hardwood.HardwoodContext;
import dev.hardwood.InputFile;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ColumnReader;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.reader.RowGroupPredicate;
import dev.hardwood.schema.ColumnSchema;
import io.roost.bitmap.IdSetBuilder;
import io.roost.protocol.Arguments;
import io.roost.protocol.RoostException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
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

  /** By default Hardwood reads, and reads ahead, whole column chunks of up to 128 MiB. */
  private static final int READ_LENGTH = 2 << 20;

  private static final int MAX_DECODER_COUNT = 4;

  static {
    for (String property : List.of("sequentialChunkSize", "maxCoalescedBytes")) {
      System.getProperties()
          .putIfAbsent("hardwood.internal." + property, Integer.toString(READ_LENGTH));
    }
    HARDWOOD_LOGGER.setLevel(Level.WARNING);
  }

  /** The row groups whose midpoints are in a byte range. */
  private record Slice(long startOffset, long endOffset, long firstRowNumber) {}

  private final String name;
  private final long firstRowNumber;
  private final ColumnReader batches;
  private final ParquetIdColumn idColumn;
  private long rowCount;
  private boolean isAtEnd;

  private ParquetReader(
      String name, ColumnReader batches, ParquetIdColumn idColumn, long firstRowNumber) {
    this.firstRowNumber = firstRowNumber;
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
    var input = new PartFile(name, part);
    int threadCount = Math.clamp(part.getLength() / READ_LENGTH, 1, BlockWorkers.THREAD_COUNT);
    try (HardwoodContext context = HardwoodContext.create(threadCount);
        ParquetFileReader file = ParquetFileReader.open(input, context)) {
      ParquetIdColumn idColumn = selectColumn(name, file.getFileSchema().getColumns(), column);
      FileMetaData metadata = file.getFileMetaData();
      // The decoders hold column chunks and their decoded pages.
      collector.reserveBuffers(Math.clamp(metadata.numRows(), 0, 1 << 24) * 2L * Long.BYTES);
      int decoderBytes = estimateDecoderBytes(metadata, idColumn.getIndex());
      var totalRowCount = new AtomicLong();
      List<Slice> slices = splitRowGroups(metadata);
      BlockWorkers.processEach(
          slices,
          slices.size(),
          slice -> {
            collector.decoderBytes.acquireUninterruptibly(decoderBytes);
            try {
              totalRowCount.addAndGet(readSlice(input, context, slice, idColumn, collector));
            } finally {
              collector.decoderBytes.release(decoderBytes);
            }
          });
      if (totalRowCount.get() != metadata.numRows()) {
        throw new IOException(
            "the column has %d values, but the footer gives %d rows"
                .formatted(totalRowCount.get(), metadata.numRows()));
      }
    }
  }

  /** If the file has a page index, a decoder retains a row group's whole column chunk. */
  private static int estimateDecoderBytes(FileMetaData metadata, int columnIndex) {
    long chunkLength =
        metadata.rowGroups().stream()
            .mapToLong(group -> group.columns().get(columnIndex).metaData().totalCompressedSize())
            .max()
            .orElse(0);
    return Math.clamp(
        2 * chunkLength,
        IdCollector.MAX_DECODER_BYTES / MAX_DECODER_COUNT,
        IdCollector.MAX_DECODER_BYTES);
  }

  /** Covers the file with a few slices, because one decoder assembles its batches on one thread. */
  private static List<Slice> splitRowGroups(FileMetaData metadata) {
    long minRowCount =
        Math.max(IdSetBuilder.BATCH_SIZE, Math.ceilDiv(metadata.numRows(), MAX_DECODER_COUNT));
    List<Slice> slices = new ArrayList<>();
    var last = new Slice(0, Long.MAX_VALUE, 1);
    long rowNumber = 1;
    for (RowGroup group : metadata.rowGroups()) {
      long offset = group.columns().getFirst().chunkStartOffset();
      if (rowNumber - last.firstRowNumber() >= minRowCount && offset > last.startOffset()) {
        slices.add(new Slice(last.startOffset(), offset, last.firstRowNumber()));
        last = new Slice(offset, Long.MAX_VALUE, rowNumber);
      }
      rowNumber += group.numRows();
    }
    slices.add(last);
    return slices;
  }

  private static long readSlice(
      PartFile input,
      HardwoodContext context,
      Slice slice,
      ParquetIdColumn idColumn,
      IdCollector collector) {
    try (ParquetFileReader file = ParquetFileReader.open(input, context)) {
      int batchSize = Math.clamp(file.getFileMetaData().numRows(), 1, IdSetBuilder.BATCH_SIZE);
      try (ColumnReader batches =
          file.buildColumnReader(idColumn.getIndex())
              .filter(RowGroupPredicate.byteRange(slice.startOffset(), slice.endOffset()))
              .batchSize(batchSize)
              .build()) {
        var reader = new ParquetReader(input.name(), batches, idColumn, slice.firstRowNumber());
        BlockWorkers.processAll(() -> reader.createWorker(new int[batchSize], collector));
        return reader.rowCount;
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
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
    int count = idColumn.convertBatch(batches, ids, name, firstRowNumber + rowCount);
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
