package io.roost.storage.backup;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One segment in a {@link Manifest}.
 *
 * @param versionFloor the store's when the copy was taken, which may precede its manifest's
 * @param completeUntil the copy holds every load that was acknowledged before this time
 * @param object the current version's, or null for a tombstone or version 0
 * @param tailPack the pointer, and the entries that fill no pack yet
 * @param versionPacks records and update ids, which later backups extend by version number
 * @param auxiliaryPacks the other keys of the history, which later backups compare by ETag
 */
record SegmentCopy(
    String segment,
    long version,
    long versionFloor,
    Instant completeUntil,
    @Nullable Blob object,
    Blob tailPack,
    List<Blob> versionPacks,
    List<Blob> auxiliaryPacks) {

  SegmentCopy withVersionFloor(long floor) {
    return new SegmentCopy(
        segment, version, floor, completeUntil, object, tailPack, versionPacks, auxiliaryPacks);
  }

  /** Returns the packs before the tail. Of two entries with one key, the later one is the newer. */
  List<Blob> listFullPacks() {
    return Stream.concat(versionPacks.stream(), auxiliaryPacks.stream()).toList();
  }

  Stream<Blob> streamBlobs() {
    return Stream.concat(
        Stream.ofNullable(object), Stream.concat(listFullPacks().stream(), Stream.of(tailPack)));
  }

  void write(DataOutputStream output) throws IOException {
    output.writeUTF(segment);
    output.writeLong(version);
    output.writeUTF(""); // Release 0.6.0 stored the ETag of the pointer here.
    output.writeLong(completeUntil.toEpochMilli());
    output.writeBoolean(object != null);
    if (object != null) {
      object.write(output);
    }
    tailPack.write(output);
    Blob.writeList(output, versionPacks);
    Blob.writeList(output, auxiliaryPacks);
  }

  static SegmentCopy read(DataInputStream input, long versionFloor) throws IOException {
    String segment = input.readUTF();
    long version = input.readLong();
    var _ = input.readUTF();
    return new SegmentCopy(
        segment,
        version,
        versionFloor,
        Instant.ofEpochMilli(input.readLong()),
        input.readBoolean() ? Blob.read(input) : null,
        Blob.read(input),
        BackupCodec.readList(input, Blob::read),
        BackupCodec.readList(input, Blob::read));
  }
}
