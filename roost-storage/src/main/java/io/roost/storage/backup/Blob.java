package io.roost.storage.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.storage.SegmentVersion;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * An immutable object at a backup location.
 *
 * @param hash of the source key for a segment object, and otherwise of the content
 * @param backupNumber the run that wrote it
 */
record Blob(String hash, long backupNumber, long length) {
  static final String PREFIX = "backup-blobs/";

  private static final Pattern KEY_PATTERN =
      Pattern.compile(PREFIX + "([0-9a-f]{2})/([0-9a-f]{30})-([1-9]\\d{0,17})");

  static Blob of(SegmentVersion data, long backupNumber) {
    return new Blob(
        BackupCodec.computeHash(data.getObjectKey().getBytes(UTF_8)),
        backupNumber,
        data.object().length());
  }

  /** Returns empty for a key that no backup can have written. */
  static Optional<Blob> parse(String key, long length) {
    Matcher match = KEY_PATTERN.matcher(key);
    return match.matches()
        ? Optional.of(
            new Blob(match.group(1) + match.group(2), Long.parseLong(match.group(3)), length))
        : Optional.empty();
  }

  String getKey() {
    return PREFIX + hash.substring(0, 2) + "/" + hash.substring(2) + "-" + backupNumber;
  }

  static void writeList(DataOutputStream output, List<Blob> blobs) throws IOException {
    output.writeInt(blobs.size());
    for (Blob blob : blobs) {
      blob.write(output);
    }
  }

  void write(DataOutputStream output) throws IOException {
    output.writeUTF(hash);
    output.writeLong(backupNumber);
    output.writeLong(length);
  }

  static Blob read(DataInputStream input) throws IOException {
    return new Blob(input.readUTF(), input.readLong(), input.readLong());
  }
}
