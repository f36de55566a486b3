package io.roost.bitmap;

/**
 * What a pointer records about a segment object: the start of its checksum chain.
 *
 * @param length the object's size in bytes
 * @param directoryOffset the byte offset of the page directory
 * @param directoryLength the page directory's size in bytes
 * @param directoryChecksum the CRC32C of the page directory
 * @param cardinality the number of ids, up to 2^32
 * @param firstKey the lowest chunk key, or 0 for an empty set
 * @param lastKey the highest chunk key, or 0 for an empty set
 */
public record ObjectDescriptor(
    int length,
    int directoryOffset,
    int directoryLength,
    int directoryChecksum,
    long cardinality,
    int firstKey,
    int lastKey) {}
