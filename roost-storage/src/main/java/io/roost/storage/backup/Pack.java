package io.roost.storage.backup;

import io.roost.storage.metadata.HistoryKeyKind;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import java.io.DataInputStream;
import java.io.IOException;
import java.util.List;

/** Small objects of one segment in one {@link Blob}. */
record Pack(List<Entry> entries) {
  /** One key of the source store. Only an auxiliary key has an {@code etag}. */
  @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
  record Entry(String key, String etag, byte[] content) {
    boolean isIntact(String segment) {
      return MetadataReader.ignoreCorruption(
              () -> HistoryKeyKind.verifyContent(segment, key, content))
          .isPresent();
    }

    /** Returns whether this is a repair's substitute, which a later repair may replace. */
    boolean isSubstitute() {
      return HistoryKeyKind.isLoss(key, content)
          || (HistoryKeyKind.of(key) == HistoryKeyKind.RECORD
              && VersionRecord.decode(key, content).isReconstructed());
    }
  }

  /** Returns the entries other than a tail pack's pointer. */
  List<Entry> listHistoryEntries() {
    return entries.stream().filter(entry -> entry.key().startsWith(VersionRecord.PREFIX)).toList();
  }

  List<Entry> listHistoryEntries(HistoryKeyKind.Lookup lookup) {
    return listHistoryEntries().stream()
        .filter(entry -> HistoryKeyKind.of(entry.key()).getLookup() == lookup)
        .toList();
  }

  /** Decodes the pointer of a tail pack, which is its last entry. */
  Pointer decodePointer(String segment) {
    return Pointer.decode(segment, entries.getLast().content());
  }

  byte[] encode() {
    return BackupCodec.encode(output -> {
      output.writeInt(entries.size());
      for (Entry entry : entries) {
        output.writeUTF(entry.key());
        output.writeUTF(entry.etag());
        BackupCodec.writeBytes(output, entry.content());
      }
    });
  }

  static Pack read(DataInputStream input) throws IOException {
    return new Pack(
        BackupCodec.readList(
            input,
            fields ->
                new Entry(fields.readUTF(), fields.readUTF(), BackupCodec.readBytes(fields))));
  }
}
