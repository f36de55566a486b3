package io.roost.storage.backup;

import java.util.List;

/**
 * The only mutable object at a backup location. A backup is complete if and only if this names its
 * manifest.
 *
 * @param storeUrl the store whose backups the location holds
 * @param lastNumber the latest run that started, which alone can still complete
 * @param runId tells that run from one that lost the race for its number
 * @param manifests those of the complete backups, oldest first
 */
record BackupHead(String storeUrl, long lastNumber, long runId, List<Blob> manifests) {
  static final String KEY = "backup-head";

  byte[] encode() {
    return BackupCodec.encode(output -> {
      output.writeUTF(storeUrl);
      output.writeLong(lastNumber);
      output.writeLong(runId);
      Blob.writeList(output, manifests);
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
                BackupCodec.readList(input, Blob::read)));
  }
}
