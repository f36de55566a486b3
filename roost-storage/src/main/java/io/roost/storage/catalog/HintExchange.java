package io.roost.storage.catalog;

import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.AnnouncementHint;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.WriteCondition;
import java.util.Collection;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Combines announcements across processes. An announcer that loses the head posts its entries as
 * hints and lists those of the others, so that the next winner announces them all.
 *
 * <p>Hints name only committed versions, which anyone may announce at any time, and an announcer
 * still waits for a head that covers its own entries. A lost hint therefore costs only time.
 */
final class HintExchange {
  private static final Logger LOGGER = LoggerFactory.getLogger(HintExchange.class);

  /** A larger batch is already combined, and posting it would cost more than retrying it. */
  private static final int MAX_POSTED_COUNT = 16;

  /** Below the time for which the head keeps changes, so that a hint is seldom announced twice. */
  private static final int MAX_AGE_SECONDS = 4;

  private final ObjectStore store;
  private final StorageEnvironment environment;
  private final Collection<CatalogEntry> ownEntries;
  private List<CatalogEntry> listedEntries = List.of();
  private boolean hasPosted;

  HintExchange(
      ObjectStore store, StorageEnvironment environment, Collection<CatalogEntry> ownEntries) {
    this.store = store;
    this.environment = environment;
    this.ownEntries = ownEntries;
  }

  void exchangeHints(long epochSecond) {
    try {
      if (!hasPosted && ownEntries.size() <= MAX_POSTED_COUNT) {
        environment.forEachInParallel(
            ownEntries,
            MAX_POSTED_COUNT,
            entry ->
                store.put(
                    AnnouncementHint.encodeKey(entry, epochSecond),
                    new byte[0],
                    WriteCondition.NONE));
        hasPosted = true;
      }
      String startAfter = AnnouncementHint.getKeyPrefix(epochSecond - MAX_AGE_SECONDS);
      listedEntries =
          store.listPage(AnnouncementHint.PREFIX, startAfter).objects().stream()
              .flatMap(object -> AnnouncementHint.decodeKey(object.key()).stream())
              .toList();
    } catch (StoreException failure) {
      LOGGER.debug("Announcing without hints", failure);
    }
  }

  List<CatalogEntry> getListedEntries() {
    return listedEntries;
  }
}
