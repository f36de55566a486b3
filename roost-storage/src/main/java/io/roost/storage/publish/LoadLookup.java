package io.roost.storage.publish;

import static java.util.Objects.requireNonNull;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.metadata.VersionRecord;
import org.jspecify.annotations.Nullable;

/**
 * What the history holds of a load id.
 *
 * <p>Invariant: a stored id wins at most one version. An addition that a rollback undid is
 * therefore applied again under a stored id that every process derives from the undone version, and
 * a load whose id another token has used under one that it derives from its own token's name.
 *
 * @param name the caller's id
 * @param storedId the id under which the load is recorded
 * @param committed the version that {@code storedId} has won, or null
 * @param undone the first version that the load won, if a rollback has undone it
 * @param undoneId the stored id in {@code undone}
 */
record LoadLookup(
    LoadName name,
    String storedId,
    @Nullable VersionRecord committed,
    @Nullable VersionRecord undone,
    @Nullable String undoneId) {

  static LoadLookup createUnused(String loadId) {
    return createUnused(new LoadName(loadId));
  }

  static LoadLookup createUnused(LoadName name) {
    return new LoadLookup(name, name.loadId(), null, null, null);
  }

  String loadId() {
    return name.loadId();
  }

  LoadLookup withCommitted(@Nullable VersionRecord record) {
    return new LoadLookup(name, storedId, record, undone, undoneId);
  }

  /** Continues a look-up after {@code storedId} was found in the undone {@code record}. */
  LoadLookup withUndone(VersionRecord record) {
    String nextId = loadId() + "~" + record.version();
    return undone == null
        ? new LoadLookup(name, nextId, null, record, storedId)
        : new LoadLookup(name, nextId, null, undone, undoneId);
  }

  /** Continues a look-up after {@code storedId} was found to be another token's. */
  LoadLookup withAlternativeId() {
    return new LoadLookup(name, name.formatAlternative(storedId), null, undone, undoneId);
  }

  /** Returns whether {@code record}, which contains {@code storedId}, has it from another token. */
  boolean isTakenIn(VersionRecord record) {
    return !name.ownsLoad(record, storedId);
  }

  /** Returns whether the load has won a version, undone or not. */
  boolean hasWon() {
    return committed != null || undone != null;
  }

  /** Fails if the load was undone. */
  void checkNotUndone() {
    if (undone != null) {
      throw createUndoneError(undone);
    }
  }

  /**
   * Fails if the load was undone, unless it is the same addition.
   *
   * @param update null if the load is no update
   */
  void checkReplay(@Nullable IdUpdate update, UpdateMatcher matcher) {
    if (update == null || update.hasRemoval()) {
      checkNotUndone();
    } else if (undone != null && !matcher.matchesLoad(update, undone, requireNonNull(undoneId))) {
      throw createReuseError(undone);
    }
  }

  RoostException createUndoneError(VersionRecord record) {
    return new RoostException(
        ErrorCode.CONFLICT,
        "load id %s published %s@%d, which a rollback has undone; use a new load id to publish it again"
            .formatted(loadId(), record.segment(), record.version()));
  }

  RoostException createReuseError(VersionRecord record) {
    return new RoostException(
        ErrorCode.INVALID_ARGUMENT,
        "load id %s already published %s@%d with other content"
            .formatted(loadId(), record.segment(), record.version()));
  }
}
