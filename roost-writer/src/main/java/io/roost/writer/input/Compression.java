package io.roost.writer.input;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.regex.Pattern;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.compress.compressors.zstandard.ZstdUtils;

/** Decompresses gzip and zstd, whose signatures cannot start a valid uncompressed input. */
final class Compression {
  private static final Pattern EXTENSION = Pattern.compile("(?i)\\.(gz|gzip|zstd?)$");

  private Compression() {}

  static String removeExtension(String fileName) {
    return EXTENSION.matcher(fileName).replaceFirst("");
  }

  /** Returns the decompressed content, or {@code input} itself if it is not compressed. */
  static InputStream decompress(String fileName, BufferedInputStream input, BufferLimit windows)
      throws IOException {
    byte[] signature = Signature.peekBytes(input);
    if (GzipCompressorInputStream.matches(signature, signature.length)) {
      // The JDK's GZIPInputStream reports a damaged header of a later member as the end of input.
      return GzipCompressorInputStream.builder()
          .setInputStream(input)
          .setDecompressConcatenated(true)
          .get();
    }
    if (ZstdUtils.matches(signature, signature.length)) {
      return new ZstdStream(input, windows);
    }
    // The extension of a Parquet file may name the codec of its pages.
    if (EXTENSION.matcher(fileName).find() && !Signature.PARQUET.matches(signature)) {
      throw new IOException("the content has no gzip or zstd signature");
    }
    return input;
  }
}
