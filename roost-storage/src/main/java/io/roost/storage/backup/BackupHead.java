package io.roost.storage.backup;

import java.util.List;

/**
 * The only mutable object at a backup location. A backup is complete if and only if this names its
 * manifest, or is lost.
 *
 * @param storeUrl the store whose backups the location holds, or empty if that is unknown
 * @param lastNumber the latest run that started, which alone can still complete
 * @param runId tells that run from one that lost the race for its number
 * @param manifests those of the complete backups, oldest first
 * @param discardedNumber the blobs of incomplete runs up to this one may be deleted at any time
 */
record BackupHead(
    String storeUrl, long lastNumber, long runId, List<Blob> manifests, long discardedNumber) {
  static final String KEY = "backup-head";

  /** Returns the head that keeps only the latest {@code keptCount} of {@code newManifests}. */
  BackupHead withManifests(List<Blob> newManifests, int keptCount, long newDiscardedNumber) {
    return new BackupHead(
        storeUrl,
        lastNumber,
        runId,
        newManifests.subList(Math.max(0, newManifests.size() - keptCount), newManifests.size()),
        newDiscardedNumber);
  }

  /** Returns whether {@code blob} is of an incomplete run, and safe from every deletion so far. */
  boolean isResumable(Blob blob) {
    return blob.backupNumber() > discardedNumber
        && (manifests.isEmpty() || blob.backupNumber() > manifests.getLast().backupNumber());
  }

  byte[] encode() {
    return BackupCodec.encode(output -> {
      output.writeUTF(storeUrl);
      output.writeLong(lastNumber);
      output.writeLong(runId);
      Blob.writeList(output, manifests);
      output.writeLong(discardedNumber);
    });
  }

  static BackupHead decode(byte[] bytes) {
    return BackupCodec.decode(
        KEY,
        bytes,
        input ->
            new BackupHead(
                input.readUTF(),
                input.readLong(),
                input.readLong(),
                BackupCodec.readList(input, Blob::read),
                // The heads of release 0.6.0 end here.
                input.available() > 0 ? input.readLong() : 0));
  }
}
