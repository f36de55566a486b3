package io.roost.protocol;

/** The form of store ids: a nonce or a fingerprint, a hyphen, and a hash of the store's URL. */
public final class StoreIds {
  public static final String FINGERPRINT_PREFIX = "ffffffff";

  private StoreIds() {}

  /**
   * Returns whether {@code storeId} is a fingerprint. Servers of release b050df6 do not compute
   * one, so it is sent only in fields that they and their clients ignore.
   */
  public static boolean isFingerprint(String storeId) {
    return storeId.startsWith(FINGERPRINT_PREFIX);
  }

  public static String getUrlHash(String storeId) {
    return storeId.substring(storeId.indexOf('-') + 1);
  }
}
