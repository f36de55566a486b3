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

  /** Returns the common prefix of the keys of all snapshots of one incarnation and epoch. */
  public static String getKeyPrefix(long incarnation, long epoch) {
    return PREFIX + HexFormat.of().toHexDigits(incarnation) + "-" + epoch + "-";
  }

  public String getKey() {
    return getKeyPrefix(incarnation, epoch) + HexFormat.of().toHexDigits(nonce);
  }
}
