package io.roost.writer.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNullElse;

import dev.hardwood.internal.EncryptedFileException;
import dev.hardwood.internal.thrift.FileMetaDataReader;
import dev.hardwood.internal.thrift.ThriftCompactReader;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.FileMetaData;
import dev.hardwood.metadata.RepetitionType;
import dev.hardwood.metadata.RowGroup;
import dev.hardwood.metadata.SchemaElement;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Collectors;
import org.apache.commons.io.function.IOFunction;
import org.jspecify.annotations.Nullable;

/** Reads the footer of a Parquet part, and checks that it describes the whole part. */
record ParquetFile(SeekablePart part) {
  /** The limit for a parsed footer. */
  private static final long MAX_DECODED_BYTES = Runtime.getRuntime().maxMemory() / 2;

  private static final int TRAILER_LENGTH = 8;
  private static final int SCAN_LENGTH = 1 << 20;
  private static final String FILE_START = "PAR1\u0015";
  private static final String ENCRYPTED = "encrypted Parquet is not supported";

  /** An estimate of the heap that a footer takes while it is parsed, per stored byte. */
  private static final int FOOTER_EXPANSION = 8;

  private static final int SCHEMA_FIELD_ID = 2;
  private static final int REPETITION_FIELD_ID = 3;
  private static final byte BOOLEAN_TRUE = 1;
  private static final byte BOOLEAN_FALSE = 2;
  private static final int ROW_GROUPS_FIELD_ID = 4;
  private static final byte EMPTY_STRUCT_LIST = 0x0C;

  /** For the footers that a listing reads, which belong to no read of ids. */
  private static final BufferLimit LISTING_FOOTERS =
      new BufferLimit(IdCollector.MAX_FOOTER_BYTES, _ -> {});

  /**
   * A strong reference keeps the level, which hides warnings about fields that Roost does not use.
   */
  private static final Logger HARDWOOD_LOGGER = Logger.getLogger("dev.hardwood");

  static {
    HARDWOOD_LOGGER.setLevel(Level.SEVERE);
  }

  static long readRowCount(SeekablePart part) throws IOException {
    return new ParquetFile(part).readFooter(LISTING_FOOTERS, FileMetaData::numRows);
  }

  /** Returns the paths of the parts that have a row group in a {@code _metadata} file. */
  static Set<String> readSummaryPaths(SeekablePart summary) throws IOException {
    return new ParquetFile(summary)
        .readFooter(
            LISTING_FOOTERS,
            footer ->
                footer.rowGroups().stream()
                    .flatMap(group -> group.columns().stream())
                    .map(ColumnChunk::filePath)
                    .filter(path -> !path.isEmpty())
                    .collect(Collectors.toSet()));
  }

  static void checkRowCount(String subject, long actual, long expected) throws IOException {
    if (actual != expected) {
      throw new IOException(
          "%s has %d rows, but the footer gives %d; the file is damaged, so export it again"
              .formatted(subject, actual, expected));
    }
  }

  /**
   * Applies {@code action} to the footer, whose memory is leased from {@code footers} meanwhile.
   */
  <T> T readFooter(BufferLimit footers, IOFunction<FileMetaData, T> action) throws IOException {
    int length = readFooterLength();
    long offset = part.getLength() - TRAILER_LENGTH - length;
    try (var _ = footers.acquireLease((long) length * FOOTER_EXPANSION)) {
      FileMetaData footer = parseFooter(readRange(offset, length));
      checkSingleFile(offset - findDataEnd(footer));
      return action.apply(footer);
    } catch (EncryptedFileException _) {
      throw new IOException(ENCRYPTED);
    }
  }

  /** Reads onto the heap, since the pages of a memory-mapped file count as resident memory. */
  ByteBuffer readRange(long offset, int length) throws IOException {
    if (offset < 0 || length < 0 || offset > part.getLength() - length) {
      throw new EOFException();
    }
    return ByteBuffer.wrap(part.readRange(offset, length));
  }

  private int readFooterLength() throws IOException {
    ByteBuffer trailer = readRange(part.getLength() - TRAILER_LENGTH, TRAILER_LENGTH);
    int length = trailer.order(ByteOrder.LITTLE_ENDIAN).getInt();
    String magic = ISO_8859_1.decode(trailer).toString();
    if (!magic.equals("PAR1") || length < 0 || length > part.getLength()) {
      throw new IOException(
          magic.equals("PARE")
              ? ENCRYPTED
              : "the Parquet footer is missing or damaged; copy or export the file again");
    }
    if (length > MAX_DECODED_BYTES / FOOTER_EXPANSION) {
      throw new IOException(
          ("the Parquet footer has %d bytes, but the heap allows %d; export fewer columns or larger"
                  + " row groups, or raise -Xmx in ROOST_JAVA_OPTS")
              .formatted(length, MAX_DECODED_BYTES / FOOTER_EXPANSION));
    }
    return length;
  }

  /** fastparquet omits the element type of an empty list of row groups, which Hardwood requires. */
  private static FileMetaData parseFooter(ByteBuffer bytes) {
    var reader = new ThriftCompactReader(bytes.duplicate());
    int schemaOffset = -1;
    for (int field = reader.readFieldHeader();
        field != ThriftCompactReader.STOP_FIELD;
        field = reader.readFieldHeader()) {
      if (ThriftCompactReader.fieldId(field) == ROW_GROUPS_FIELD_ID) {
        if (bytes.get(reader.getBytesRead()) == 0) {
          bytes.put(reader.getBytesRead(), EMPTY_STRUCT_LIST);
        }
        break;
      }
      if (ThriftCompactReader.fieldId(field) == SCHEMA_FIELD_ID) {
        schemaOffset = reader.getBytesRead();
      }
      reader.skipField(ThriftCompactReader.fieldType(field));
    }
    FileMetaData footer = FileMetaDataReader.read(new ThriftCompactReader(bytes.duplicate()));
    return schemaOffset < 0
        ? footer
        : new FileMetaData(
            footer.version(),
            convertBooleanRepetitions(footer.schema(), bytes.position(schemaOffset).slice()),
            footer.numRows(),
            footer.rowGroups(),
            footer.keyValueMetadata(),
            footer.createdBy(),
            footer.columnOrders());
  }

  /**
   * With {@code has_nulls="infer"}, fastparquet writes {@code repetition_type} as a boolean, which
   * Hardwood skips. {@code bytes} start with the serialized {@code elements}.
   */
  private static List<SchemaElement> convertBooleanRepetitions(
      List<SchemaElement> elements, ByteBuffer bytes) {
    var listReader = new ThriftCompactReader(bytes.duplicate());
    listReader.readListHeader();
    int offset = listReader.getBytesRead();
    List<SchemaElement> converted = new ArrayList<>();
    for (SchemaElement element : elements) {
      var reader = new ThriftCompactReader(bytes.slice(offset, bytes.limit() - offset));
      RepetitionType repetition = element.repetitionType();
      for (int field = reader.readFieldHeader();
          field != ThriftCompactReader.STOP_FIELD;
          field = reader.readFieldHeader()) {
        byte type = ThriftCompactReader.fieldType(field);
        if (ThriftCompactReader.fieldId(field) == REPETITION_FIELD_ID
            && (type == BOOLEAN_TRUE || type == BOOLEAN_FALSE)) {
          repetition = type == BOOLEAN_TRUE ? RepetitionType.OPTIONAL : RepetitionType.REQUIRED;
        }
        reader.skipField(type);
      }
      offset += reader.getBytesRead();
      converted.add(
          new SchemaElement(
              element.name(),
              element.type(),
              element.typeLength(),
              repetition,
              element.numChildren(),
              element.convertedType(),
              element.scale(),
              element.precision(),
              element.fieldId(),
              element.logicalType()));
    }
    return converted;
  }

  /** Returns the offset after the last byte that {@code footer} refers to. */
  private static long findDataEnd(FileMetaData footer) {
    long end = 0;
    for (RowGroup group : footer.rowGroups()) {
      for (ColumnChunk chunk : group.columns()) {
        end = Math.max(end, chunk.chunkStartOffset() + chunk.metaData().totalCompressedSize());
        end = Math.max(end, computeEnd(chunk.columnIndexOffset(), chunk.columnIndexLength()));
        end = Math.max(end, computeEnd(chunk.offsetIndexOffset(), chunk.offsetIndexLength()));
        end =
            Math.max(
                end,
                computeEnd(
                    chunk.metaData().bloomFilterOffset(), chunk.metaData().bloomFilterLength()));
      }
    }
    return end;
  }

  private static long computeEnd(@Nullable Long offset, @Nullable Integer length) {
    return requireNonNullElse(offset, 0L) + requireNonNullElse(length, 0);
  }

  /**
   * In concatenated files, the last footer's offsets would address the first file's pages. The last
   * file then starts at most {@code gapLength} bytes in, which is the distance from the end of the
   * footer's data to the footer. A gap alone proves nothing, since some writers leave one.
   */
  private void checkSingleFile(long gapLength) throws IOException {
    for (long end = gapLength; end > 0; end -= SCAN_LENGTH) {
      long start = Math.max(1, end - SCAN_LENGTH);
      ByteBuffer bytes = readRange(start, (int) (end - start) + FILE_START.length());
      if (ISO_8859_1.decode(bytes).toString().contains(FILE_START)) {
        throw new IOException(
            "several Parquet files were concatenated; pass each as a separate input");
      }
    }
  }
}
