package io.roost.storage.store;

import java.util.function.Supplier;

/**
 * Gives a store MinIO's behaviour, for tests: {@code If-Match} on a missing key creates the key.
 */
public final class KeyCreatingObjectStore extends InterceptingObjectStore {
  public KeyCreatingObjectStore(ObjectStore delegate) {
    super(delegate);
  }

  @Override
  public synchronized String put(String key, byte[] content, WriteCondition condition) {
    return super.put(key, content, get(key).isEmpty() ? WriteCondition.NONE : condition);
  }

  @Override
  protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
    return request.get();
  }
}
