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
  private record Position(long incarnation, long sequence, long digest) {
    boolean isIn(long logIncarnation, ChangeLog log) {
      return incarnation == logIncarnation && log.containsPosition(sequence, digest);
    }
  }

  private final MetadataReader metadata;
  private volatile @Nullable Position position;
  private volatile boolean expectsTail;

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
    deliverChanges(head.incarnation(), log, appliedSequence, consumer);
    expectsTail = CatalogTail.isWrittenFor(head);
    return true;
  }

  /** Returns whether {@code other} is later in the same incarnation. Any thread may call it. */
  public boolean isBehind(HeadGuard other) {
    Position current = position;
    return current != null
        && current.incarnation == other.incarnation()
        && current.sequence < other.sequence();
  }

  /** Returns whether the last head was long enough to have a tail. Any thread may call it. */
  public boolean expectsTail() {
    return expectsTail;
  }

  /**
   * Delivers the changes in {@code tail} if they lead from the earlier calls to {@code guard}, or
   * past it. Otherwise it delivers nothing, and the caller must read the head.
   *
   * @return whether the consumer has everything that was acknowledged before {@code guard} was read
   */
  public boolean advance(HeadGuard guard, CatalogTail tail, Consumer<CatalogEntry> consumer) {
    var guarded = new Position(guard.incarnation(), guard.sequence(), guard.digest());
    if (position == null
        || !position.isIn(tail.incarnation(), tail.log())
        || !guarded.isIn(tail.incarnation(), tail.log())) {
      return false;
    }
    deliverChanges(tail.incarnation(), tail.log(), position.sequence, consumer);
    return true;
  }

  private void deliverChanges(
      long incarnation, ChangeLog log, long appliedSequence, Consumer<CatalogEntry> consumer) {
    log.getChangesAfter(appliedSequence).forEach(change -> consumer.accept(change.entry()));
    position = new Position(incarnation, log.getSequence(), log.computeDigest(log.getSequence()));
  }

  /** Returns whether {@link #advance} would block to read {@code head}'s snapshot. */
  public boolean needsSnapshot(CatalogHead head) {
    return position == null || !position.isIn(head.incarnation(), head.log());
  }
}
