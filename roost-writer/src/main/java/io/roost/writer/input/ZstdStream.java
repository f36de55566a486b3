package io.roost.writer.input;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdDecompressCtx;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/** Decompresses zstd, and leases each frame's window before the native decoder allocates it. */
final class ZstdStream extends BlockStream {
  private static final int MAX_WINDOW_LENGTH = 128 << 20;
  private static final int BUFFER_LENGTH = 128 << 10;

  // The frame header, as RFC 8878 defines it.
  private static final int MAX_HEADER_LENGTH = 18;
  private static final int FLAGS_OFFSET = 4;
  private static final int WINDOW_OFFSET = 5;
  private static final int SINGLE_SEGMENT_FLAG = 0x20;

  private final InputStream source;
  private final BufferLimit windows;
  private final Arena arena = Arena.ofShared();
  private final ByteBuffer input = arena.allocate(BUFFER_LENGTH).asByteBuffer().limit(0);
  private final ByteBuffer output = arena.allocate(BUFFER_LENGTH).asByteBuffer();
  private ZstdDecompressCtx decoder = new ZstdDecompressCtx();
  private BufferLimit.Lease lease = () -> {};
  private long leasedLength;
  private boolean isAtFrameStart = true;

  ZstdStream(InputStream source, BufferLimit windows) {
    this.source = source;
    this.windows = windows;
  }

  @Override
  protected ByteBuffer readBlock() throws IOException {
    output.clear();
    while (output.position() == 0) {
      if (input.remaining() < MAX_HEADER_LENGTH) {
        input.compact();
        input.put(source.readNBytes(input.remaining())).flip();
      }
      boolean hasInput = input.hasRemaining();
      if (isAtFrameStart) {
        if (!hasInput) {
          break;
        }
        reserveWindow(parseWindowLength(input.slice().order(ByteOrder.LITTLE_ENDIAN)));
      }
      isAtFrameStart = decoder.decompressDirectByteBufferStream(output, input);
      if (!isAtFrameStart && !hasInput && output.position() == 0) {
        throw new EOFException();
      }
    }
    return output.flip();
  }

  /** Returns 0 for a skippable frame, and for a header that the decoder will reject. */
  private static long parseWindowLength(ByteBuffer frame) {
    if (frame.remaining() <= WINDOW_OFFSET || frame.getInt(0) != Zstd.magicNumber()) {
      return 0;
    }
    if ((frame.get(FLAGS_OFFSET) & SINGLE_SEGMENT_FLAG) != 0) {
      return Math.max(0, Zstd.getFrameContentSize(frame));
    }
    int descriptor = Byte.toUnsignedInt(frame.get(WINDOW_OFFSET));
    long base = 1024L << (descriptor >> 3);
    return base + base / 8 * (descriptor & 7);
  }

  private void reserveWindow(long length) throws IOException {
    if (length > MAX_WINDOW_LENGTH) {
      throw new IOException(
          "the zstd window exceeds the limit of 128 MiB; compress the file without zstd's --long");
    }
    if (length > leasedLength) {
      // Waiting with the smaller window could deadlock with another part.
      releaseWindow();
      decoder = new ZstdDecompressCtx();
      lease = windows.acquireLease(length);
      leasedLength = length;
    }
  }

  private void releaseWindow() {
    decoder.close();
    lease.close();
    lease = () -> {};
    leasedLength = 0;
  }

  @Override
  public void close() throws IOException {
    if (arena.scope().isAlive()) {
      releaseWindow();
      arena.close();
      source.close();
    }
  }
}
