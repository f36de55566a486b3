package io.roost.bitmap;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** A whole segment object in memory, with every byte verified. Thread-safe. */
public final class SegmentObject implements IdSet {
  private final ObjectDescriptor descriptor;
  private final PageDirectory directory;
  private final MemorySegment bytes;

  private SegmentObject(ObjectDescriptor descriptor, PageDirectory directory, MemorySegment bytes) {
    this.descriptor = descriptor;
    this.directory = directory;
    this.bytes = bytes;
  }

  /**
   * Verifies an object. The result reads {@code bytes} in place, so they must not change.
   *
   * @throws CorruptDataException if any byte does not match {@code descriptor}
   */
  public static SegmentObject parse(ObjectDescriptor descriptor, MemorySegment bytes) {
    if (bytes.byteSize() != descriptor.length()
        || Integer.compareUnsigned(descriptor.directoryOffset(), descriptor.length()) > 0) {
      throw new CorruptDataException(
          "object of %d bytes does not match %s".formatted(bytes.byteSize(), descriptor));
    }
    var directory = PageDirectory.parse(descriptor, bytes.asSlice(descriptor.directoryOffset()));
    verifyHeader(bytes);
    verifyFooter(descriptor, bytes);
    for (int i = 0; i < directory.getPageCount(); i++) {
      Page.verify(bytes, directory.getOffset(i), directory.getLength(i), directory.getChecksum(i));
    }
    return new SegmentObject(descriptor, directory, bytes);
  }

  /** Throws {@link CorruptDataException} unless {@code bytes} starts with an object's header. */
  public static void verifyHeader(MemorySegment bytes) {
    verifyBytes("header", bytes, 0, ObjectFormat.encodeHeader());
  }

  /** Throws {@link CorruptDataException} unless {@code bytes} ends with the object's footer. */
  public static void verifyFooter(ObjectDescriptor descriptor, MemorySegment bytes) {
    verifyBytes(
        "footer",
        bytes.asSlice(bytes.byteSize() - ObjectFormat.FOOTER_LENGTH),
        descriptor.length() - ObjectFormat.FOOTER_LENGTH,
        ObjectFormat.encodeFooter(descriptor));
  }

  /** Encodes {@code ids} as an object on the heap. */
  public static SegmentObject encode(IdSet ids) {
    var output = new ByteArrayOutputStream();
    try {
      ObjectDescriptor descriptor = ObjectEncoder.encode(ids, output);
      return parse(descriptor, MemorySegment.ofArray(output.toByteArray()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Encodes {@code ids} into {@code bytes}, and verifies them against {@code expected}. */
  public static SegmentObject encode(IdSet ids, ObjectDescriptor expected, MemorySegment bytes) {
    ByteBuffer buffer = bytes.asByteBuffer();
    var output =
        new OutputStream() {
          @Override
          public void write(int value) {
            buffer.put((byte) value);
          }

          @Override
          public void write(byte[] source, int offset, int length) {
            buffer.put(source, offset, length);
          }
        };
    try {
      ObjectEncoder.encode(ids, output);
      return parse(expected, bytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public ObjectDescriptor getDescriptor() {
    return descriptor;
  }

  public PageDirectory getDirectory() {
    return directory;
  }

  public MemorySegment getBytes() {
    return bytes;
  }

  /** Returns whether the set holds the unsigned {@code id}. */
  public boolean contains(int id) {
    int pageIndex = directory.findPage(id >>> 16);
    return pageIndex >= 0 && Page.contains(bytes, directory.getOffset(pageIndex), id);
  }

  /** Writes the chunk {@code key} to {@code words}, or returns false if it has no ids. */
  public boolean decodeChunk(int key, long[] words) {
    int pageIndex = directory.findPage(key);
    int chunkIndex =
        pageIndex < 0 ? -1 : Page.findChunk(bytes, directory.getOffset(pageIndex), key);
    if (chunkIndex >= 0) {
      Page.decodeWords(bytes, directory.getOffset(pageIndex), chunkIndex, words);
    }
    return chunkIndex >= 0;
  }

  @Override
  public long getCardinality() {
    return descriptor.cardinality();
  }

  @Override
  public void writeTo(ChunkSink sink) throws IOException {
    var decoder = new PageDecoder();
    for (int i = 0; i < directory.getPageCount(); i++) {
      decoder.writePage(bytes, directory.getOffset(i), sink);
    }
  }

  /** {@code bytes} starts at {@code offset} of the object. */
  private static void verifyBytes(String name, MemorySegment bytes, int offset, byte[] expected) {
    long index = bytes.asSlice(0, expected.length).mismatch(MemorySegment.ofArray(expected));
    if (index >= 0) {
      throw new CorruptDataException(
          "object %s is corrupt at offset %d".formatted(name, offset + index));
    }
  }
}
