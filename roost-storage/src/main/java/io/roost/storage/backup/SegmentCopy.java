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
 * @param completeUntil the copy holds every load that was acknowledged before this time
 * @param object the current version's, or null for a tombstone or version 0
 * @param tailPack the pointer, and the entries that fill no pack yet
 * @param versionPacks records and update ids, which later backups extend by version number
 * @param auxiliaryPacks the other keys of the history, which later backups compare by ETag
 */
record SegmentCopy(
    String segment,
    long version,
    String pointerEtag,
    Instant completeUntil,
    @Nullable Blob object,
    Blob tailPack,
    List<Blob> versionPacks,
    List<Blob> auxiliaryPacks) {

  SegmentCopy withCompleteUntil(Instant time) {
    return new SegmentCopy(
        segment, version, pointerEtag, time, object, tailPack, versionPacks, auxiliaryPacks);
  }

  /** Returns the packs. Of two entries with one key, the later one is the newer. */
  List<Blob> listPacks() {
    return Stream.of(versionPacks, auxiliaryPacks, List.of(tailPack))
        .flatMap(List::stream)
        .toList();
  }

  Stream<Blob> streamBlobs() {
    return Stream.concat(Stream.ofNullable(object), listPacks().stream());
  }

  void write(DataOutputStream output) throws IOException {
    output.writeUTF(segment);
    output.writeLong(version);
    output.writeUTF(pointerEtag);
    output.writeLong(completeUntil.toEpochMilli());
    output.writeBoolean(object != null);
    if (object != null) {
      object.write(output);
    }
    tailPack.write(output);
    Blob.writeList(output, versionPacks);
    Blob.writeList(output, auxiliaryPacks);
  }

  static SegmentCopy read(DataInputStream input) throws IOException {
    return new SegmentCopy(
        input.readUTF(),
        input.readLong(),
        input.readUTF(),
        Instant.ofEpochMilli(input.readLong()),
        input.readBoolean() ? Blob.read(input) : null,
        Blob.read(input),
        BackupCodec.readList(input, Blob::read),
        BackupCodec.readList(input, Blob::read));
  }
}
