package io.roost.client.connection;

import io.roost.protocol.StoreIds;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The id of the first store that a connection of one client has reached. Thread-safe. */
final class StoreBinding {
  private @Nullable String storeId;

  /**
   * Binds to the first of {@code readerStoreIds} if unbound. Returns why their reader must not be
   * used, or null if it may be. Unless {@code supportsFingerprints}, only the URL hash of a
   * fingerprint is compared.
   */
  synchronized @Nullable String bindOrDescribeMismatch(
      List<String> readerStoreIds, boolean supportsFingerprints) {
    if (storeId == null && !readerStoreIds.isEmpty()) {
      storeId = readerStoreIds.get(0);
    }
    if (storeId == null || readerStoreIds.contains(storeId)) {
      return null;
    }
    String urlHash = StoreIds.getUrlHash(storeId);
    if (!supportsFingerprints
        && StoreIds.isFingerprint(storeId)
        && readerStoreIds.stream().map(StoreIds::getUrlHash).allMatch(urlHash::equals)) {
      return null;
    }
    return (readerStoreIds.isEmpty()
            ? "has not read its store's id"
            : "serves store " + readerStoreIds.get(0))
        + ", but this client is bound to store "
        + storeId;
  }
}
