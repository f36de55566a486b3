package io.roost.protocol;

/** One part of a split result: an id range and the number of result ids in it. */
public record ResultPart(IdRange range, long count) {}
