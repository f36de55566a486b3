package io.roost.storage.backup;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/**
 * The content of one backup.
 *
 * @param startTime by the store's clock, before the first read of the segments
 * @param versionFloor the store's, which rises with each restore
 * @param storeNonces the random parts of the store's ids, which a restore retires
 * @param omittedSegments those that were damaged, and that no earlier backup held
 */
record Manifest(
    Instant startTime,
    long versionFloor,
    List<String> storeNonces,
    List<SegmentCopy> segments,
    List<String> omittedSegments) {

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
    });
  }

  static Manifest read(DataInputStream input) throws IOException {
    return new Manifest(
        Instant.ofEpochMilli(input.readLong()),
        input.readLong(),
        BackupCodec.readList(input, fields -> fields.readUTF()),
        BackupCodec.readList(input, SegmentCopy::read),
        BackupCodec.readList(input, fields -> fields.readUTF()));
  }

  private static void writeStrings(DataOutputStream output, List<String> strings)
      throws IOException {
    output.writeInt(strings.size());
    for (String string : strings) {
      output.writeUTF(string);
    }
  }
}
