package io.roost.storage.publish;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.metadata.VersionRecord;
import org.jspecify.annotations.Nullable;

/**
 * What the history holds of a load id.
 *
 * <p>Invariant: a stored id wins at most one version. An addition that a rollback undid is
 * therefore applied again under a stored id that every process derives from the undone version.
 *
 * @param loadId the caller's id
 * @param storedId the id under which the load is recorded
 * @param committed the version that {@code storedId} has won, or null
 * @param undone the version that {@code loadId} won, if a rollback has undone it
 */
record LoadLookup(
    String loadId,
    String storedId,
    @Nullable VersionRecord committed,
    @Nullable VersionRecord undone) {
  static LoadLookup createUnused(String loadId) {
    return new LoadLookup(loadId, loadId, null, null);
  }

  LoadLookup withCommitted(@Nullable VersionRecord record) {
    return new LoadLookup(loadId, storedId, record, undone);
  }

  /** Continues a look-up after {@code storedId} was found in the undone {@code record}. */
  LoadLookup withUndone(VersionRecord record) {
    return new LoadLookup(
        loadId, loadId + "~" + record.version(), null, undone == null ? record : undone);
  }

  /** Returns whether {@code loadId} has won a version, undone or not. */
  boolean hasWon() {
    return committed != null || undone != null;
  }

  /**
   * Fails if the load was undone, unless it is the same addition.
   *
   * @param update null if the load is no update
   */
  void checkReplay(@Nullable IdUpdate update) {
    if (undone == null) {
      return;
    }
    if (update == null || update.hasRemoval()) {
      throw createUndoneError(undone);
    }
    if (!update.matchesLoad(undone, loadId)) {
      throw createReuseError(undone);
    }
  }

  RoostException createUndoneError(VersionRecord record) {
    return new RoostException(
        ErrorCode.CONFLICT,
        "load id %s published %s@%d, which a rollback has undone; use a new load id to publish it again"
            .formatted(loadId, record.segment(), record.version()));
  }

  RoostException createReuseError(VersionRecord record) {
    return new RoostException(
        ErrorCode.INVALID_ARGUMENT,
        "load id %s already published %s@%d with other content"
            .formatted(loadId, record.segment(), record.version()));
  }
}
