package io.roost.writer.input;

import io.roost.bitmap.IdSet;
import java.util.List;

/**
 * The content of an input.
 *
 * @param rowCount the number of ids read, including duplicates
 * @param emptyInputNames the inputs that have no ids, except valid empty parts of an export
 */
public record InputIds(IdSet ids, long rowCount, List<String> emptyInputNames) {
  public InputIds(IdSet ids, long rowCount) {
    this(ids, rowCount, List.of());
  }
}
