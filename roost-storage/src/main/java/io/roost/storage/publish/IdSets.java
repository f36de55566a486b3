package io.roost.storage.publish;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.IdSetBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Set operations on sets in memory. */
final class IdSets {
  private IdSets() {}

  /** Adds {@code ids} to {@code builder}, and builds it. */
  static IdSet buildUnion(IdSetBuilder builder, IdSet ids) {
    try {
      builder.addAll(ids);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return builder.build();
  }

  /** Returns the {@code ids} that are in none of {@code excluded}. */
  static IdSet subtractIds(IdSet ids, IdSet... excluded) {
    var builder = new IdSetBuilder();
    try {
      builder.addAll(ids);
      for (IdSet other : excluded) {
        builder.removeAll(other);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return builder.build();
  }
}
