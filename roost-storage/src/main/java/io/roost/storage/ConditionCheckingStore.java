package io.roost.storage;

import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreException.Kind;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.WriteCondition;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Supplier;

/**
 * Sends no conditional write until the store has rejected a wrong {@code If-Match} and a wrong
 * {@code If-None-Match}, and accepted a right {@code If-Match}, nor during a restore. Every
 * component that writes a pointer or the catalog head wraps its store.
 */
public final class ConditionCheckingStore extends InterceptingObjectStore {
  /** Empty and never deleted, so that a check takes one round trip and no delete permission. */
  public static final String PROBE_KEY = "guard/conditions";

  /** Empty too. A write would change the time of {@link #PROBE_KEY}, which identifies the store. */
  private static final String MET_PROBE_KEY = PROBE_KEY + "-met";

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
        environment.runInParallel(
            this::probeUnmetConditions, this::probeMetCondition, this::checkNoRunningRestore);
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

  private void probeUnmetConditions() {
    // In a new bucket the first round creates PROBE_KEY.
    Set<String> ignored = findAcceptedHeaders().isEmpty() ? Set.of() : findAcceptedHeaders();
    if (!ignored.isEmpty()) {
      throw new StoreException(
          Kind.REJECTED,
          "the store accepted a PUT of %s with an unmet %s condition; Roost writes only to stores that enforce conditional writes"
              .formatted(PROBE_KEY, String.join(" and ", ignored)));
    }
  }

  /** Runs until it has passed once for the endpoint. A race with another probe proves nothing. */
  private void probeMetCondition() {
    StoreRetrier retrier = environment.createRetrier();
    String passedKey = MET_PROBE_KEY + "-at-" + StoreIdentity.computeChecksum(store.getEndpoint());
    if (retrier.call(() -> store.get(passedKey)).isPresent()) {
      return;
    }
    String etag = retrier.call(() -> store.put(MET_PROBE_KEY, new byte[0], WriteCondition.NONE));
    if (store.tryPut(MET_PROBE_KEY, new byte[0], WriteCondition.ifMatch(etag), retrier)) {
      retrier.run(() -> store.put(passedKey, new byte[0], WriteCondition.NONE));
    } else if (retrier
        .call(() -> store.get(MET_PROBE_KEY))
        .filter(object -> object.etag().equals(etag))
        .isPresent()) {
      throw new StoreException(
          Kind.REJECTED,
          "the store refused a PUT of %s although its If-Match was met; Roost writes only to stores that support conditional writes"
              .formatted(MET_PROBE_KEY));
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
