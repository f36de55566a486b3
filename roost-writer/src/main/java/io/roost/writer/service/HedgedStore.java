package io.roost.writer.service;

import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * Sends a metadata read or a small write again while it has no response. Thread-safe.
 *
 * <p>A segment's loads share a queue, so one lost response would stall all of them for the request
 * timeout. Every hedge is sent after the call began, so its result is as current as that of the
 * first request.
 */
final class HedgedStore extends InterceptingObjectStore {
  /** A longer upload may need more than the hedge delay, and a second one would slow it down. */
  private static final int MAX_HEDGED_WRITE_LENGTH = 1 << 20;

  private final ObjectStore store;
  private final RequestHedger hedger;

  HedgedStore(ObjectStore store, RequestHedger hedger) {
    super(store);
    this.store = store;
    this.hedger = hedger;
  }

  /** An object may be large, so a response that has begun is not hedged. */
  @Override
  public Optional<StoredObject> get(String key) {
    var hasResponse = new AtomicBoolean();
    return hedger.callHedged(() -> store.get(key, _ -> hasResponse.set(true)), hasResponse::get);
  }

  @Override
  public String put(String key, byte[] content, WriteCondition condition) {
    return content.length > MAX_HEDGED_WRITE_LENGTH
        ? store.put(key, content, condition)
        : hedger.writeHedged(key, () -> store.put(key, content, condition));
  }

  @Override
  protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
    return switch (operation) {
      case GET_IF_CHANGED, LIST, GET_STORE_TIME -> hedger.callHedged(request, () -> false);
      default -> request.get();
    };
  }
}
