package io.roost.storage.metadata;

import static java.util.Objects.requireNonNull;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Turns successive catalog heads into a stream of entries. Not thread-safe.
 *
 * <p>The consumer must keep the highest version of each segment: entries may repeat, and an older
 * version may follow a newer one. The snapshot is read only when the head's log does not continue
 * the previous head's.
 */
public final class CatalogFollower {
  private record Position(long incarnation, long sequence, long digest) {}

  private final MetadataReader metadata;
  private @Nullable Position position;

  public CatalogFollower(MetadataReader metadata) {
    this.metadata = metadata;
  }

  /**
   * Delivers every entry of {@code head}'s catalog that earlier calls did not deliver. After a
   * failure the poll does not count, and the next call starts again.
   *
   * @return whether the consumer is now up to date with a complete catalog; false while rebuilding
   */
  public boolean advance(CatalogHead head, Consumer<CatalogEntry> consumer) {
    SnapshotReference snapshot = head.snapshot();
    if (snapshot == null) {
      return false;
    }
    ChangeLog log = head.log();
    long appliedSequence;
    if (needsSnapshot(head)) {
      metadata.readSnapshot(snapshot, consumer);
      appliedSequence = snapshot.sequence();
    } else {
      appliedSequence = requireNonNull(position).sequence;
    }
    log.getChangesAfter(appliedSequence).forEach(change -> consumer.accept(change.entry()));
    position =
        new Position(head.incarnation(), log.getSequence(), log.computeDigest(log.getSequence()));
    return true;
  }

  /** Returns whether {@link #advance} would block to read {@code head}'s snapshot. */
  public boolean needsSnapshot(CatalogHead head) {
    return position == null
        || position.incarnation != head.incarnation()
        || !head.log().covers(position.sequence)
        || position.digest != head.log().computeDigest(position.sequence);
  }
}
