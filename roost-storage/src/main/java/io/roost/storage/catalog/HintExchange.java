package io.roost.storage.catalog;

import static io.roost.storage.metadata.AnnouncementHint.PAUSE_KEY;
import static java.nio.charset.StandardCharsets.US_ASCII;

import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.AnnouncementHint;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shares the head between processes, of which the one nearest to the store would win every
 * compare-and-swap. Not thread-safe: {@link HeadUpdater} lists hints under its lock.
 *
 * <p>An announcer that loses the head posts its entries as hints. Losers and busy announcers list
 * the hints, and announce them with their own entries. For a change that no hint can express, the
 * loser requests a pause of the announcers instead.
 *
 * <p>Hints name only committed versions, which anyone may announce at any time, and an announcer
 * still waits for a head that covers its own entries. A lost request therefore costs only time.
 */
final class HintExchange {
  /** A larger batch is already combined, and posting it would cost more than retrying it. */
  static final int MAX_POSTED_COUNT = 16;

  private static final Logger LOGGER = LoggerFactory.getLogger(HintExchange.class);

  /** Below the time for which the head keeps changes, so that a hint is seldom announced twice. */
  private static final int MAX_AGE_SECONDS = 4;

  private static final Duration LISTING_INTERVAL = Duration.ofSeconds(1);

  /** A longer gap between two announcements lets a slow process win without help. */
  private static final Duration MAX_BUSY_GAP = Duration.ofSeconds(3);

  private static final Duration MAX_PAUSE = Duration.ofSeconds(5);
  private static final Duration PAUSE_POLL_INTERVAL = Duration.ofMillis(100);

  private final ObjectStore store;
  private final StorageEnvironment environment;
  private List<ObjectSummary> listing = List.of();
  private long listingNanos;
  private long announcementNanos;
  private String expiredPauseEtag = "";

  HintExchange(ObjectStore store, StorageEnvironment environment) {
    this.store = store;
    this.environment = environment;
    this.listingNanos = environment.time().nanoTime();
    this.announcementNanos = listingNanos - MAX_BUSY_GAP.toNanos();
  }

  /** Records an announcement. Returns whether it should list hints before its first attempt. */
  boolean beginAnnouncement() {
    if (hasElapsed(announcementNanos, MAX_BUSY_GAP)) {
      listingNanos = environment.time().nanoTime();
    }
    announcementNanos = environment.time().nanoTime();
    return hasElapsed(listingNanos, LISTING_INTERVAL);
  }

  void postHints(Collection<CatalogEntry> entries, long epochSecond) {
    tryRequest(() ->
        environment.forEachInParallel(
            entries,
            MAX_POSTED_COUNT,
            entry ->
                store.put(
                    AnnouncementHint.encodeKey(entry, epochSecond),
                    new byte[0],
                    WriteCondition.NONE)));
  }

  /** Returns the recent hints, after any pause that another process has requested. */
  List<CatalogEntry> listHints() {
    long startNanos = environment.time().nanoTime();
    for (var pause = refreshListing(); pause.isPresent(); pause = refreshListing()) {
      if (hasElapsed(startNanos, MAX_PAUSE)) {
        expiredPauseEtag = pause.get().etag();
        break;
      }
      environment.time().sleep(PAUSE_POLL_INTERVAL);
    }
    listingNanos = environment.time().nanoTime();
    return listing.stream()
        .flatMap(object -> AnnouncementHint.decodeKey(object.key()).stream())
        .toList();
  }

  /** Starts or renews a pause. The random content gives each request its own ETag. */
  void requestPause() {
    byte[] content = Long.toHexString(environment.random().nextLong()).getBytes(US_ASCII);
    tryRequest(() -> store.put(PAUSE_KEY, content, WriteCondition.NONE));
  }

  void endPause() {
    tryRequest(() -> store.delete(PAUSE_KEY));
  }

  long getEpochSecond() {
    return environment.time().currentTimeMillis() / 1000;
  }

  /** Returns the request for a pause, unless its process seems to have stopped. */
  private Optional<ObjectSummary> refreshListing() {
    long oldestSecond = getEpochSecond() - MAX_AGE_SECONDS;
    String startAfter = AnnouncementHint.getKeyPrefix(oldestSecond);
    listing = List.of();
    tryRequest(() ->
        listing = store.listFirstObjects(AnnouncementHint.PREFIX, startAfter, StoreRetrier.NONE));
    return listing.stream()
        .filter(object -> object.key().equals(PAUSE_KEY) && !object.etag().equals(expiredPauseEtag))
        .filter(object -> object.lastModified().getEpochSecond() >= oldestSecond)
        .findAny();
  }

  private boolean hasElapsed(long startNanos, Duration duration) {
    return environment.time().nanoTime() - startNanos >= duration.toNanos();
  }

  private static void tryRequest(Runnable request) {
    try {
      request.run();
    } catch (StoreException failure) {
      LOGGER.debug("Updating the catalog head without hints", failure);
    }
  }
}
