package io.roost.writer.input;

import dev.hardwood.internal.DecodeBuffers;
import dev.hardwood.internal.compression.Decompressor;
import dev.hardwood.internal.compression.DecompressorFactory;
import dev.hardwood.metadata.CompressionCodec;
import dev.hardwood.reader.ParquetReadException;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/**
 * Decodes Parquet's codec LZ4, which is Hadoop's framing or, from some writers, one raw block.
 * Hardwood's own decoder returns wrong values for some valid pages: see
 * journal/bugs/parquet-hadoop-lz4.md.
 */
final class ParquetLz4Decompressor implements Decompressor {
  /** All codecs. Without a libdeflate pool, every host decodes gzip with the JDK. */
  static final DecompressorFactory FACTORY =
      new DecompressorFactory(null) {
        @Override
        public Decompressor getDecompressor(CompressionCodec codec) {
          return codec == CompressionCodec.LZ4
              ? new ParquetLz4Decompressor()
              : super.getDecompressor(codec);
        }
      };

  private ParquetLz4Decompressor() {}

  @Override
  public byte[] decompress(ByteBuffer page, int length, byte[] destination, DecodeBuffers buffers) {
    try {
      if (decompressFrames(page.slice(), ByteBuffer.wrap(destination, 0, length))
          || decompressBlock(page, ByteBuffer.wrap(destination, 0, length)) == length) {
        return destination;
      }
    } catch (LZ4Exception failure) {
      throw new ParquetReadException("an LZ4 page is damaged: " + failure.getMessage());
    }
    throw new ParquetReadException("an LZ4 page is damaged: expected " + length + " bytes");
  }

  /**
   * Returns whether {@code input} consists of Hadoop's frames, and they fill {@code output}. A
   * frame is its uncompressed length and one or more blocks, each preceded by its compressed
   * length.
   */
  private static boolean decompressFrames(ByteBuffer input, ByteBuffer output) {
    try {
      while (input.hasRemaining()) {
        ByteBuffer frame = consumeBytes(output, input.getInt());
        while (frame.hasRemaining()) {
          frame.position(
              frame.position() + decompressBlock(consumeBytes(input, input.getInt()), frame));
        }
      }
      return !output.hasRemaining();
    } catch (BufferUnderflowException | IndexOutOfBoundsException | LZ4Exception _) {
      return false;
    }
  }

  private static int decompressBlock(ByteBuffer block, ByteBuffer output) {
    return LZ4Factory.fastestInstance()
        .safeDecompressor()
        .decompress(
            block,
            block.position(),
            block.remaining(),
            output,
            output.position(),
            output.remaining());
  }

  private static ByteBuffer consumeBytes(ByteBuffer buffer, int length) {
    ByteBuffer bytes = buffer.slice(buffer.position(), length);
    buffer.position(buffer.position() + length);
    return bytes;
  }

  @Override
  public String getName() {
    return "LZ4";
  }
}
