package io.roost.writer.input;

import dev.hardwood.InputFile;
import dev.hardwood.internal.reader.HardwoodContextImpl;
import dev.hardwood.internal.reader.Page;
import dev.hardwood.internal.reader.PageDecoder;
import dev.hardwood.internal.reader.PageInfo;
import dev.hardwood.internal.reader.ParquetMetadataReader;
import dev.hardwood.internal.reader.SequentialFetchPlan;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.reader.ParquetFileReader;
import dev.hardwood.schema.ColumnSchema;
import io.roost.bitmap.IdSetBuilder;
import io.roost.protocol.Arguments;
import io.roost.protocol.RoostException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads the id column of one Parquet part. One thread decompresses, decodes and collects a page.
 * That needs Hardwood's internal page API: see journal/load-throughput.md.
 *
 * <p>Invariant: row groups and their pages are taken in file order, and every page that was taken
 * is decoded. So the smallest row with an error is the part's first invalid row.
 */
final class ParquetReader {
  /** Parquet's metadata is at its end, so a stream is first copied to a temporary file. */
  private static final long MAX_STREAM_LENGTH = 8L << 30;

  /** A strong reference keeps the level, which hides Hardwood's INFO lines. */
  private static final Logger HARDWOOD_LOGGER = Logger.getLogger("dev.hardwood");

  /** By default Hardwood reads, and reads ahead, whole column chunks of up to 128 MiB. */
  private static final int READ_LENGTH = 2 << 20;

  /** The row groups of one load that are read at a time. */
  private static final int MAX_DECODER_COUNT = 4;

  static {
    System.getProperties()
        .putIfAbsent("hardwood.internal.sequentialChunkSize", Integer.toString(READ_LENGTH));
    HARDWOOD_LOGGER.setLevel(Level.WARNING);
  }

  private final HardwoodContextImpl context;
  private final ParquetIdColumn idColumn;
  private final IdCollector collector;
  private final NavigableMap<Long, RoostException> errorsByRow = new ConcurrentSkipListMap<>();

  private ParquetReader(
      HardwoodContextImpl context, ParquetIdColumn idColumn, IdCollector collector) {
    this.context = context;
    this.idColumn = idColumn;
    this.collector = collector;
  }

  static String readStream(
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
      return readFile(name, FilePart.of(copy), column, collector);
    } finally {
      Files.delete(copy);
    }
  }

  /** Returns the name of the column that was read. */
  static String readFile(
      String name, SeekablePart part, @Nullable String column, IdCollector collector)
      throws IOException {
    var input = new PartFile(name, part);
    try (var context = HardwoodContextImpl.create(1);
        ParquetFileReader file = ParquetFileReader.open(input, context)) {
      ParquetIdColumn idColumn = selectColumn(name, file.getFileSchema().getColumns(), column);
      FileMetaData metadata = file.getFileMetaData();
      String columnName = idColumn.getSchema().fieldPath().toString();
      if (column == null) {
        checkRangeIndex(name, metadata, columnName);
      }
      // The decoders hold column chunks and their decoded pages.
      collector.reserveBuffers(Math.clamp(metadata.numRows(), 0, 1 << 24) * 2L * Long.BYTES);
      new ParquetReader(context, idColumn, collector).readRowGroups(input, metadata);
      return columnName;
    }
  }

  static long readRowCount(SeekablePart part) throws IOException {
    return ParquetMetadataReader.readMetadata(new PartFile(part.getName(), part)).numRows();
  }

  /** pandas stores an evenly spaced index in the metadata, so it is a column without a schema. */
  private static void checkRangeIndex(String name, FileMetaData metadata, String columnName) {
    String json = metadata.keyValueMetadata().get("pandas");
    if (json == null) {
      return;
    }
    for (JsonNode index : JsonMapper.shared().readTree(json).path("index_columns")) {
      long start = index.path("start").asLong(0);
      long step = index.path("step").asLong(1);
      if (index.hasNonNull("name") || start != 0 || step != 1) {
        throw Arguments.createError(
            ("%s: the ids could be the column %s or the pandas index %s (%d, %d, ...); select the"
                    + " column with --column, or export the index after reset_index()")
                .formatted(
                    name,
                    Arguments.quoteValue(columnName),
                    Arguments.quoteValue(index.path("name").stringValue("")),
                    start,
                    start + step));
      }
    }
  }

  private void readRowGroups(PartFile input, FileMetaData metadata) throws IOException {
    Queue<ParquetPages.Chunk> chunks = listChunks(input, metadata);
    int decoderBytes = estimateDecoderBytes(metadata, idColumn.getSchema().columnIndex());
    // Even one row group gets a new thread: Hardwood keeps page-sized buffers until a thread ends.
    BlockWorkers.processEach(
        Collections.nCopies(MAX_DECODER_COUNT, chunks),
        MAX_DECODER_COUNT,
        BlockWorkers.THREAD_PER_TASK,
        queue -> {
          collector.decoderBytes.acquireUninterruptibly(decoderBytes);
          try {
            var pages = new ParquetPages(queue);
            BlockWorkers.processAll(() -> new PageWorker(pages));
          } finally {
            queue.clear(); // Stops the other decoders after a failure.
            collector.decoderBytes.release(decoderBytes);
          }
        });
    Map.Entry<Long, RoostException> error = errorsByRow.firstEntry();
    if (error != null) {
      throw Arguments.createError(
          "%s, row %d: %s".formatted(input.name(), error.getKey(), error.getValue().getMessage()));
    }
  }

  private Queue<ParquetPages.Chunk> listChunks(PartFile input, FileMetaData metadata)
      throws IOException {
    Queue<ParquetPages.Chunk> chunks = new ConcurrentLinkedQueue<>();
    ColumnSchema schema = idColumn.getSchema();
    long rowCount = 0;
    for (RowGroup group : metadata.rowGroups()) {
      ColumnChunk chunk = group.columns().get(schema.columnIndex());
      if (group.numRows() != 0 || chunk.metaData().numValues() != 0) {
        if (chunk.metaData().codec() == CompressionCodec.BROTLI) {
          throw new IOException(
              "the Parquet codec Brotli is not supported; export with snappy, zstd or gzip");
        }
        // The zeros are a row group index for log messages, and no limit on rows.
        chunks.add(
            new ParquetPages.Chunk(
                rowCount + 1,
                group.numRows(),
                () ->
                    SequentialFetchPlan.build(input, schema, chunk, context, 0, input.name(), 0)));
      }
      rowCount += group.numRows();
    }
    if (rowCount != metadata.numRows()) {
      throw new IOException(
          "the row groups have %d rows, but the footer gives %d; the file is damaged, so export it again"
              .formatted(rowCount, metadata.numRows()));
    }
    return chunks;
  }

  /** Some writers put a row group's whole column chunk in one page. */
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

  private static ParquetIdColumn selectColumn(
      String name, List<ColumnSchema> columns, @Nullable String column) {
    try {
      List<String> names = columns.stream().map(schema -> schema.fieldPath().toString()).toList();
      return new ParquetIdColumn(columns.get(Columns.findColumn(names, column)));
    } catch (RoostException error) {
      throw Arguments.createError(name + ": " + error.getMessage());
    }
  }

  private final class PageWorker implements BlockWorkers.Worker {
    private final ParquetPages pages;
    private final int[] ids = new int[IdSetBuilder.BATCH_SIZE];
    private int idCount;

    PageWorker(ParquetPages pages) {
      this.pages = pages;
    }

    /** Combines small pages, since each batch takes all of the builder's locks. */
    @Override
    public boolean processBlock() throws IOException {
      boolean hasNext = true;
      for (long rowCount = 0; hasNext && rowCount < ids.length * 3 / 4; ) {
        ParquetPages.EncodedPage encoded = pages.readPage();
        if (encoded == null) {
          hasNext = false;
        } else {
          Page page = decodePage(encoded.info());
          hasNext = collectIds(page, encoded.firstRowNumber());
          rowCount += page.size();
        }
      }
      flushIds();
      return hasNext;
    }

    private Page decodePage(PageInfo info) throws IOException {
      var decoder =
          new PageDecoder(
              info.columnMetaData(), info.columnSchema(), context.decompressorFactory());
      // Hardwood would copy a heap page to native memory that only a garbage collection frees.
      try (Arena arena = Arena.ofConfined()) {
        ByteBuffer bytes = arena.allocate(info.pageData().remaining()).asByteBuffer();
        return decoder.decodePage(bytes.put(info.pageData()).flip(), info.dictionary());
      }
    }

    /** Returns false after it has recorded an invalid row. */
    private boolean collectIds(Page page, long firstRowNumber) {
      for (int start = 0; start < page.size(); ) {
        int count = Math.min(page.size() - start, ids.length - idCount);
        if (!idColumn.copyValidIntegers(page, start, ids, idCount, count)) {
          for (int index = 0; index < count; index++) {
            try {
              ids[idCount + index] = idColumn.convertValue(page, start + index);
            } catch (RoostException error) {
              errorsByRow.put(firstRowNumber + start + index, error);
              return false;
            }
          }
        }
        start += count;
        idCount += count;
        if (idCount == ids.length) {
          flushIds();
        }
      }
      return true;
    }

    private void flushIds() {
      collector.addIds(ids, idCount);
      idCount = 0;
    }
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
