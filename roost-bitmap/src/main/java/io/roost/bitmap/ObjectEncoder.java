package io.roost.bitmap;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/**
 * Streams a segment object to an output stream. Equal sets give equal bytes. Not thread-safe.
 *
 * <p>Invariant: a page is the largest aligned power-of-two range of keys whose chunks fit in {@link
 * Page#MAX_LENGTH}. The pending chunks always fit in one page, and all lie in the largest aligned
 * range that excludes the previous page. A new chunk that leaves this range or overflows the page
 * proves that the page ends at the largest aligned range that also excludes the new chunk. So one
 * page of look-ahead gives the same result as splitting the whole key space recursively.
 */
public final class ObjectEncoder implements ChunkSink {
  private final OutputStream output;
  private final PageBuffer pending = new PageBuffer();
  private final ContainerEncoder containerEncoder = new ContainerEncoder(this::reserveContainer);
  private final byte[] pageBytes = new byte[Page.MAX_LENGTH];
  private final ByteArrayOutputStream directory = new ByteArrayOutputStream();
  private int position;
  private int firstKey;

  /** The last key of the last written page. The initial value differs from every key in bit 31. */
  private int lastKey = -1;

  private long cardinality;
  private boolean finished;

  /** Creates an encoder that writes to {@code output}, and neither flushes nor closes it. */
  public ObjectEncoder(OutputStream output) {
    this.output = output;
    directory.writeBytes(PageDirectory.encodeHeader());
  }

  /** Writes {@code ids} to {@code output} as a whole object. */
  public static ObjectDescriptor encode(IdSet ids, OutputStream output) throws IOException {
    var encoder = new ObjectEncoder(output);
    ids.writeTo(encoder);
    return encoder.finish();
  }

  @Override
  public void writeWords(int key, long[] words) throws IOException {
    checkNotFinished();
    containerEncoder.writeWords(key, words);
  }

  @Override
  public void writeValues(int key, char[] values, int count) throws IOException {
    checkNotFinished();
    containerEncoder.writeValues(key, values, count);
  }

  /** Writes the last page, the directory and the footer. */
  public ObjectDescriptor finish() throws IOException {
    checkNotFinished();
    finished = true;
    writeHeaderOnce();
    if (pending.getChunkCount() > 0) {
      writePage(Character.SIZE);
    }
    byte[] directoryBytes = directory.toByteArray();
    var descriptor =
        new ObjectDescriptor(
            position + directoryBytes.length + ObjectFormat.FOOTER_LENGTH,
            position,
            directoryBytes.length,
            Checksums.computeChecksum(MemorySegment.ofArray(directoryBytes)),
            cardinality,
            firstKey,
            Math.max(lastKey, 0));
    output.write(directoryBytes);
    output.write(ObjectFormat.encodeFooter(descriptor));
    return descriptor;
  }

  private ByteBuffer reserveContainer(int key, ContainerType type, int chunkCardinality, int length)
      throws IOException {
    while (pending.getChunkCount() > 0) {
      int maxShift = getSeparatingShift(pending.getKey(0), lastKey);
      int shift = getSeparatingShift(pending.getKey(0), key);
      if (shift < maxShift && pending.hasCapacity(length)) {
        break;
      }
      writePage(Math.min(shift, maxShift));
    }
    return pending.reserveContainer(key, type, chunkCardinality, length);
  }

  /** Returns log2 of the largest aligned range that holds {@code key} but not {@code otherKey}. */
  private static int getSeparatingShift(int key, int otherKey) {
    return 31 - Integer.numberOfLeadingZeros(key ^ otherKey);
  }

  /** Writes the pending chunks in the first aligned range of {@code 2^shift} keys. */
  private void writePage(int shift) throws IOException {
    writeHeaderOnce();
    int pageFirstKey = pending.getKey(0);
    if (lastKey < 0) {
      firstKey = pageFirstKey;
    }
    int chunkCount = 0;
    int pageCardinality = 0;
    while (chunkCount < pending.getChunkCount()
        && pending.getKey(chunkCount) >>> shift == pageFirstKey >>> shift) {
      pageCardinality += pending.getCardinality(chunkCount++);
    }
    lastKey = pending.getKey(chunkCount - 1);
    cardinality += pageCardinality;

    MemorySegment page = MemorySegment.ofArray(pageBytes);
    int length = pending.drainPage(chunkCount, page);
    int checksum = Checksums.computeChecksum(page.asSlice(0, length));
    output.write(pageBytes, 0, length);
    position += length;
    directory.writeBytes(
        PageDirectory.encodeEntry(pageFirstKey, lastKey, position, checksum, pageCardinality));
  }

  private void writeHeaderOnce() throws IOException {
    if (position == 0) {
      output.write(ObjectFormat.encodeHeader());
      position = ObjectFormat.HEADER_LENGTH;
    }
  }

  private void checkNotFinished() {
    if (finished) {
      throw new IllegalStateException("finish() was already called on this encoder");
    }
  }
}
