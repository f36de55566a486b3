package io.roost.writer.input;

import dev.hardwood.internal.reader.decode.PageDecoder.DecodedPage;
import dev.hardwood.internal.reader.footer.ParquetMetadataReader;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.metadata.SchemaElement;
import dev.hardwood.schema.ColumnSchema;
import io.roost.bitmap.IdSetBuilder;
import io.roost.protocol.Arguments;
import io.roost.protocol.RoostException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.apache.commons.io.IOUtils;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.json.JsonReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Reads the id column of one Parquet part.
 *
 * <p>Invariant: batches are decoded and validated in file order under this object's monitor, so the
 * first error is that of the first invalid row. Only adding a batch to the set runs in parallel.
 */
final class ParquetReader {
  /** Parquet's metadata is at its end, so a stream is first copied to a temporary file. */
  private static final long MAX_STREAM_LENGTH = 8L << 30;

  /** A JSON tree takes many times its text's length. pandas describes one column in about 1 KiB. */
  private static final int MAX_PANDAS_METADATA_LENGTH = 256 << 10;

  private final String name;
  private final ParquetFile file;
  private final ParquetIdColumn idColumn;
  private final Iterator<RowGroup> rowGroups;
  private @Nullable ParquetPages pages;
  private @Nullable DecodedPage page;
  private int pageRowIndex;
  private long rowCount;
  private boolean isAtEnd;

  private ParquetReader(
      String name, ParquetFile file, ParquetIdColumn idColumn, List<RowGroup> rowGroups) {
    this.name = name;
    this.file = file;
    this.idColumn = idColumn;
    this.rowGroups = rowGroups.iterator();
  }

  static PartSchema readStream(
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

  static PartSchema readFile(
      String name, SeekablePart part, @Nullable String column, IdCollector collector)
      throws IOException {
    var file = new ParquetFile(part);
    return file.readFooter(
        collector.parquetFooters, metadata -> readColumn(name, file, metadata, column, collector));
  }

  private static PartSchema readColumn(
      String name,
      ParquetFile file,
      FileMetaData metadata,
      @Nullable String column,
      IdCollector collector)
      throws IOException {
    List<ColumnSchema> columns = ParquetMetadataReader.schemaOf(metadata).getColumns();
    List<String> names = columns.stream().map(schema -> schema.fieldPath().toString()).toList();
    int index = addFileName(name, () -> Columns.findColumn(names, column));
    String columnName = names.get(index);
    var partSchema = new PartSchema(name, InputFormat.PARQUET, names.size(), List.of(columnName));
    if (metadata.numRows() == 0
        && metadata.rowGroups().stream().allMatch(group -> group.numRows() == 0)) {
      // pandas gives the columns of an empty frame the null type.
      checkRowGroups(metadata, index);
      return partSchema;
    }
    ParquetIdColumn idColumn = addFileName(name, () -> new ParquetIdColumn(columns.get(index)));
    if (column == null) {
      checkRangeIndex(name, metadata, columnName);
    }
    int columnIndex = idColumn.getSchema().columnIndex();
    checkSchemaElement(metadata, idColumn.getSchema());
    checkRowGroups(metadata, columnIndex);
    int batchSize = Math.clamp(metadata.numRows(), 1, IdSetBuilder.BATCH_SIZE);
    try (var _ =
        collector.parquetDecoders.acquireLease(estimateDecoderBytes(metadata, columnIndex))) {
      var reader = new ParquetReader(name, file, idColumn, metadata.rowGroups());
      BlockWorkers.processAll(() -> reader.createWorker(new int[batchSize], collector));
      ParquetFile.checkRowCount("the id column", reader.rowCount, metadata.numRows());
    }
    return partSchema;
  }

  /** pandas stores an evenly spaced index in the metadata, so it is a column without a schema. */
  private static void checkRangeIndex(String name, FileMetaData metadata, String columnName) {
    String json = metadata.keyValueMetadata().get("pandas");
    if (json == null) {
      return;
    }
    if (json.length() > MAX_PANDAS_METADATA_LENGTH) {
      throw Arguments.createError(
          "%s: pandas metadata over %d characters is not searched for an index; select the id column with --column"
              .formatted(name, MAX_PANDAS_METADATA_LENGTH));
    }
    for (JsonNode index :
        JsonMapper.shared()
            .reader()
            .with(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
            .readTree(json)
            .path("index_columns")) {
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

  /**
   * Hardwood guesses a missing repetition type, and ignores an invalid DECIMAL annotation. Either
   * would change the ids.
   */
  private static void checkSchemaElement(FileMetaData metadata, ColumnSchema column)
      throws IOException {
    SchemaElement element =
        metadata.schema().stream()
            .filter(SchemaElement::isPrimitive)
            .toList()
            .get(column.columnIndex());
    if (element.repetitionType() == null) {
      throw new IOException(
          "the id column has no repetition_type; the file is damaged, so export it again");
    }
    Integer scale = element.scale();
    if (scale != null && scale > 0 && column.logicalType() == null) {
      throw new IOException(
          "the id column has the scale %d, but no valid DECIMAL type; export an integer column"
              .formatted(scale));
    }
  }

  private static void checkRowGroups(FileMetaData metadata, int columnIndex) throws IOException {
    for (RowGroup group : metadata.rowGroups()) {
      ColumnMetaData chunk = group.columns().get(columnIndex).metaData();
      ParquetFile.checkRowCount("a column chunk", chunk.numValues(), group.numRows());
      if (group.numRows() != 0 && chunk.codec() == CompressionCodec.BROTLI) {
        throw new IOException(
            "the Parquet codec Brotli is not supported; export with snappy, zstd or gzip");
      }
    }
  }

  private static long estimateDecoderBytes(FileMetaData metadata, int columnIndex) {
    return metadata.rowGroups().stream()
        .map(group -> group.columns().get(columnIndex).metaData())
        .mapToInt(ParquetPages::estimateDecoderBytes)
        .max()
        .orElse(0);
  }

  private static <T> T addFileName(String name, Supplier<T> step) {
    try {
      return step.get();
    } catch (RoostException error) {
      throw Arguments.createError(name + ": " + error.getMessage());
    }
  }

  private BlockWorkers.Worker createWorker(int[] ids, IdCollector collector) {
    return () -> {
      int count = readIds(ids);
      collector.addIds(ids, count);
      return count == ids.length;
    };
  }

  /**
   * Fills {@code ids}, unless the column ends or an earlier call failed. Returns the number of ids.
   */
  private synchronized int readIds(int[] ids) throws IOException {
    if (isAtEnd) {
      return 0;
    }
    isAtEnd = true; // Remains set if the read fails.
    int idCount = 0;
    while (idCount < ids.length) {
      if (page == null) {
        page = readPage();
        pageRowIndex = 0;
        if (page == null) {
          return idCount;
        }
      }
      int count = Math.min(ids.length - idCount, page.size() - pageRowIndex);
      convertBatch(
          new ParquetBatch(idColumn.getSchema(), page, pageRowIndex, count), ids, idCount, count);
      idCount += count;
      rowCount += count;
      pageRowIndex += count;
      if (pageRowIndex == page.size()) {
        page = null;
      }
    }
    isAtEnd = false;
    return idCount;
  }

  private @Nullable DecodedPage readPage() throws IOException {
    DecodedPage next = pages == null ? null : pages.readPage();
    while (next == null && rowGroups.hasNext()) {
      ColumnSchema schema = idColumn.getSchema();
      pages = new ParquetPages(file, schema, rowGroups.next().columns().get(schema.columnIndex()));
      next = pages.readPage();
    }
    return next;
  }

  private void convertBatch(ParquetBatch batch, int[] ids, int offset, int count) {
    if (idColumn.copyValidIntegers(batch, ids, offset, count)) {
      return;
    }
    for (int index = 0; index < count; index++) {
      try {
        ids[offset + index] = idColumn.convertValue(batch, index);
      } catch (RoostException error) {
        throw Arguments.createError(
            "%s, row %d: %s".formatted(name, rowCount + index + 1, error.getMessage()));
      }
    }
  }
}
