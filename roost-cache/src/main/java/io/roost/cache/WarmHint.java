package io.roost.cache;

/**
 * Tells a reader to expect checks on part of a segment's current version.
 *
 * @param firstKey the first chunk key of the range, which lies inside one partition
 * @param lastKey the last chunk key of the range, inclusive
 * @param slot the placement slot of the range
 * @param hitRate the expected checks per second on the range
 */
public record WarmHint(String segment, int firstKey, int lastKey, int slot, float hitRate) {}
