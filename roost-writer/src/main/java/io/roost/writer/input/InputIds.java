package io.roost.writer.input;

import io.roost.bitmap.IdSet;

/**
 * The content of an input.
 *
 * @param rowCount the number of ids read, including duplicates
 */
public record InputIds(IdSet ids, long rowCount) {}
