package io.roost.storage.metadata;

import static java.util.Objects.requireNonNull;

import io.roost.bitmap.ChunkSink;
import io.roost.bitmap.IdSet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The ids that an update's requests named, whether or not their membership changed. They are stored
 * before the pointer's compare-and-swap, under the nonce of the version's object. An id that one
 * load of a combined version removed and a later one added is listed only as added.
 *
 * @param added empty if the list was not kept
 * @param removed the same; they are removed after the others are added
 * @param stamps those of the added and then the removed ids, or none for an update without event
 *     times. Superseded {@link Events} are not listed.
 */
public record UpdateIds(Optional<int[]> added, Optional<int[]> removed, Optional<long[]> stamps) {
  /** A longer list of added or removed ids is not kept. */
  public static final int MAX_ID_COUNT = 1 << 20;

  public static String getKey(String segment, long version, long nonce) {
    return VersionRecord.getUpdatePrefix(segment)
        + version
        + "-"
        + HexFormat.of().toHexDigits(nonce);
  }

  public static byte[] encodeIds(String key, IdSet added, IdSet removed, @Nullable Events events) {
    var encoder = new RecordEncoder(Format.UPDATE_IDS);
    encoder.writeString(key);
    writeList(encoder, added);
    writeList(encoder, removed);
    if (events != null) {
      long minStamp = events.streamStamps().min().orElse(0);
      encoder.writeVarint(minStamp);
      concatIds(listIds(added), listIds(removed))
          .forEach(id -> encoder.writeVarint(events.getStamp(id) - minStamp));
    }
    return encoder.finish();
  }

  /** Returns the events of an update that has event times. */
  public Events getEvents() {
    return Events.of(
        concatIds(added.orElseThrow(), removed.orElseThrow()).toArray(), stamps.orElseThrow());
  }

  private static IntStream concatIds(int[] first, int[] second) {
    return IntStream.concat(Arrays.stream(first), Arrays.stream(second));
  }

  /** Returns the ids of the update that {@code record} describes. */
  public static UpdateIds readIds(MetadataReader metadata, VersionRecord record) {
    // Release b4ced8b wrote neither links nor ids.
    if (!record.notes().containsKey(HistoryLinks.NOTE)) {
      return new UpdateIds(Optional.empty(), Optional.empty(), Optional.empty());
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
          Optional<int[]> added = readList(decoder);
          Optional<int[]> removed = readList(decoder);
          if (!decoder.hasRemaining()) {
            return new UpdateIds(added, removed, Optional.empty());
          }
          long minStamp = decoder.readVarint();
          long[] stamps = new long[added.orElseThrow().length + removed.orElseThrow().length];
          Arrays.setAll(stamps, _ -> minStamp + decoder.readVarint());
          return new UpdateIds(added, removed, Optional.of(stamps));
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
