package io.roost.cache.load;

/** One page's entry in a verified directory. {@code offset} is its position in the object. */
public record PageEntry(int firstKey, int lastKey, int offset, int length, int checksum) {}
