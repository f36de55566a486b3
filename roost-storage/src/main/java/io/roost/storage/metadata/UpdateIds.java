package io.roost.storage.metadata;

import static java.util.Objects.requireNonNull;

import io.roost.bitmap.ChunkSink;
import io.roost.bitmap.IdSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The ids that an update's requests named, whether or not their membership changed. They are stored
 * before the pointer's compare-and-swap, under the nonce of the version's object. An id that one
 * load of a combined version removed and a later one added is listed only as added.
 *
 * @param added empty if the list was not kept
 * @param removed the same; they are removed after the others are added
 */
public record UpdateIds(Optional<int[]> added, Optional<int[]> removed) {
  /** A longer list of added or removed ids is not kept. */
  public static final int MAX_ID_COUNT = 1 << 20;

  public static String getKey(String segment, long version, long nonce) {
    return VersionRecord.getUpdatePrefix(segment)
        + version
        + "-"
        + HexFormat.of().toHexDigits(nonce);
  }

  public static byte[] encodeIds(String key, IdSet added, IdSet removed) {
    var encoder = new RecordEncoder(Format.UPDATE_IDS);
    encoder.writeString(key);
    writeList(encoder, added);
    writeList(encoder, removed);
    return encoder.finish();
  }

  /** Returns the ids of the update that {@code record} describes. */
  public static UpdateIds readIds(MetadataReader metadata, VersionRecord record) {
    if (!record.notes().containsKey(HistoryLinks.NOTE)) {
      return new UpdateIds(Optional.empty(), Optional.empty()); // Release b4ced8b wrote neither.
    }
    String key = getKey(record.segment(), record.version(), requireNonNull(record.data()).nonce());
    return metadata
        .readObject(key, object -> decodeIds(key, object.content()))
        .orElseThrow(() -> RecordDecoder.createCorruptionError(key, "it is missing"));
  }

  private static UpdateIds decodeIds(String key, byte[] bytes) {
    return RecordDecoder.decode(
        Format.UPDATE_IDS,
        key,
        bytes,
        decoder -> {
          RecordDecoder.checkField("key", decoder.readString(), key);
          return new UpdateIds(readList(decoder), readList(decoder));
        });
  }

  private static Optional<int[]> readList(RecordDecoder decoder) {
    return decoder.readBoolean() ? Optional.of(decoder.readIds(MAX_ID_COUNT)) : Optional.empty();
  }

  private static void writeList(RecordEncoder encoder, IdSet ids) {
    boolean isKept = ids.getCardinality() <= MAX_ID_COUNT;
    encoder.writeBoolean(isKept);
    if (isKept) {
      encoder.writeIds(listIds(ids));
    }
  }

  /** Returns {@code ids} in ascending unsigned order. */
  public static int[] listIds(IdSet ids) {
    IntStream.Builder list = IntStream.builder();
    try {
      ids.writeTo(
          new ChunkSink() {
            @Override
            public void writeWords(int key, long[] words) {
              BitSet.valueOf(words).stream().forEach(value -> list.add((key << 16) | value));
            }

            @Override
            public void writeValues(int key, char[] values, int count) {
              IntStream.range(0, count).forEach(index -> list.add((key << 16) | values[index]));
            }
          });
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return list.build().toArray();
  }
}
