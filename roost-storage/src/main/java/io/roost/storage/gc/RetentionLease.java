package io.roost.storage.gc;

import io.roost.storage.StorageEnvironment;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes a writer's retention time bind every collector of its store. Not thread-safe; no request is
 * retried.
 *
 * <p>Writers with the same retention time renew one empty key. Only a writer with another value
 * ends that lease, so it stays in force while all writers are stopped.
 */
public final class RetentionLease {
  private static final String PREFIX = "collectors/retention-seconds/";
  private static final Duration RENEWAL_INTERVAL = Duration.ofMinutes(5);

  /** Counts this writer's own renewals, so that neither a clock jump nor an outage ends a lease. */
  private static final int MAX_MISSED_RENEWAL_COUNT = 12;

  private final ObjectStore store;
  private final StorageEnvironment environment;
  private final String key;
  private Map<ObjectSummary, Integer> missedRenewalCounts = Map.of();
  private long dueNanos;

  public RetentionLease(ObjectStore store, Duration retention, StorageEnvironment environment) {
    this.store = store;
    this.environment = environment;
    this.key = PREFIX + retention.toSeconds();
    this.dueNanos = environment.time().nanoTime();
  }

  /** Returns the longest retention time of any writer, or zero. */
  static Duration readLongestRetention(ObjectStore store) {
    return Duration.ofSeconds(
        listLeases(store).stream()
            .mapToLong(lease -> Long.parseLong(lease.key().substring(PREFIX.length())))
            .max()
            .orElse(0));
  }

  /** Renews this lease every 5 minutes, and deletes those that nobody has renewed for an hour. */
  public void renewIfDue() {
    if (environment.time().nanoTime() - dueNanos < 0) {
      return;
    }
    store.put(key, new byte[0], WriteCondition.NONE);
    Map<ObjectSummary, Integer> counts = new HashMap<>();
    for (ObjectSummary lease : listLeases(store)) {
      int count = missedRenewalCounts.getOrDefault(lease, 0);
      if (count < MAX_MISSED_RENEWAL_COUNT) {
        counts.put(lease, count + 1);
      } else if (!lease.key().equals(key)) {
        store.delete(lease.key());
      }
    }
    missedRenewalCounts = counts;
    dueNanos = environment.time().nanoTime() + RENEWAL_INTERVAL.toNanos();
  }

  private static List<ObjectSummary> listLeases(ObjectStore store) {
    return store.list(PREFIX).stream()
        .filter(object -> object.key().matches(PREFIX + "\\d{1,18}"))
        .toList();
  }
}
