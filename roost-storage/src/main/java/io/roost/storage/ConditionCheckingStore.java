package io.roost.storage;

import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreException.Kind;
import io.roost.storage.store.WriteCondition;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Supplier;

/**
 * Sends no conditional write until the store has rejected a wrong {@code If-Match} and a wrong
 * {@code If-None-Match}, nor during a restore. Every component that writes a pointer or the catalog
 * head wraps its store.
 */
public final class ConditionCheckingStore extends InterceptingObjectStore {
  /** Empty and never deleted, so that a check takes one round trip and no delete permission. */
  public static final String PROBE_KEY = "guard/conditions";

  private static final List<WriteCondition> UNMET_CONDITIONS =
      List.of(WriteCondition.IF_ABSENT, WriteCondition.ifMatch("\"" + "0".repeat(32) + "\""));

  private final ObjectStore store;
  private final StorageEnvironment environment;
  private final SingleFlight probe = new SingleFlight();
  private final RestoreGuard restoreGuard;
  private final boolean allowsRestore;
  private volatile boolean isChecked;

  private ConditionCheckingStore(
      ObjectStore store, StorageEnvironment environment, boolean allowsRestore) {
    super(store);
    this.allowsRestore = allowsRestore;
    this.store = store;
    this.environment = environment;
    this.restoreGuard = new RestoreGuard(store, environment.createRetrier());
  }

  /** Returns a checking view of {@code store}, or {@code store} if it is one. */
  public static ConditionCheckingStore wrapStore(
      ObjectStore store, StorageEnvironment environment) {
    return store instanceof ConditionCheckingStore checking
        ? checking
        : new ConditionCheckingStore(store, environment, false);
  }

  /** Returns the view of a restore, which alone may write to a store that is being restored. */
  public static ConditionCheckingStore wrapForRestore(
      ObjectStore store, StorageEnvironment environment) {
    return new ConditionCheckingStore(store, environment, true);
  }

  /** Fails with {@code REJECTED} if the store ignores a condition. A success is remembered. */
  public void checkConditions() {
    if (!isChecked) {
      probe.runOrJoin(() -> {
        environment.runInParallel(this::probeStore, this::checkNoRunningRestore);
        isChecked = true;
      });
    }
  }

  /** Runs {@link RestoreGuard#checkOrigin}, whose writes are conditional. */
  public long checkOrigin() {
    checkConditions();
    return restoreGuard.checkOrigin(environment);
  }

  @Override
  public String put(String key, byte[] content, WriteCondition condition) {
    if (!condition.equals(WriteCondition.NONE)) {
      checkConditions();
    }
    return super.put(key, content, condition);
  }

  @Override
  protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
    return request.get();
  }

  private void probeStore() {
    // In a new bucket the first round creates PROBE_KEY.
    Set<String> ignored = findAcceptedHeaders().isEmpty() ? Set.of() : findAcceptedHeaders();
    if (!ignored.isEmpty()) {
      throw new StoreException(
          Kind.REJECTED,
          "the store accepted a PUT of %s with an unmet %s condition; Roost writes only to stores that enforce conditional writes"
              .formatted(PROBE_KEY, String.join(" and ", ignored)));
    }
  }

  /** Once is enough, because a restore starts only in an empty store. */
  private void checkNoRunningRestore() {
    if (!allowsRestore) {
      restoreGuard.checkNoRunningRestore();
    }
  }

  private Set<String> findAcceptedHeaders() {
    Set<String> headers = new ConcurrentSkipListSet<>();
    environment.forEachInParallel(
        UNMET_CONDITIONS,
        UNMET_CONDITIONS.size(),
        condition -> {
          if (store.tryPut(PROBE_KEY, new byte[0], condition, environment.createRetrier())) {
            headers.add(condition.mustBeAbsent() ? "If-None-Match" : "If-Match");
          }
        });
    return headers;
  }
}
