package io.roost.storage.publish;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.IdSetBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Reduces a sequence of updates to one with the same result on every base. Not thread-safe. */
final class UpdateFold {
  private final IdSetBuilder addedIds = new IdSetBuilder();
  private final IdSetBuilder removedIds = new IdSetBuilder();
  private boolean hasAddition;
  private boolean hasRemoval;

  /** Appends an update that adds {@code added} and then removes {@code removed}. */
  void appendUpdate(IdSet added, IdSet removed) {
    try {
      addedIds.addAll(added);
      if (hasRemoval) {
        removedIds.removeAll(added);
      }
      removedIds.addAll(removed);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    hasAddition |= added.getCardinality() > 0;
    hasRemoval |= removed.getCardinality() > 0;
  }

  /** The result adds every id that an update added, and removes those that were last removed. */
  IdUpdate buildUpdate() {
    return IdUpdate.of(
        hasAddition || !hasRemoval ? addedIds.build() : null,
        hasRemoval ? removedIds.build() : null);
  }
}
