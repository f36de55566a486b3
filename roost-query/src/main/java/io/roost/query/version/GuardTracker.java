package io.roost.query.version;

import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.ChangeLog;
import io.roost.storage.metadata.HeadGuard;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.store.ConditionalRead;
import io.roost.storage.store.StoredObject;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps proven versions fresh while the catalog head is unusable. Thread-safe.
 *
 * <p>The guard covers every acknowledged announcement. So no new version is acknowledged between
 * polls that see the same guard, and during a rebuild only those in the head's log are. A series of
 * such polls extends every proof from after its start. A gap ends the series, because the guard may
 * have moved and been restored meanwhile.
 */
final class GuardTracker {
  private final Map<String, Long> announcedVersions = new HashMap<>();
  private @Nullable HeadGuard lastGuard;
  private Timestamp seriesStart = Timestamp.NEVER;
  private Timestamp lastSentAt = Timestamp.NEVER;

  /** Records the answers to a poll, which read {@code guard} before {@code head}. */
  synchronized void recordPoll(
      @Nullable HeadGuard guard, ConditionalRead head, Timestamp sentAt, Timestamp receivedAt) {
    if (sentAt.isBefore(lastSentAt)) {
      return;
    }
    if (!lastSentAt.isYoungerThan(CatalogState.FRESHNESS_MILLIS, receivedAt)
        || !tryContinueSeries(guard, head)) {
      seriesStart = receivedAt;
      announcedVersions.clear();
    }
    lastGuard = guard;
    lastSentAt = sentAt;
  }

  /** Returns whether recent polls rule out a successor of {@code entry} since {@code provenAt}. */
  synchronized boolean isStillCurrent(CatalogEntry entry, Timestamp provenAt, Timestamp now) {
    return lastSentAt.isYoungerThan(CatalogState.FRESHNESS_MILLIS, now)
        && seriesStart.isBefore(provenAt)
        && announcedVersions.getOrDefault(entry.segment(), 0L) <= entry.version();
  }

  private boolean tryContinueSeries(@Nullable HeadGuard guard, ConditionalRead response) {
    HeadGuard previous = lastGuard;
    // Generation 0 is that of a corrupt guard, or of a head that can move without its guard.
    if (guard == null || previous == null || guard.generation() == 0) {
      return false;
    }
    if (guard.equals(previous)) {
      return true;
    }
    if (!(response instanceof StoredObject object)) {
      return false;
    }
    Optional<ChangeLog> log =
        MetadataReader.ignoreCorruption(() -> CatalogHead.decode(object.content()))
            .filter(head -> head.isRebuilding() && head.incarnation() == previous.incarnation())
            .filter(head -> head.incarnation() == guard.incarnation())
            .filter(head -> previous.accepts(head) && guard.accepts(head))
            .map(CatalogHead::log);
    log.stream()
        .flatMap(changes -> changes.changes().stream())
        .map(ChangeLog.Change::entry)
        .forEach(entry -> announcedVersions.merge(entry.segment(), entry.version(), Math::max));
    return log.isPresent();
  }
}
