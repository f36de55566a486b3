package io.roost.faults.run;

import io.roost.devstore.Fault;
import io.roost.devstore.FaultRule;
import io.roost.devstore.cluster.LocalCluster;
import io.roost.faults.load.TaskGroup;
import io.roost.protocol.RoostException;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreLocation;
import io.roost.storage.store.WriteCondition;
import java.net.URI;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Copies and restores objects, as an operator's backup tool does. It is exempt from the store's
 * fault rules and outwaits a pause, so a copy is intact and no write is applied after its call
 * returns.
 */
final class BackupClient implements AutoCloseable {
  private static final String ACCESS_KEY = "backup";

  /** Has no effect of its own. As the store's first rule, it preempts all others. */
  static final FaultRule EXEMPTION =
      FaultRule.of(Fault.SLOW_RESPONSE, 1).withDelayMillis(0).withClient(ACCESS_KEY);

  private static final int MAX_CONNECTION_COUNT = 16;
  private static final int MAX_ATTEMPT_COUNT = 120;
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(500);

  private final ObjectStore bucket;

  BackupClient(URI endpoint) {
    bucket =
        StoreLocation.parse(LocalCluster.STORE_URL, endpoint.toString())
            .withCredentials(ACCESS_KEY, LocalCluster.SECRET_KEY)
            .open(MAX_CONNECTION_COUNT, Duration.ofMinutes(1));
  }

  List<String> listKeys(String prefix) throws InterruptedException {
    return listObjects(prefix).stream().map(ObjectSummary::key).toList();
  }

  List<ObjectSummary> listObjects(String prefix) throws InterruptedException {
    return retryRequest(() -> bucket.list(prefix));
  }

  /** Returns the content of each of {@code keys} that exists. */
  Map<String, byte[]> copyObjects(Collection<String> keys) {
    Map<String, byte[]> backup = new ConcurrentHashMap<>();
    forEachKey(keys, key -> bucket.get(key).ifPresent(object -> backup.put(key, object.content())));
    return backup;
  }

  /** Gives each of {@code keys} its content in {@code backup}, or deletes it if there is none. */
  void restoreObjects(Collection<String> keys, Map<String, byte[]> backup) {
    forEachKey(
        keys,
        key -> {
          byte[] content = backup.get(key);
          if (content == null) {
            bucket.delete(key);
          } else {
            bucket.put(key, content, WriteCondition.NONE);
          }
        });
  }

  void deleteObject(String key) {
    restoreObjects(List.of(key), Map.of());
  }

  /** Adds to a byte instead of flipping a bit, so that two corruptions never cancel out. */
  void corruptObject(String key, SplittableRandom random) {
    Map<String, byte[]> copy = copyObjects(List.of(key));
    copy.values().forEach(content -> content[random.nextInt(content.length)]++);
    restoreObjects(copy.keySet(), copy);
  }

  private static void forEachKey(Collection<String> keys, Consumer<String> request) {
    try (var requests = new TaskGroup()) {
      for (String key : keys) {
        requests.startTask(
            key,
            () ->
                retryRequest(() -> {
                  request.accept(key);
                  return key;
                }));
      }
    }
  }

  /** Retries while the store's process is down. */
  private static <T> T retryRequest(Supplier<T> request) throws InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return request.get();
      } catch (RoostException failure) {
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw failure;
        }
        Thread.sleep(RETRY_INTERVAL);
      }
    }
  }

  @Override
  public void close() {
    bucket.close();
  }
}
