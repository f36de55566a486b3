package io.roost.storage.catalog;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.roost.storage.Backoff;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.HexFormat;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells other processes that a rebuild is making progress, so that hundreds of publishers do not
 * all scan the pointers. It is only a hint: concurrent rebuilds are safe. Thread-safe.
 */
final class RebuildLease {
  private static final Logger LOGGER = LoggerFactory.getLogger(RebuildLease.class);
  private static final String KEY = "catalog/rebuild-lease";
  private static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(1);
  private static final Duration EXPIRY = Duration.ofSeconds(4);

  private final ObjectStore store;
  private final StorageEnvironment environment;
  private final String incarnationPrefix;
  private final String content;
  private final AtomicLong nextRenewalNanos;

  RebuildLease(ObjectStore store, StorageEnvironment environment, long incarnation) {
    this.store = store;
    this.environment = environment;
    this.incarnationPrefix = "v1 " + HexFormat.of().toHexDigits(incarnation) + " ";
    this.content = incarnationPrefix + HexFormat.of().toHexDigits(environment.random().nextLong());
    this.nextRenewalNanos = new AtomicLong(environment.time().nanoTime());
  }

  /** Takes the lease unless another process has renewed it recently, by the store's clock. */
  boolean tryAcquire() {
    nextRenewalNanos.addAndGet(RENEWAL_INTERVAL.toNanos());
    return Backoff.retryConditionalWrite(
        environment,
        () -> {
          StoredObject lease = store.get(KEY).orElse(null);
          if (lease != null) {
            String holder = new String(lease.content(), US_ASCII);
            if (holder.startsWith(incarnationPrefix)
                && lease.lastModified().plus(EXPIRY).isAfter(store.getStoreTime())) {
              return holder.equals(content);
            }
          }
          store.put(
              KEY,
              content.getBytes(US_ASCII),
              lease == null ? WriteCondition.IF_ABSENT : WriteCondition.ifMatch(lease.etag()));
          return true;
        });
  }

  void renewIfDue() {
    long nowNanos = environment.time().nanoTime();
    long dueNanos = nextRenewalNanos.get();
    if (nowNanos - dueNanos >= 0
        && nextRenewalNanos.compareAndSet(dueNanos, nowNanos + RENEWAL_INTERVAL.toNanos())) {
      try {
        store.put(KEY, content.getBytes(US_ASCII), WriteCondition.NONE);
      } catch (StoreException failure) {
        LOGGER.debug("Did not renew {}", KEY, failure);
      }
    }
  }

  void release() {
    environment.createRetrier().run(() -> store.delete(KEY));
  }
}
