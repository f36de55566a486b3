package io.roost.writer.input;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.apache.commons.io.IOUtils;

/**
 * A part whose bytes are verified against Hadoop's {@code .NAME.crc} file. That has a magic number,
 * the chunk length and one CRC-32 per chunk. A file of that name with other content is ignored.
 */
final class ChecksummedPart implements SeekablePart {
  private static final int MAGIC = 0x63726300;
  private static final int HEADER_LENGTH = 8;
  private static final int BLOCK_LENGTH = 64 << 10;
  private static final int MAX_CHUNK_LENGTH = 4 << 20;

  private final SeekablePart part;
  private final SeekablePart checksums;
  private int cachedChunkLength = -1;

  ChecksummedPart(SeekablePart part, SeekablePart checksums) {
    this.part = part;
    this.checksums = checksums;
  }

  static String getChecksumPath(String partPath) {
    int nameIndex = partPath.lastIndexOf('/') + 1;
    return partPath.substring(0, nameIndex) + "." + partPath.substring(nameIndex) + ".crc";
  }

  static boolean isChecksumFile(SeekablePart file) throws IOException {
    return file.getLength() >= HEADER_LENGTH
        && ByteBuffer.wrap(file.readRange(0, Integer.BYTES)).getInt() == MAGIC;
  }

  @Override
  public InputStream openStream() throws IOException {
    int chunkLength = readChunkLength();
    InputStream content = part.openStream();
    if (chunkLength == 0) {
      return content;
    }
    InputStream sums;
    try {
      sums = checksums.openStream();
    } catch (IOException failure) {
      content.close();
      throw failure;
    }
    return new BlockStream() {
      private long offset;

      @Override
      protected ByteBuffer readBlock() throws IOException {
        byte[] bytes = content.readNBytes(Math.ceilDiv(BLOCK_LENGTH, chunkLength) * chunkLength);
        if (offset == 0 && bytes.length > 0) {
          sums.skipNBytes(HEADER_LENGTH);
        }
        verifyChunks(
            offset,
            bytes,
            IOUtils.toByteArray(sums, Math.ceilDiv(bytes.length, chunkLength) * Integer.BYTES));
        offset += bytes.length;
        return ByteBuffer.wrap(bytes);
      }

      @Override
      public void close() throws IOException {
        IOUtils.close(content, sums);
      }
    };
  }

  @Override
  public byte[] readRange(long offset, int length) throws IOException {
    int chunkLength = readChunkLength();
    if (chunkLength == 0) {
      return part.readRange(offset, length);
    }
    long start = offset / chunkLength * chunkLength;
    long end = Math.min(Math.ceilDiv(offset + length, chunkLength) * chunkLength, getLength());
    byte[] bytes = part.readRange(start, Math.toIntExact(end - start));
    verifyChunks(
        start,
        bytes,
        checksums.readRange(
            HEADER_LENGTH + start / chunkLength * Integer.BYTES,
            Math.ceilDiv(bytes.length, chunkLength) * Integer.BYTES));
    return Arrays.copyOfRange(bytes, (int) (offset - start), (int) (offset - start) + length);
  }

  /** Returns 0 unless the checksums are Hadoop's. Throws if they belong to another length. */
  private synchronized int readChunkLength() throws IOException {
    if (cachedChunkLength < 0) {
      int length = 0;
      if (isChecksumFile(checksums)) {
        length = ByteBuffer.wrap(checksums.readRange(Integer.BYTES, Integer.BYTES)).getInt();
        if (length <= 0
            || length > MAX_CHUNK_LENGTH
            || checksums.getLength()
                != HEADER_LENGTH + Math.ceilDiv(getLength(), length) * Integer.BYTES) {
          throw createMismatchError("its length of " + getLength() + " bytes");
        }
      }
      cachedChunkLength = length;
    }
    return cachedChunkLength;
  }

  private void verifyChunks(long offset, byte[] bytes, byte[] sums) throws IOException {
    int chunkLength = readChunkLength();
    ByteBuffer expected = ByteBuffer.wrap(sums);
    for (int start = 0; start < bytes.length; start += chunkLength) {
      var crc = new CRC32();
      crc.update(bytes, start, Math.min(chunkLength, bytes.length - start));
      if ((int) crc.getValue() != expected.getInt()) {
        throw createMismatchError("the chunk at offset " + (offset + start));
      }
    }
  }

  private IOException createMismatchError(String subject) {
    return new IOException(
        "%s does not match %s; copy or export the part again or, if you edited it, delete that file"
            .formatted(subject, checksums.getName()));
  }

  @Override
  public String getName() {
    return part.getName();
  }

  @Override
  public long getLength() {
    return part.getLength();
  }

  @Override
  public Instant getLastModified() {
    return part.getLastModified();
  }

  @Override
  public void verifyComplete() throws IOException {
    part.verifyComplete();
  }

  @Override
  public InputFormat getDefaultFormat() {
    return part.getDefaultFormat();
  }
}
