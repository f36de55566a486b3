package io.roost.bitmap;

import static io.roost.bitmap.LittleEndian.U32;

import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The verified list of an object's pages, in key order. Immutable, on the heap, 16 bytes a page.
 *
 * <p>A page's first and last keys are those of chunks that it really holds. A key that lies in no
 * page's range is therefore empty, and the empty set has no pages.
 */
public final class PageDirectory {
  /** The bytes "RDIR". */
  private static final int MAGIC = 0x52494452;

  private static final int HEADER_LENGTH = 8;
  private static final int KEYS_FIELD = 0;
  private static final int END_OFFSET_FIELD = 1;
  private static final int CHECKSUM_FIELD = 2;
  private static final int CARDINALITY_FIELD = 3;
  private static final int FIELD_COUNT = 4;

  /** The bytes of one page's entry, stored and on the heap. */
  public static final int ENTRY_LENGTH = FIELD_COUNT * Integer.BYTES;

  /** The length of the directory and footer of an object with one page for every key. */
  public static final int MAX_TAIL_LENGTH =
      HEADER_LENGTH + (ENTRY_LENGTH << Short.SIZE) + ObjectFormat.FOOTER_LENGTH;

  /** This object and the header of its array. */
  private static final int HEAP_OVERHEAD = 40;

  private final int[] entries;
  private final int firstOffset;
  private final boolean isSlice;

  private PageDirectory(int[] entries, int firstOffset, boolean isSlice) {
    this.firstOffset = firstOffset;
    this.isSlice = isSlice;
    this.entries = entries;
  }

  /**
   * Verifies and copies a directory.
   *
   * @param bytes starts with the object's bytes at {@code descriptor.directoryOffset()}; anything
   *     past {@code descriptor.directoryLength()} is ignored
   * @throws CorruptDataException if the bytes do not match {@code descriptor}
   */
  public static PageDirectory parse(ObjectDescriptor descriptor, MemorySegment bytes) {
    PageDirectory directory =
        decodeEntries(bytes, descriptor.directoryLength(), descriptor.directoryChecksum());
    directory.validateEntries(descriptor);
    return directory;
  }

  /**
   * Derives an object's descriptor from the footer and directory in {@code tail}, its bytes from
   * {@code tailOffset} on. Unlike a pointer's descriptor, it cannot show that the bytes belong to
   * another object.
   */
  public static ObjectDescriptor readDescriptor(MemorySegment tail, int tailOffset) {
    int objectLength = Math.toIntExact(tailOffset + tail.byteSize());
    long footerOffset = tail.byteSize() - ObjectFormat.FOOTER_LENGTH;
    int offset = footerOffset < 0 ? -1 : tail.get(U32, footerOffset);
    if (offset < tailOffset || offset - tailOffset > footerOffset) {
      throw new CorruptDataException("object of " + objectLength + " bytes has no valid footer");
    }
    int length = tail.get(U32, footerOffset + Integer.BYTES);
    int checksum = tail.get(U32, footerOffset + 2 * Integer.BYTES);
    PageDirectory directory = decodeEntries(tail.asSlice(offset - tailOffset), length, checksum);
    int pageCount = directory.getPageCount();
    return new ObjectDescriptor(
        objectLength,
        offset,
        length,
        checksum,
        IntStream.range(0, pageCount).mapToLong(directory::getCardinality).sum(),
        pageCount == 0 ? 0 : directory.getFirstKey(0),
        pageCount == 0 ? 0 : directory.getLastKey(pageCount - 1));
  }

  /**
   * Derives and verifies the directory of an object that has one page or none, from that page.
   *
   * @throws CorruptDataException if {@code page}, which is empty for none, is not the object's
   */
  public static PageDirectory deriveFromPage(ObjectDescriptor descriptor, MemorySegment page) {
    byte[] entry =
        encodeEntry(
            descriptor.firstKey(),
            descriptor.lastKey(),
            ObjectFormat.HEADER_LENGTH + (int) page.byteSize(),
            Checksums.computeChecksum(page),
            (int) descriptor.cardinality());
    byte[] bytes = Arrays.copyOf(encodeHeader(), HEADER_LENGTH + ENTRY_LENGTH);
    System.arraycopy(entry, 0, bytes, HEADER_LENGTH, ENTRY_LENGTH);
    return parse(descriptor, MemorySegment.ofArray(bytes));
  }

  /** Returns the number of pages of the object that {@code descriptor} describes. */
  public static int countPages(ObjectDescriptor descriptor) {
    return (descriptor.directoryLength() - HEADER_LENGTH) / ENTRY_LENGTH;
  }

  private static PageDirectory decodeEntries(MemorySegment bytes, int length, int checksum) {
    if (length < HEADER_LENGTH || (length - HEADER_LENGTH) % ENTRY_LENGTH != 0) {
      throw new CorruptDataException(
          "directoryLength is " + length + ", expected 8 plus a multiple of 16");
    }
    checkField("length", Math.min(bytes.byteSize(), length), length);
    Checksums.verifyChecksum("page directory", bytes.asSlice(0, length), checksum);
    checkField("magic number", bytes.get(U32, 0), MAGIC);
    int version = bytes.get(U32, Integer.BYTES);
    if (version != ObjectFormat.VERSION) {
      throw new CorruptDataException(
          "object has format version %d, but this release reads only version %d"
              .formatted(version, ObjectFormat.VERSION));
    }
    return new PageDirectory(
        bytes.asSlice(HEADER_LENGTH, length - HEADER_LENGTH).toArray(U32),
        ObjectFormat.HEADER_LENGTH,
        false);
  }

  /**
   * Returns a copy that lists only the pages overlapping {@code firstKey..lastKey}, from index 0.
   */
  public PageDirectory slice(int firstKey, int lastKey) {
    int start = findCeilingPage(firstKey);
    int end = findCeilingPage(lastKey) + (findPage(lastKey) < 0 ? 0 : 1);
    return new PageDirectory(
        Arrays.copyOfRange(entries, start * FIELD_COUNT, end * FIELD_COUNT),
        getOffset(start),
        true);
  }

  /** Returns whether this is a {@link #slice}, which says nothing about keys outside its range. */
  public boolean isSlice() {
    return isSlice;
  }

  public int getPageCount() {
    return entries.length / FIELD_COUNT;
  }

  /** Returns the key of the page's first chunk. */
  public int getFirstKey(int pageIndex) {
    return getField(pageIndex, KEYS_FIELD) & 0xFFFF;
  }

  /** Returns the key of the page's last chunk. */
  public int getLastKey(int pageIndex) {
    return getField(pageIndex, KEYS_FIELD) >>> 16;
  }

  /** Returns the page's offset in the object, or the end of all pages for the page count. */
  public int getOffset(int pageIndex) {
    return pageIndex == 0 ? firstOffset : getField(pageIndex - 1, END_OFFSET_FIELD);
  }

  public int getLength(int pageIndex) {
    return getField(pageIndex, END_OFFSET_FIELD) - getOffset(pageIndex);
  }

  public int getChecksum(int pageIndex) {
    return getField(pageIndex, CHECKSUM_FIELD);
  }

  /** Returns the number of ids in the page, which is below 2^28. */
  public int getCardinality(int pageIndex) {
    return getField(pageIndex, CARDINALITY_FIELD);
  }

  /** Returns the index of the page whose key range holds {@code key}, or -1 if there is none. */
  public int findPage(int key) {
    int pageIndex = findCeilingPage(key);
    return pageIndex < getPageCount() && getFirstKey(pageIndex) <= key ? pageIndex : -1;
  }

  /** Returns the first page whose last key is at least {@code key}, or the page count if none. */
  public int findCeilingPage(int key) {
    int low = 0;
    int high = getPageCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getLastKey(middle) < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the heap memory that this directory retains. */
  public int getHeapBytes() {
    return HEAP_OVERHEAD + entries.length * Integer.BYTES;
  }

  /**
   * Writes this directory, which is no slice, to its position in a copy of the object that starts
   * at {@code startOffset}. From offset 0 it writes the object's header too.
   */
  public void writeMetadata(int startOffset, MemorySegment destination) {
    if (startOffset == 0) {
      destination.copyFrom(MemorySegment.ofArray(ObjectFormat.encodeHeader()));
    }
    MemorySegment bytes = destination.asSlice((long) getOffset(getPageCount()) - startOffset);
    bytes.copyFrom(MemorySegment.ofArray(encodeHeader()));
    MemorySegment.copy(entries, 0, bytes, U32, HEADER_LENGTH, entries.length);
  }

  public static byte[] encodeHeader() {
    return LittleEndian.encodeInts(MAGIC, ObjectFormat.VERSION);
  }

  public static byte[] encodeEntry(
      int firstKey, int lastKey, int endOffset, int checksum, int cardinality) {
    return LittleEndian.encodeInts(firstKey | (lastKey << 16), endOffset, checksum, cardinality);
  }

  private int getField(int pageIndex, int field) {
    return entries[pageIndex * FIELD_COUNT + field];
  }

  private void validateEntries(ObjectDescriptor descriptor) {
    int pageCount = getPageCount();
    int previousKey = -1;
    long cardinality = 0;
    for (int i = 0; i < pageCount; i++) {
      int length = getLength(i);
      if (getFirstKey(i) <= previousKey
          || getLastKey(i) < getFirstKey(i)
          || getOffset(i + 1) < 0
          || length <= Page.HEADER_LENGTH
          || length > Page.MAX_LENGTH
          || length % Page.ALIGNMENT != 0
          || getCardinality(i) <= 0) {
        throw new CorruptDataException(
            "page directory entry %d is invalid: keys %d..%d after key %d, length %d, cardinality %d"
                .formatted(
                    i, getFirstKey(i), getLastKey(i), previousKey, length, getCardinality(i)));
      }
      previousKey = getLastKey(i);
      cardinality += getCardinality(i);
    }
    checkField("cardinality", cardinality, descriptor.cardinality());
    checkField("first key", pageCount == 0 ? 0 : getFirstKey(0), descriptor.firstKey());
    checkField("last key", Math.max(previousKey, 0), descriptor.lastKey());
    long pagesEnd = getOffset(pageCount);
    checkField("end offset", pagesEnd, descriptor.directoryOffset());
    checkField(
        "object length",
        pagesEnd + descriptor.directoryLength() + ObjectFormat.FOOTER_LENGTH,
        descriptor.length());
  }

  private static void checkField(String name, long actual, long expected) {
    if (actual != expected) {
      throw new CorruptDataException(
          "page directory has %s %d, expected %d".formatted(name, actual, expected));
    }
  }
}
