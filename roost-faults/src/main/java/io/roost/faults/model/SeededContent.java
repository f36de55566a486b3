package io.roost.faults.model;

import java.nio.ByteBuffer;
import java.util.Arrays;
import org.roaringbitmap.BitmapContainer;
import org.roaringbitmap.RoaringBitmap;

/**
 * Ids that are a pure function of a seed. Two seeds disagree on about half of the ids, so an answer
 * from the wrong version, chunk or offset is soon detected.
 */
public record SeededContent(Segment segment, long seed) implements Content {
  private static final int WORDS_PER_CHUNK = 1024;

  /** A seed with this low byte gives about one id in each chunk. */
  private static final int SPARSE_SEED_BYTE = 0xC5;

  /** Returns a seed with so few ids that adding or removing them writes a change set. */
  public static long createSparseSeed(long randomBits) {
    return (randomBits << Byte.SIZE) | SPARSE_SEED_BYTE;
  }

  @Override
  public boolean coversChunk(int key) {
    return segment.coversChunk(key);
  }

  @Override
  public long getWord(int wordIndex) {
    int key = wordIndex / WORDS_PER_CHUNK;
    if (!coversChunk(key)) {
      return 0;
    }
    long chunkHash = Oracle.updateDigest(seed, key);
    long wordHash = Oracle.updateDigest(chunkHash, wordIndex);
    if ((seed & 0xFF) == SPARSE_SEED_BYTE) {
      return wordHash >>> 54 == 0 ? 1L << wordHash : 0;
    }
    // The cases give empty, full, nearly empty, array, run and bitmap chunks.
    return switch ((int) (chunkHash & 15)) {
      case 0 -> 0;
      case 1 -> -1L;
      case 2 -> wordHash >>> 55 == 0 ? 1L << wordHash : 0;
      case 3, 4 -> 1L << wordHash | 1L << (wordHash >>> 6) | 1L << (wordHash >>> 12);
      case 5, 6 -> Oracle.updateDigest(chunkHash, wordIndex / 4) >> 63;
      default -> wordHash;
    };
  }

  /** Returns the ids in the portable Roaring format. */
  public byte[] encodeRoaring() {
    var bitmap = new RoaringBitmap();
    for (int key = 0; key < 65_536; key++) {
      if (coversChunk(key)) {
        int firstWordIndex = key * WORDS_PER_CHUNK;
        long[] words = new long[WORDS_PER_CHUNK];
        Arrays.setAll(words, index -> getWord(firstWordIndex + index));
        var container = new BitmapContainer(words, -1).repairAfterLazy();
        if (!container.isEmpty()) {
          bitmap.append((char) key, container.runOptimize());
        }
      }
    }
    ByteBuffer buffer = ByteBuffer.allocate(bitmap.serializedSizeInBytes());
    bitmap.serialize(buffer);
    return buffer.array();
  }
}
