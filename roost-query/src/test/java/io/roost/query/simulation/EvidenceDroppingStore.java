package io.roost.query.simulation;

import io.roost.storage.metadata.PointerSettings;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.WriteCondition;
import java.util.function.Supplier;

/** Makes a publisher store what release f3adcc0 does: only records that leave the pointer. */
final class EvidenceDroppingStore extends InterceptingObjectStore {
  EvidenceDroppingStore(ObjectStore store) {
    super(store);
  }

  @Override
  public String put(String key, byte[] content, WriteCondition condition) {
    boolean isEvidence =
        key.startsWith(PointerSettings.PREFIX)
            || (key.startsWith("history/") && condition.mustBeAbsent());
    return isEvidence ? "dropped" : super.put(key, content, condition);
  }

  @Override
  protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
    return request.get();
  }
}
