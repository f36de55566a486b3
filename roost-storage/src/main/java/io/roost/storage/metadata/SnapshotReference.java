package io.roost.storage.metadata;

import java.util.HexFormat;

/**
 * Names a catalog snapshot. It can be installed only in a head of the same incarnation and epoch.
 *
 * @param sequence the snapshot covers every change up to this sequence number
 */
public record SnapshotReference(
    long incarnation, long epoch, long nonce, long sequence, int entryCount) {
  public static final String PREFIX = "catalog/snapshots/";

  /** Returns whether {@code key} has the form of a snapshot's key. */
  public static boolean isKey(String key) {
    return key.matches(PREFIX + "[0-9a-f]{16}-\\d+-[0-9a-f]{16}");
  }

  /** Returns the common prefix of the keys of all snapshots of one incarnation and epoch. */
  public static String getKeyPrefix(long incarnation, long epoch) {
    return PREFIX + HexFormat.of().toHexDigits(incarnation) + "-" + epoch + "-";
  }

  public String getKey() {
    return getKey(incarnation, epoch, nonce);
  }

  public static String getKey(long incarnation, long epoch, long nonce) {
    return getKeyPrefix(incarnation, epoch) + HexFormat.of().toHexDigits(nonce);
  }
}
