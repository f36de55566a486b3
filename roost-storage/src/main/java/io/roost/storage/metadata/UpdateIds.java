package io.roost.storage.metadata;

import static java.util.Objects.requireNonNull;

import io.roost.bitmap.ChunkSink;
import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreRetrier;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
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
 * @param loads what each of the {@link CombinedLoads} named, with its superseded events. It is
 *     empty for a single load, and in the versions of earlier releases.
 */
public record UpdateIds(
    Optional<int[]> added, Optional<int[]> removed, Optional<long[]> stamps, List<Load> loads) {
  /** A longer list of added or removed ids is not kept. */
  public static final int MAX_ID_COUNT = 1 << 20;

  /** Stands in place of the lowest stamp. No event has it. */
  private static final long NO_STAMPS = 1;

  private static final Pattern KEY_PATTERN = Pattern.compile(".*/(\\d{1,18})-\\p{XDigit}{16}");

  /** The stored bytes of an id and its stamp, their decoded form, and a backup's copies. */
  private static final int BUFFER_BYTES_PER_ID = 48;

  /** From this count, parallel reads on a slow link could exceed the timeout of a whole request. */
  public static final int MIN_LARGE_ID_COUNT = 1 << 13;

  private static final Pattern ID_COUNT = Pattern.compile("[+-](\\d{1,10}):\\p{XDigit}{8}");

  /** One load of a combined version. */
  public record Load(String source, UpdateIds ids) {}

  /** Lists the ids of an update. {@code events} are the same ids with their times, or null. */
  public static UpdateIds of(
      IdSet added, IdSet removed, @Nullable Events events, List<Load> loads) {
    Optional<int[]> addedIds = listIfKept(added);
    Optional<int[]> removedIds = listIfKept(removed);
    Optional<long[]> stamps =
        Optional.ofNullable(events)
            .map(timed ->
                LongStream.concat(
                        streamStamps(timed, addedIds.orElseThrow(), true),
                        streamStamps(timed, removedIds.orElseThrow(), false))
                    .toArray());
    return new UpdateIds(addedIds, removedIds, stamps, loads);
  }

  /** Lists the distinct events of a request, of which an id may have several of each action. */
  public static UpdateIds ofEvents(int[] ids, long[] stamps) {
    record Event(int id, long stamp) {}
    List<Event> events =
        IntStream.range(0, ids.length)
            .mapToObj(index -> new Event(ids[index], stamps[index]))
            .distinct()
            .sorted(
                Comparator.<Event, Boolean>comparing(event -> !Events.isAddition(event.stamp))
                    .thenComparing(Event::id, Integer::compareUnsigned))
            .toList();
    int addedCount =
        (int) events.stream().mapToLong(Event::stamp).filter(Events::isAddition).count();
    int[] sortedIds = events.stream().mapToInt(Event::id).toArray();
    return new UpdateIds(
        Optional.of(Arrays.copyOf(sortedIds, addedCount)),
        Optional.of(Arrays.copyOfRange(sortedIds, addedCount, sortedIds.length)),
        Optional.of(events.stream().mapToLong(Event::stamp).toArray()),
        List.of());
  }

  private static Optional<int[]> listIfKept(IdSet ids) {
    return Optional.of(ids)
        .filter(_ -> ids.getCardinality() <= MAX_ID_COUNT)
        .map(UpdateIds::listIds);
  }

  private static LongStream streamStamps(Events events, int[] ids, boolean isAddition) {
    return Arrays.stream(ids)
        .mapToLong(events.selectStamps(stamp -> Events.isAddition(stamp) == isAddition)::getStamp);
  }

  public static String getKey(String segment, long version, long nonce) {
    return getPrefix(segment, version) + HexFormat.of().toHexDigits(nonce);
  }

  /** Returns the key of the ids of {@code update}, which is {@link #isStoredFor} them. */
  public static String getKey(VersionRecord update) {
    return getKey(update.segment(), update.version(), requireNonNull(update.data()).nonce());
  }

  /** Returns whether the publisher of {@code record} stored ids. They may have expired since. */
  public static boolean isStoredFor(VersionRecord record) {
    return !VersionKind.OVERWRITE.matchesRecord(record)
        && !record.isDeleted()
        && record.notes().containsKey(HistoryLinks.NOTE);
  }

  /** Returns an upper bound of the ids that are stored for {@code record}. */
  public static long countIds(VersionRecord record) {
    return ID_COUNT
        .matcher(
            record.notes().getOrDefault(VersionKind.UPDATE_NOTE, "")
                + record.notes().getOrDefault(CombinedLoads.NOTE, ""))
        .results()
        .mapToLong(match -> Math.min(Long.parseLong(match.group(1)), MAX_ID_COUNT))
        .sum();
  }

  /** Returns the heap that verifying and copying the ids of {@code record} can take. */
  public static long estimateBufferBytes(VersionRecord record) {
    return countIds(record) * BUFFER_BYTES_PER_ID;
  }

  /** Returns the prefix of the keys of all attempts at {@code version}. */
  public static String getPrefix(String segment, long version) {
    return VersionRecord.getUpdatePrefix(segment) + version + "-";
  }

  /** Returns the version in a key of {@link #getKey}, or empty for any other key. */
  public static Optional<Long> parseVersion(String key) {
    return Optional.of(KEY_PATTERN.matcher(key))
        .filter(Matcher::matches)
        .map(match -> Long.parseLong(match.group(1)));
  }

  /** Returns the first page of the ids of {@code segment}, which is empty only if it has none. */
  public static List<ObjectSummary> listFirstObjects(
      ObjectStore store, StoreRetrier retrier, String segment) {
    return store.listFirstObjects(VersionRecord.getUpdatePrefix(segment), "", retrier);
  }

  public byte[] encodeIds(String key) {
    var encoder = new RecordEncoder(Format.UPDATE_IDS);
    encoder.writeString(key);
    writeChange(encoder, !loads.isEmpty());
    Map<String, Integer> sourceIndexes = new HashMap<>();
    for (Load load : loads) {
      boolean isNewSource = sourceIndexes.putIfAbsent(load.source, sourceIndexes.size()) == null;
      encoder.writeVarint(requireNonNull(sourceIndexes.get(load.source)));
      if (isNewSource) {
        encoder.writeString(load.source);
      }
      load.ids.writeChange(encoder, true);
    }
    return encoder.finish();
  }

  private void writeChange(RecordEncoder encoder, boolean hasSuccessor) {
    for (Optional<int[]> ids : List.of(added, removed)) {
      encoder.writeBoolean(ids.isPresent());
      ids.ifPresent(encoder::writeIds);
    }
    if (stamps.isPresent()) {
      long minStamp = Arrays.stream(stamps.get()).min().orElse(0);
      encoder.writeVarint(minStamp);
      Arrays.stream(stamps.get()).forEach(stamp -> encoder.writeVarint(stamp - minStamp));
    } else if (hasSuccessor) {
      encoder.writeVarint(NO_STAMPS);
    }
  }

  /** Returns the events of an update that has event times. */
  public Events getEvents() {
    return Events.of(streamIds().toArray(), stamps.orElseThrow());
  }

  private IntStream streamIds() {
    return IntStream.concat(
        Arrays.stream(added.orElseThrow()), Arrays.stream(removed.orElseThrow()));
  }

  /** Returns every id that a load named, with repetitions. */
  IntStream streamNamedIds() {
    return loads.isEmpty()
        ? streamIds()
        : loads.stream().flatMapToInt(load -> load.ids.streamIds());
  }

  /** Returns the stamps of the additions or removals of {@code id}. Without event times it is 0. */
  public List<Long> listStamps(int id, boolean isAddition) {
    int[] ids = (isAddition ? added : removed).orElseThrow();
    int offset = isAddition ? 0 : added.orElseThrow().length;
    return IntStream.range(0, ids.length)
        .filter(index -> ids[index] == id)
        .mapToObj(index -> stamps.isEmpty() ? 0 : stamps.get()[offset + index])
        .toList();
  }

  /**
   * Returns the ids of the update that {@code record} describes.
   *
   * @throws RoostException {@code version_expired} if they were collected or declared lost
   */
  public static UpdateIds readIds(MetadataReader metadata, VersionRecord record) {
    // Release b4ced8b wrote neither links nor ids.
    if (!record.notes().containsKey(HistoryLinks.NOTE)) {
      return new UpdateIds(Optional.empty(), Optional.empty(), Optional.empty(), List.of());
    }
    String key = getKey(record);
    return readKept(metadata, record, bytes -> decodeIds(key, bytes))
        .orElseThrow(() -> createExpiryError(record))
        .orElseThrow(() ->
            new RoostException(
                ErrorCode.VERSION_EXPIRED,
                "the load's start version or as_of is older than the kept updates of %s: a repair has declared the ids of version %d lost"
                    .formatted(record.segment(), record.version())));
  }

  /**
   * Returns the events of a version whose record was reconstructed from the catalog, if it was an
   * update with event times and its ids are intact. A replacement that is stored as an update has
   * no loads.
   */
  public static Optional<Events> recoverEvents(MetadataReader metadata, VersionRecord record) {
    if (!record.isReconstructed() || record.isDeleted()) {
      return Optional.empty();
    }
    String key = getKey(record);
    return MetadataReader.ignoreCorruption(
            () -> metadata.readLargeObject(key, bytes -> decodeIds(key, bytes)))
        .flatMap(stored -> stored.flatMap(ids -> ids))
        .filter(ids -> ids.stamps.isPresent() && !ids.loads.isEmpty())
        .map(UpdateIds::getEvents);
  }

  /** Returns the verified bytes of the ids of {@code update}, or empty if they were collected. */
  public static Optional<byte[]> readContent(MetadataReader metadata, VersionRecord update) {
    return readKept(
        metadata,
        update,
        bytes -> HistoryKeyKind.verifyContent(update.segment(), getKey(update), bytes));
  }

  /** Returns empty if the ids were collected, and fails if they are missing for another reason. */
  private static <T> Optional<T> readKept(
      MetadataReader metadata, VersionRecord update, Function<byte[], T> decoder) {
    String key = getKey(update);
    Optional<T> result =
        countIds(update) >= MIN_LARGE_ID_COUNT
            ? metadata.readLargeObject(key, decoder)
            : metadata.readObject(key, object -> decoder.apply(object.content()));
    if (result.isEmpty()
        && update.version() >= UpdateMarker.FIRST_KEPT.readVersion(metadata, update.segment())) {
      throw RecordDecoder.createCorruptionError(key, "it is missing");
    }
    return result;
  }

  /** Returns the error of a load that needs the collected ids of {@code record}. */
  public static RoostException createExpiryError(VersionRecord record) {
    return new RoostException(
        ErrorCode.VERSION_EXPIRED,
        "the load's start version or as_of is older than the kept updates of %s: the ids of version %d have passed the update retention"
            .formatted(record.segment(), record.version()));
  }

  /** Returns empty for the content of {@link HistoryKeyKind#encodeLoss}. */
  static Optional<UpdateIds> decodeIds(String key, byte[] bytes) {
    return RecordDecoder.decode(
        Format.UPDATE_IDS,
        key,
        bytes,
        decoder -> {
          RecordDecoder.checkField("key", decoder.readString(), key);
          if (!decoder.hasRemaining()) {
            return Optional.empty();
          }
          UpdateIds sum = readChange(decoder);
          List<String> sources = new ArrayList<>();
          List<Load> loads = new ArrayList<>();
          while (decoder.hasRemaining()) {
            int sourceIndex = decoder.readVarint(sources.size());
            if (sourceIndex == sources.size()) {
              sources.add(decoder.readString());
            }
            loads.add(new Load(sources.get(sourceIndex), readChange(decoder)));
          }
          return Optional.of(new UpdateIds(sum.added, sum.removed, sum.stamps, loads));
        });
  }

  private static UpdateIds readChange(RecordDecoder decoder) {
    Optional<int[]> added = readList(decoder);
    Optional<int[]> removed = readList(decoder);
    long minStamp = decoder.hasRemaining() ? decoder.readVarint() : NO_STAMPS;
    if (minStamp == NO_STAMPS) {
      return new UpdateIds(added, removed, Optional.empty(), List.of());
    }
    long[] stamps = new long[added.orElseThrow().length + removed.orElseThrow().length];
    Arrays.setAll(stamps, _ -> minStamp + decoder.readVarint());
    return new UpdateIds(added, removed, Optional.of(stamps), List.of());
  }

  private static Optional<int[]> readList(RecordDecoder decoder) {
    return decoder.readBoolean() ? Optional.of(decoder.readIds(MAX_ID_COUNT)) : Optional.empty();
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
