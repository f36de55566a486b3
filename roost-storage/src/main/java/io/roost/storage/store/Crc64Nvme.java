package io.roost.storage.store;

import java.nio.ByteBuffer;
import java.util.stream.LongStream;
import software.amazon.awssdk.checksums.SdkChecksum;

/** Amazon S3's default checksum, which the SDK computes only with its native library. */
final class Crc64Nvme implements SdkChecksum {
  private static final long REFLECTED_POLYNOMIAL = 0x9A6C9329AC4BC9B5L;
  private static final long[] TABLE =
      LongStream.range(0, 256).map(Crc64Nvme::computeTableEntry).toArray();

  private long state = -1;
  private long markedState = -1;

  @Override
  public void update(int value) {
    state = TABLE[((int) state ^ value) & 0xFF] ^ (state >>> Byte.SIZE);
  }

  @Override
  public void update(byte[] bytes, int offset, int length) {
    for (int index = offset; index < offset + length; index++) {
      update(bytes[index]);
    }
  }

  @Override
  public long getValue() {
    return ~state;
  }

  @Override
  public byte[] getChecksumBytes() {
    return ByteBuffer.allocate(Long.BYTES).putLong(getValue()).array();
  }

  @Override
  public void mark(int readLimit) {
    markedState = state;
  }

  @Override
  public void reset() {
    state = markedState;
  }

  private static long computeTableEntry(long index) {
    long entry = index;
    for (int bit = 0; bit < Byte.SIZE; bit++) {
      entry = (entry >>> 1) ^ ((entry & 1) * REFLECTED_POLYNOMIAL);
    }
    return entry;
  }
}
