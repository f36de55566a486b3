package io.roost.cache.memory;

import io.roost.bitmap.Page;

/**
 * The encoding of {@link StoredPage#location}. From the lowest bit: the page's form, its offset in
 * its region in 8-byte words, the region's index, and the region's generation. So a location tells
 * a probe all that it needs, and the probe reads no other field of the page's record.
 */
final class Locations {
  static final int MAX_REGION_BYTES = 8 << 20;
  static final int MAX_REGION_COUNT = 1 << 17;

  // The forms between these are one to four consecutive bitmaps. None is 0.
  static final int STORED_FORM = 1;
  static final int ELIAS_FANO_FORM = 7;

  private static final int FORM_MASK = 7;
  private static final int REGION_SHIFT = 23;
  private static final int GENERATION_SHIFT = 40;

  private Locations() {}

  /** {@code offset} must be a multiple of 8. */
  static long encode(int generation, int regionIndex, int offset, int form) {
    return ((long) generation << GENERATION_SHIFT)
        | ((long) regionIndex << REGION_SHIFT)
        | offset
        | form;
  }

  static int getForm(long location) {
    return (int) location & FORM_MASK;
  }

  static int getRegionIndex(long location) {
    return (int) (location >>> REGION_SHIFT) & (MAX_REGION_COUNT - 1);
  }

  static long getAddress(long location, long regionBytes) {
    return getRegionIndex(location) * regionBytes + (location & (MAX_REGION_BYTES - 1 - FORM_MASK));
  }

  /** Returns 0 if {@code location} belongs to {@code generation} of its region. */
  static long compareGeneration(long location, int generation) {
    return (location ^ ((long) generation << GENERATION_SHIFT)) >>> GENERATION_SHIFT;
  }

  /** Returns the offset of the first bitmap, after the header and the index of the chunks. */
  static int getBitmapOffset(int form) {
    return Page.getEntryOffset(form - STORED_FORM);
  }

  /** Returns the address of the byte with the bit of {@code id}, in a page of bitmaps. */
  static long getBitmapByteAddress(long pageAddress, int form, int firstKey, int id) {
    return pageAddress + getBitmapOffset(form) + ((id - (firstKey << 16)) >>> 3);
  }
}
