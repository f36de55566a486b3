package io.roost.storage.backup;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The content of one backup.
 *
 * @param startTime the earlier of the store's and the backup's clocks before it read any segment
 * @param versionFloor the store's, which rises with each restore
 * @param storeNonces the random parts of the store's ids, which a restore retires
 * @param omittedSegments those that were damaged, and that no earlier backup held
 */
record Manifest(
    Instant startTime,
    long versionFloor,
    List<String> storeNonces,
    List<SegmentCopy> segments,
    List<String> omittedSegments,
    SourceStore source) {
  /** The length of the start of a blob that {@link #matchesPrefix} needs. */
  static final int PREFIX_LENGTH = Integer.BYTES + Long.BYTES + 1;

  /**
   * Tells a manifest from other blobs. An object starts with its magic number, and a pack has a
   * letter of its first key where a manifest has the highest byte of its floor.
   */
  static boolean matchesPrefix(byte[] prefix) {
    return ByteBuffer.wrap(prefix).getInt() == BackupCodec.FORMAT_VERSION
        && prefix[PREFIX_LENGTH - 1] == 0;
  }

  Stream<Blob> streamBlobs() {
    return segments.stream().flatMap(SegmentCopy::streamBlobs);
  }

  byte[] encode() {
    return BackupCodec.encode(output -> {
      output.writeLong(startTime.toEpochMilli());
      output.writeLong(versionFloor);
      writeStrings(output, storeNonces);
      output.writeInt(segments.size());
      for (SegmentCopy segment : segments) {
        segment.write(output);
      }
      writeStrings(output, omittedSegments);
      output.writeUTF(source.address());
      output.writeUTF(source.originId());
      for (SegmentCopy segment : segments) {
        output.writeLong(segment.versionFloor());
      }
    });
  }

  static Manifest read(DataInputStream input) throws IOException {
    Instant startTime = Instant.ofEpochMilli(input.readLong());
    long versionFloor = input.readLong();
    List<String> storeNonces = BackupCodec.readList(input, fields -> fields.readUTF());
    List<SegmentCopy> segments =
        new ArrayList<>(
            BackupCodec.readList(input, fields -> SegmentCopy.read(fields, versionFloor)));
    List<String> omittedSegments = BackupCodec.readList(input, fields -> fields.readUTF());
    SourceStore source = SourceStore.UNKNOWN;
    // The manifests of release 0.6.0 end here.
    if (input.available() > 0) {
      source = new SourceStore(input.readUTF(), input.readUTF());
      for (int index = 0; index < segments.size(); index++) {
        segments.set(index, segments.get(index).withVersionFloor(input.readLong()));
      }
    }
    return new Manifest(startTime, versionFloor, storeNonces, segments, omittedSegments, source);
  }

  private static void writeStrings(DataOutputStream output, List<String> strings)
      throws IOException {
    output.writeInt(strings.size());
    for (String string : strings) {
      output.writeUTF(string);
    }
  }
}
