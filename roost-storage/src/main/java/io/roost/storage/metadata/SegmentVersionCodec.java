package io.roost.storage.metadata;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.storage.SegmentVersion;
import org.jspecify.annotations.Nullable;

/** Encodes the reference to a version's object, which a tombstone lacks. */
final class SegmentVersionCodec {
  private static final int MAX_CHUNK_KEY = 0xFFFF;

  private SegmentVersionCodec() {}

  static void write(RecordEncoder encoder, @Nullable SegmentVersion data) {
    encoder.writeBoolean(data != null);
    if (data == null) {
      return;
    }
    encoder.writeVarint(data.epoch());
    encoder.writeLong(data.nonce());
    ObjectDescriptor object = data.object();
    encoder.writeVarint(object.length());
    encoder.writeVarint(object.directoryOffset());
    encoder.writeVarint(object.directoryLength());
    encoder.writeInt(object.directoryChecksum());
    encoder.writeVarint(object.cardinality());
    encoder.writeVarint(object.firstKey());
    encoder.writeVarint(object.lastKey());
  }

  static @Nullable SegmentVersion read(RecordDecoder decoder, String segment, long version) {
    if (!decoder.readBoolean()) {
      return null;
    }
    return new SegmentVersion(
        segment,
        version,
        decoder.readVarint(),
        decoder.readLong(),
        new ObjectDescriptor(
            decoder.readVarint(Integer.MAX_VALUE),
            decoder.readVarint(Integer.MAX_VALUE),
            decoder.readVarint(Integer.MAX_VALUE),
            decoder.readInt(),
            decoder.readVarint(),
            decoder.readVarint(MAX_CHUNK_KEY),
            decoder.readVarint(MAX_CHUNK_KEY)));
  }
}
