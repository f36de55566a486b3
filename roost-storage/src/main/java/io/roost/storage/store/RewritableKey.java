package io.roost.storage.store;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A key that its users poll, and overwrite if its content is invalid. Thread-safe.
 *
 * <p>A store with its own checksums, such as MinIO, answers each read of a damaged object with a
 * 503, and accepts an overwrite. This class reports such an object as empty, and thus invalid. That
 * is no proof of damage, so the key must hold nothing that its users cannot recompute, or else they
 * must not overwrite it.
 */
public final class RewritableKey {
  private static final Logger LOGGER = LoggerFactory.getLogger(RewritableKey.class);

  /** The consecutive failures after which the key is compared with another in its top directory. */
  private static final int MIN_FAILURE_COUNT = 10;

  /**
   * If throttling fails requests at random, at any ratio, the chance that these rounds mistake it
   * for damage is below 4^-8.
   */
  private static final int COMPARISON_COUNT = 8;

  /** The keys beside a damaged one may be damaged too. */
  private static final int MAX_CONTROL_KEY_COUNT = 3;

  private final ObjectStore store;
  private final String key;
  private final AtomicInteger failureCount = new AtomicInteger();

  public RewritableKey(ObjectStore store, String key) {
    this.store = store;
    this.key = key;
  }

  public String getKey() {
    return key;
  }

  /** As {@link ObjectStore#get}, but an unreadable object has no content and its listed ETag. */
  public Optional<StoredObject> readObject() {
    try {
      Optional<StoredObject> object = store.get(key);
      failureCount.set(0);
      return object;
    } catch (StoreException failure) {
      if (!failure.isTransient() || failureCount.incrementAndGet() < MIN_FAILURE_COUNT) {
        throw failure;
      }
      ObjectSummary unreadable = findUnreadableObject().orElseThrow(() -> failure);
      LOGGER.warn(
          "Ignoring {}, which is unreadable although other keys are readable: {}",
          key,
          failure.getMessage());
      return Optional.of(
          new StoredObject(new byte[0], unreadable.etag(), unreadable.lastModified()));
    }
  }

  /**
   * Lists before it reads, so that the ETag is not that of a later repair. The control key shares
   * the top directory, because stores throttle by prefix.
   */
  private Optional<ObjectSummary> findUnreadableObject() {
    failureCount.set(0);
    String directory = key.substring(0, key.indexOf('/') + 1);
    List<ObjectSummary> objects = store.list(directory);
    return objects.stream()
        .filter(object -> object.length() > 0 && !object.key().equals(key))
        .sorted(Comparator.comparingLong(ObjectSummary::length))
        .limit(MAX_CONTROL_KEY_COUNT)
        .map(ObjectSummary::key)
        .filter(this::isReadable)
        .findFirst()
        .filter(this::failsBesideControlKey)
        .flatMap(_ -> objects.stream().filter(object -> object.key().equals(key)).findAny());
  }

  private boolean failsBesideControlKey(String controlKey) {
    for (int round = 0; round < COMPARISON_COUNT; round++) {
      if (isReadable(key) || !isReadable(controlKey)) {
        return false;
      }
    }
    return true;
  }

  private boolean isReadable(String objectKey) {
    try {
      var _ = store.get(objectKey);
      return true;
    } catch (StoreException _) {
      return false;
    }
  }
}
