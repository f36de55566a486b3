package io.roost.writer.input;

import dev.hardwood.internal.DecodeBuffers;
import dev.hardwood.internal.compression.CodecExpansion;
import dev.hardwood.internal.compression.Decompressor;
import dev.hardwood.internal.compression.DecompressorFactory;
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
 * journal/bugs/parquet-32-bit-dictionary-index.md. Not thread-safe.
 */
final class ParquetPages {
  private static final int READ_LENGTH = 4 << 20;
  private static final String PAGE_TOO_LONG =
      "a page extends beyond its column chunk; the file is damaged, so export it again";

  /**
   * The limit for a decoded page with its dictionary. In the heap of {@code roost publish}, it
   * admits fastparquet's largest default page, of 50 million 64-bit values.
   */
  private static final long MAX_DECODED_BYTES = Runtime.getRuntime().maxMemory() / 100 * 55;

  /** The limit for the same together with the page's stored bytes. */
  private static final long MAX_TOTAL_BYTES = Runtime.getRuntime().maxMemory() / 100 * 80;

  /** fastparquet appends this many zero bytes to the values of a page. */
  private static final int PADDING_LENGTH = Long.BYTES;

  private final ParquetFile file;
  private final ColumnSchema schema;
  private final ColumnMetaData chunk;
  private final long endOffset;
  private final BatchValueForm form;

  /** Holds the current page. With it and with heap input, Hardwood needs no DecodeBuffers. */
  private final PageDecoder.LevelScratch scratch = new PageDecoder.LevelScratch();

  private @Nullable Dictionary dictionary;
  private ByteBuffer range = ByteBuffer.allocate(0);
  private long dictionaryBytes;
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
    form = BatchValueForm.of(schema);
  }

  /**
   * Some writers put a whole column chunk in one page. Shared prefixes expand beyond its length.
   */
  static int estimateDecoderBytes(ColumnMetaData chunk) {
    int bytesPerValue = chunk.encodings().contains(Encoding.DELTA_BYTE_ARRAY) ? 64 : Integer.BYTES;
    return Math.clamp(
        chunk.totalCompressedSize()
            + 2 * chunk.totalUncompressedSize()
            + chunk.numValues() * bytesPerValue,
        0,
        Integer.MAX_VALUE);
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
    checkPageMemory(parsed.header());
    ByteBuffer body = readBytes(pageOffset + parsed.length(), parsed.header().compressedPageSize());
    pageOffset += (long) parsed.length() + body.remaining();
    return new DataPage(parsed.header(), 0, body);
  }

  private void checkPageMemory(PageHeader header) throws IOException {
    long decodedBytes = computeDecodedBytes(header);
    boolean isDecodedInPlace =
        chunk.codec() == CompressionCodec.UNCOMPRESSED && !form.isBinary() && isPlainV1(header);
    long totalBytes =
        decodedBytes
            + header.compressedPageSize()
            - (isDecodedInPlace ? header.uncompressedPageSize() : 0);
    if (decodedBytes > MAX_DECODED_BYTES || totalBytes > MAX_TOTAL_BYTES) {
      throw new IOException(
          ("a Parquet page needs %d bytes, too many for a heap of %d; export smaller row groups or"
                  + " pages, or raise -Xmx in ROOST_JAVA_OPTS")
              .formatted(totalBytes, Runtime.getRuntime().maxMemory()));
    }
  }

  /** Includes the dictionary, and the copy that a dictionary or a batch of binary values makes. */
  private long computeDecodedBytes(PageHeader header) {
    long copyBytes =
        header.type() == PageType.DICTIONARY_PAGE
            ? computeDictionaryBytes(header)
            : form.isBinary() ? header.uncompressedPageSize() : 0;
    return dictionaryBytes + DataPage.taskBytes(header, schema, form) + copyBytes;
  }

  private long computeDictionaryBytes(PageHeader header) {
    long offsetCount = form.isBinary() ? header.dictionaryPageHeader().numValues() : 0;
    return header.uncompressedPageSize() + offsetCount * Integer.BYTES;
  }

  private static boolean isPlainV1(PageHeader header) {
    return header.type() == PageType.DATA_PAGE
        && header.dataPageHeader().encoding() == Encoding.PLAIN;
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
    dictionaryBytes = computeDictionaryBytes(page.header());
    byte[] bytes = decompressPage(page);
    try {
      return Dictionary.parse(bytes, bytes.length, entryCount, schema.type(), schema.typeLength());
    } catch (ParquetReadException failure) {
      return Dictionary.parse(
          bytes,
          findPadding(ByteBuffer.wrap(bytes), failure),
          entryCount,
          schema.type(),
          schema.typeLength());
    }
  }

  private DecodedPage decodeValues(DataPage page) throws IOException {
    try {
      return decodeValues(page, ParquetLz4Decompressor.FACTORY);
    } catch (ParquetReadException failure) {
      if (String.valueOf(failure.getMessage())
          .contains(WorkingSet.MAX_WORKING_SET_BYTES_PROPERTY)) {
        throw new IOException(
            "the values of a "
                + page.encoding()
                + " page are too long; export ids without padding, or as integers");
      }
      if (!isPlainV1(page.header())) {
        throw failure;
      }
      return decodePaddedValues(page, failure);
    }
  }

  /**
   * Only Hardwood learns how far shared prefixes expand, so its limit keeps them within the
   * reservation.
   */
  private DecodedPage decodeValues(DataPage page, DecompressorFactory decompressors) {
    var unlimited = new WorkingSet(1, Long.MAX_VALUE).column(0, schema, form);
    long pageBytes =
        unlimited.keptPage(page.numValues(), page.header().uncompressedPageSize(), page.encoding());
    // Hardwood counts expanded values twice: in the page and in a batch.
    long expansionBytes =
        Math.min(
            2L * estimateDecoderBytes(chunk),
            MAX_DECODED_BYTES - computeDecodedBytes(page.header()));
    var limit = new WorkingSet(1, pageBytes + expansionBytes).column(0, schema, form);
    return new PageDecoder(chunk, schema, decompressors, false, limit)
        .decode(page, dictionary, scratch, null, /* outlivesTask= */ true);
  }

  /**
   * Decodes {@code page} without fastparquet's padding, in the buffer of the attempt that threw
   * {@code failure}.
   */
  private DecodedPage decodePaddedValues(DataPage page, ParquetReadException failure) {
    checkCrc(page);
    int paddedLength = page.header().uncompressedPageSize();
    if (paddedLength < PADDING_LENGTH) {
      throw failure;
    }
    int storedLength =
        chunk.codec() == CompressionCodec.UNCOMPRESSED
            ? findPadding(page.body(), failure)
            : page.body().remaining();
    var header =
        new PageHeader(
            PageType.DATA_PAGE,
            paddedLength - PADDING_LENGTH,
            storedLength,
            page.header().dataPageHeader(),
            null,
            null,
            null);
    var unpadded = new DataPage(header, 0, page.body());
    if (chunk.codec() == CompressionCodec.UNCOMPRESSED) {
      return decodeValues(unpadded, ParquetLz4Decompressor.FACTORY);
    }
    return decodeValues(
        unpadded,
        new DecompressorFactory(null) {
          @Override
          public Decompressor getDecompressor(CompressionCodec codec) {
            return new PaddedDecompressor(
                ParquetLz4Decompressor.FACTORY.getDecompressor(codec), failure);
          }
        });
  }

  /** Throws {@code failure} unless fastparquet's padding follows the requested bytes. */
  private record PaddedDecompressor(Decompressor delegate, ParquetReadException failure)
      implements Decompressor {
    @Override
    public byte[] decompress(
        ByteBuffer page, int length, byte[] destination, DecodeBuffers buffers) {
      int paddedLength = length + PADDING_LENGTH;
      if (destination.length < paddedLength) {
        throw failure; // The first attempt failed before it allocated the buffer.
      }
      byte[] bytes = delegate.decompress(page, paddedLength, destination, buffers);
      findPadding(ByteBuffer.wrap(bytes, 0, paddedLength), failure);
      return bytes;
    }

    @Override
    public String getName() {
      return delegate.getName();
    }
  }

  /**
   * Returns the offset of fastparquet's padding, or throws {@code failure}. Hardwood accepts PLAIN
   * values only if they fill their bytes exactly, so a page cannot decode both with and without it.
   */
  private static int findPadding(ByteBuffer bytes, ParquetReadException failure) {
    int offset = bytes.limit() - PADDING_LENGTH;
    if (offset < 0 || bytes.getLong(offset) != 0) {
      throw failure;
    }
    return offset;
  }

  private static void checkCrc(DataPage page) {
    PageHeader header = page.header();
    if (header.crc() != null) {
      var crc = new CRC32();
      crc.update(page.body());
      if ((int) crc.getValue() != header.crc()) {
        throw new ParquetReadException(
            "a page differs from its CRC; copy or export the file again");
      }
    }
  }

  private byte[] decompressPage(DataPage page) {
    checkCrc(page);
    PageHeader header = page.header();
    int length = header.uncompressedPageSize();
    CodecExpansion.requireWithinExpansion(
        "uncompressed_page_size", chunk.codec(), header.compressedPageSize(), length);
    return ParquetLz4Decompressor.FACTORY
        .getDecompressor(chunk.codec())
        .decompress(page.body(), length, new byte[length], null);
  }
}
