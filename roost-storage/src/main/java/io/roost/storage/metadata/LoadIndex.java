package io.roost.storage.metadata;

import io.roost.storage.SingleFlight;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.WriteCondition;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the version of one segment that a load id has won. Blocking and thread-safe.
 *
 * <p>A version's own load id has a key in the history, but its {@link CombinedLoads} do not. They
 * are found through blocks of hashes that cover aligned ranges of 16, 256 and 4,096 versions, so a
 * new process reads about 70 objects for a day with one version a second.
 *
 * <p>Invariant: a block is a function of archived records only. Any process may therefore write it
 * without a condition, and one that is missing or corrupt is built again from smaller ranges.
 */
public final class LoadIndex {
  /** The promised 24 hours, plus an allowance for the publishers' clock errors. */
  public static final Duration RETENTION = Duration.ofHours(25);

  private static final Logger LOGGER = LoggerFactory.getLogger(LoadIndex.class);
  private static final int FAN_OUT = 16;

  private record Range(long firstVersion, int versionCount) {
    long getEndVersion() {
      return firstVersion + versionCount;
    }
  }

  /** Blocks that cover the unexpired combined loads from {@code firstVersion} to before the end. */
  private record Snapshot(long firstVersion, long endVersion, Map<Range, LoadIndexBlock> blocks) {}

  private final ObjectStore store;
  private final StorageEnvironment environment;
  private final MetadataReader metadata;
  private final String segment;
  private final String markerKey;
  private final SingleFlight refresh = new SingleFlight();

  /** Blocks that were built since the last {@link #saveBlocks}, by key. */
  private final Map<String, LoadIndexBlock> unsavedBlocks = new ConcurrentHashMap<>();

  private volatile SoftReference<@Nullable Snapshot> cachedSnapshot = new SoftReference<>(null);
  private volatile boolean hasMarker;

  public LoadIndex(ObjectStore store, StorageEnvironment environment, String segment) {
    this.store = store;
    this.environment = environment;
    this.metadata = new MetadataReader(store, environment.createRetrier());
    this.segment = segment;
    this.markerKey = VersionRecord.getLoadIndexPrefix(segment) + "first-version";
  }

  /**
   * Marks the segment as having combined loads from {@code baseVersion} on. Call it before the
   * compare-and-swap of a combined version: a segment without the marker has no index.
   */
  public void createMarker(long baseVersion) {
    if (!hasMarker) {
      RecordEncoder encoder = new RecordEncoder(Format.LOAD_INDEX_MARKER);
      encoder.writeString(segment);
      encoder.writeVarint(baseVersion);
      var _ =
          store.tryPut(
              markerKey, encoder.finish(), WriteCondition.IF_ABSENT, environment.createRetrier());
      hasMarker = true;
    }
  }

  /**
   * Returns the version that {@code loadId} had won when {@code pointer} was read. Writes nothing.
   */
  public Optional<VersionRecord> findLoad(Pointer pointer, String loadId) {
    Optional<VersionRecord> recent =
        pointer.history().stream().filter(record -> record.containsLoad(loadId)).findFirst();
    if (recent.isPresent() || pointer.history().size() == pointer.getVersion()) {
      return recent;
    }
    Queue<VersionRecord> found = new ConcurrentLinkedQueue<>();
    environment.runInParallel(
        () -> metadata.findLoad(pointer, loadId).ifPresent(found::add),
        () -> findCombinedLoad(pointer, loadId).ifPresent(found::add));
    return Optional.ofNullable(found.peek());
  }

  /** Stores the blocks that look-ups have built. After a failure, another process builds them. */
  public void saveBlocks() {
    try {
      environment.forEachInParallel(
          new TreeSet<>(unsavedBlocks.keySet()),
          FAN_OUT,
          key -> {
            LoadIndexBlock block = unsavedBlocks.remove(key);
            if (block != null) {
              store.put(key, block.encode(key), WriteCondition.NONE);
            }
          });
    } catch (StoreException failure) {
      LOGGER.debug("Did not save the load index of {}: {}", segment, failure.getMessage());
    }
  }

  private Optional<VersionRecord> findCombinedLoad(Pointer pointer, String loadId) {
    long hash = LoadIndexBlock.computeHash(loadId);
    return readBlocks(pointer).entrySet().stream()
        .flatMapToLong(block -> block.getValue().findVersions(block.getKey().firstVersion(), hash))
        .filter(version -> version <= pointer.getVersion())
        .sorted()
        .mapToObj(version -> metadata.readRecordOrLost(pointer, version))
        .filter(record -> record.containsLoad(loadId))
        .findFirst();
  }

  /** Returns blocks that cover at least the versions before {@code pointer}'s short history. */
  private Map<Range, LoadIndexBlock> readBlocks(Pointer pointer) {
    while (true) {
      Snapshot snapshot =
          Optional.ofNullable(cachedSnapshot.get()).or(this::readMarker).orElse(null);
      if (snapshot == null) {
        return Map.of();
      }
      if (snapshot.endVersion() >= pointer.history().getFirst().version()) {
        return snapshot.blocks();
      }
      refresh.runOrJoin(() -> {
        Snapshot latest = Objects.requireNonNullElse(cachedSnapshot.get(), snapshot);
        cachedSnapshot = new SoftReference<>(advanceSnapshot(latest, pointer));
      });
    }
  }

  private Optional<Snapshot> readMarker() {
    return metadata
        .readObject(
            markerKey,
            object ->
                RecordDecoder.decode(
                    Format.LOAD_INDEX_MARKER,
                    markerKey,
                    object.content(),
                    decoder -> {
                      RecordDecoder.checkField("segment", decoder.readString(), segment);
                      return decoder.readVarint();
                    }))
        .map(version -> new Snapshot(version, version, Map.of()));
  }

  /** Reads blocks from the newest to the oldest, until one has expired. */
  private Snapshot advanceSnapshot(Snapshot previous, Pointer pointer) {
    long endVersion = pointer.history().getFirst().version();
    if (previous.endVersion() >= endVersion) {
      return previous;
    }
    long firstVersion = previous.firstVersion();
    Map<Range, LoadIndexBlock> blocks = new HashMap<>();
    for (long version = endVersion; version > firstVersion; ) {
      List<Range> ranges = new ArrayList<>();
      while (version > firstVersion && ranges.size() < FAN_OUT) {
        ranges.add(getLargestRangeBefore(version));
        version = ranges.getLast().firstVersion();
      }
      for (var block : loadBlocks(ranges, previous, pointer).entrySet()) {
        Range range = block.getKey();
        if (range.versionCount() == LoadIndexBlock.MAX_VERSION_COUNT
            && isExpired(block.getValue())) {
          firstVersion = Math.max(firstVersion, range.getEndVersion());
        } else {
          blocks.put(range, block.getValue());
        }
      }
    }
    return new Snapshot(firstVersion, endVersion, blocks);
  }

  private static Range getLargestRangeBefore(long endVersion) {
    int versionCount = LoadIndexBlock.MAX_VERSION_COUNT;
    while (endVersion % versionCount != 0) {
      versionCount /= FAN_OUT;
    }
    return new Range(endVersion - versionCount, versionCount);
  }

  /** Requires both clocks to agree, so that a jump of one expires nothing. */
  private boolean isExpired(LoadIndexBlock block) {
    long expiryMillis = block.getLatestMillis() + RETENTION.toMillis();
    return environment.time().currentTimeMillis() > expiryMillis
        && environment.createRetrier().call(store::getStoreTime).toEpochMilli() > expiryMillis;
  }

  private Map<Range, LoadIndexBlock> loadBlocks(
      List<Range> ranges, Snapshot previous, Pointer pointer) {
    Map<Range, LoadIndexBlock> blocks = new ConcurrentHashMap<>();
    environment.forEachInParallel(
        ranges,
        FAN_OUT,
        range ->
            blocks.put(
                range,
                Objects.requireNonNullElseGet(
                    previous.blocks().get(range), () -> loadBlock(range, previous, pointer))));
    return blocks;
  }

  private LoadIndexBlock loadBlock(Range range, Snapshot previous, Pointer pointer) {
    if (range.getEndVersion() <= previous.firstVersion()) {
      return LoadIndexBlock.EMPTY;
    }
    if (range.versionCount() == 1) {
      return LoadIndexBlock.of(metadata.readRecordOrLost(pointer, range.firstVersion()));
    }
    String key =
        VersionRecord.getLoadIndexPrefix(segment)
            + range.firstVersion()
            + "-"
            + range.versionCount();
    Optional<LoadIndexBlock> stored =
        MetadataReader.ignoreCorruption(() ->
                metadata.readObject(key, object -> LoadIndexBlock.decode(key, object.content())))
            .flatMap(Function.identity());
    if (stored.isPresent()) {
      return stored.get();
    }
    int childLength = range.versionCount() / FAN_OUT;
    List<Range> children =
        LongStream.range(0, FAN_OUT)
            .mapToObj(index -> new Range(range.firstVersion() + index * childLength, childLength))
            .toList();
    LoadIndexBlock block =
        LoadIndexBlock.mergeBlocks(loadBlocks(children, previous, pointer).values());
    unsavedBlocks.put(key, block);
    return block;
  }
}
