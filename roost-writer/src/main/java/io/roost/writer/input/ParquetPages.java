package io.roost.writer.input;

import dev.hardwood.internal.compression.CodecExpansion;
import dev.hardwood.internal.metadata.PageHeader;
import dev.hardwood.internal.reader.batch.BatchValueForm;
import dev.hardwood.internal.reader.batch.Dictionary;
import dev.hardwood.internal.reader.decode.DataPage;
import dev.hardwood.internal.reader.decode.PageDecoder;
import dev.hardwood.internal.reader.decode.PageDecoder.DecodedPage;
import dev.hardwood.internal.reader.decode.PageFormatProbe;
import dev.hardwood.internal.reader.memory.WorkingSet;
import dev.hardwood.metadata.ColumnChunk;
import dev.hardwood.metadata.ColumnMetaData;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.metadata.Encoding;
import dev.hardwood.metadata.PageType;
import dev.hardwood.reader.ParquetReadException;
import dev.hardwood.schema.ColumnSchema;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Reads and decodes the pages of one column chunk. It calls Hardwood's internal page API, because
 * the public reader misreads Spark's LZ4 and refuses fastparquet's files: see
 * journal/parquet-32-bit-dictionary-index.md. Not thread-safe.
 */
final class ParquetPages {
  private static final int READ_LENGTH = 4 << 20;
  private static final String PAGE_TOO_LONG =
      "a page extends beyond its column chunk; the file is damaged, so export it again";

  /** fastparquet appends this many zero bytes to the values of a page. */
  private static final int PADDING_LENGTH = Long.BYTES;

  private final ParquetFile file;
  private final ColumnSchema schema;
  private final ColumnMetaData chunk;
  private final long endOffset;
  private final WorkingSet.Column memoryLimit;

  /** Holds the current page. With it and with heap input, Hardwood needs no DecodeBuffers. */
  private final PageDecoder.LevelScratch scratch = new PageDecoder.LevelScratch();

  private @Nullable Dictionary dictionary;
  private ByteBuffer range = ByteBuffer.allocate(0);
  private long rangeOffset;
  private long pageOffset;
  private long valueCount;

  ParquetPages(ParquetFile file, ColumnSchema schema, ColumnChunk chunk) {
    this.file = file;
    this.schema = schema;
    this.chunk = chunk.metaData();
    pageOffset = chunk.chunkStartOffset();
    rangeOffset = pageOffset;
    endOffset = pageOffset + this.chunk.totalCompressedSize();
    memoryLimit =
        new WorkingSet(1, ParquetFile.MAX_DECODED_BYTES)
            .column(0, schema, BatchValueForm.of(schema));
  }

  /** Returns the next data page, which is valid until the next call, or null after the last. */
  @Nullable DecodedPage readPage() throws IOException {
    while (valueCount < chunk.numValues() && pageOffset < endOffset) {
      DataPage page = readStoredPage();
      if (page.header().type() == PageType.DICTIONARY_PAGE) {
        dictionary = decodeDictionary(page);
      } else if (DataPage.valuesOf(page.header()) > 0) {
        valueCount += page.numValues();
        return decodeValues(page);
      }
    }
    ParquetFile.checkRowCount("a column chunk", valueCount, chunk.numValues());
    return null;
  }

  private DataPage readStoredPage() throws IOException {
    PageFormatProbe.HeaderAt parsed =
        PageFormatProbe.readHeader(
                this::readBytes,
                pageOffset,
                endOffset - pageOffset,
                PageFormatProbe.Extent.CHUNK,
                PageFormatProbe.INITIAL_PEEK_SIZE,
                "")
            .get();
    // The load has reserved memory by the chunk's length.
    if (parsed.header().uncompressedPageSize()
        > Math.max(chunk.totalUncompressedSize(), READ_LENGTH)) {
      throw new IOException(PAGE_TOO_LONG);
    }
    ByteBuffer body = readBytes(pageOffset + parsed.length(), parsed.header().compressedPageSize());
    pageOffset += (long) parsed.length() + body.remaining();
    return new DataPage(parsed.header(), 0, body);
  }

  /** {@code offset} must not decrease between calls. */
  private ByteBuffer readBytes(long offset, int length) throws IOException {
    if (length > endOffset - offset) {
      throw new IOException(PAGE_TOO_LONG);
    }
    if (offset + length > rangeOffset + range.limit()) {
      range =
          file.readRange(
              offset, Math.clamp(endOffset - offset, length, Math.max(length, READ_LENGTH)));
      rangeOffset = offset;
    }
    return range.slice((int) (offset - rangeOffset), length);
  }

  private Dictionary decodeDictionary(DataPage page) {
    int entryCount = page.header().dictionaryPageHeader().numValues();
    memoryLimit.dictionary(entryCount, page.header().uncompressedPageSize());
    byte[] bytes = decompressPage(page);
    try {
      return Dictionary.parse(bytes, bytes.length, entryCount, schema.type(), schema.typeLength());
    } catch (ParquetReadException failure) {
      return Dictionary.parse(
          bytes, findPadding(bytes, failure), entryCount, schema.type(), schema.typeLength());
    }
  }

  private DecodedPage decodeValues(DataPage page) {
    try {
      return decodeValues(page, chunk);
    } catch (ParquetReadException failure) {
      if (page.header().type() != PageType.DATA_PAGE
          || page.encoding() != Encoding.PLAIN
          || page.header().uncompressedPageSize() > ParquetFile.MAX_DECODED_BYTES / 2) {
        throw failure;
      }
      byte[] bytes = decompressPage(page);
      int length = findPadding(bytes, failure);
      var header =
          new PageHeader(
              PageType.DATA_PAGE, length, length, page.header().dataPageHeader(), null, null, null);
      var uncompressed =
          new ColumnMetaData(
              chunk.type(),
              chunk.encodings(),
              chunk.pathInSchema(),
              CompressionCodec.UNCOMPRESSED,
              chunk.numValues(),
              length,
              length,
              null,
              0,
              null,
              null,
              null,
              null,
              null,
              null,
              null);
      return decodeValues(new DataPage(header, 0, ByteBuffer.wrap(bytes)), uncompressed);
    }
  }

  private DecodedPage decodeValues(DataPage page, ColumnMetaData metadata) {
    return new PageDecoder(metadata, schema, ParquetLz4Decompressor.FACTORY, false, memoryLimit)
        .decode(page, dictionary, scratch, null, /* outlivesTask= */ true);
  }

  /**
   * Returns the offset of fastparquet's padding, or throws {@code failure}. Hardwood accepts PLAIN
   * values only if they fill their bytes exactly, so a page cannot decode both with and without it.
   */
  private static int findPadding(byte[] bytes, ParquetReadException failure) {
    int offset = bytes.length - PADDING_LENGTH;
    if (offset < 0 || ByteBuffer.wrap(bytes).getLong(offset) != 0) {
      throw failure;
    }
    return offset;
  }

  private byte[] decompressPage(DataPage page) {
    PageHeader header = page.header();
    if (header.crc() != null) {
      var crc = new CRC32();
      crc.update(page.body());
      if ((int) crc.getValue() != header.crc()) {
        throw new ParquetReadException(
            "a page differs from its CRC; copy or export the file again");
      }
    }
    int length = header.uncompressedPageSize();
    CodecExpansion.requireWithinExpansion(
        "uncompressed_page_size", chunk.codec(), header.compressedPageSize(), length);
    return ParquetLz4Decompressor.FACTORY
        .getDecompressor(chunk.codec())
        .decompress(page.body(), length, new byte[length], null);
  }
}
