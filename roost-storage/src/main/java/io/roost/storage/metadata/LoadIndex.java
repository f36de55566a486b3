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
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the version of one segment that a load id has won. Blocking and thread-safe.
 *
 * <p>A version's own load id has a key in the history, and its {@link CombinedLoads} get theirs
 * later, from a collector. Recent ones are found through blocks of hashes that cover aligned ranges
 * of 16, 256 and 4,096 versions, so a new process reads about 70 objects for a day with one version
 * a second.
 *
 * <p>Invariant: a block is a function of archived records only. Any process may therefore write it
 * without a condition, and one that is missing or corrupt is built again from smaller ranges. So is
 * one that lacks its last record: a restored bucket can have blocks of versions that it lost. Only
 * the pointer can show that a segment has no combined loads.
 */
public final class LoadIndex {
  /**
   * How long a block is used at least: a day, plus an allowance for the publishers' clock errors.
   */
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

  private static final Snapshot INITIAL_SNAPSHOT = new Snapshot(1, 1, Map.of());

  private final ObjectStore store;
  private final StorageEnvironment environment;
  private final MetadataReader metadata;
  private final HistoryLinks links;
  private final String segment;
  private final String markerKey;
  private final SingleFlight refresh = new SingleFlight();

  /** Blocks that were built since the last {@link #saveBlocks}, by key. */
  private final Map<String, LoadIndexBlock> unsavedBlocks = new ConcurrentHashMap<>();

  /** Their records may be restored, so no block that covers one is stored or reused. */
  private final SortedSet<Long> lostVersions = new ConcurrentSkipListSet<>();

  private final Set<String> corruptKeys = ConcurrentHashMap.newKeySet();

  private volatile SoftReference<@Nullable Snapshot> cachedSnapshot = new SoftReference<>(null);
  private volatile boolean hasMarker;

  public LoadIndex(
      ObjectStore store, StorageEnvironment environment, HistoryLinks links, String segment) {
    this.links = links;
    this.store = store;
    this.environment = environment;
    this.metadata = new MetadataReader(store, environment.createRetrier());
    this.segment = segment;
    this.markerKey = getMarkerKey(segment);
  }

  /** Returns the key that exists if {@code segment} has combined versions. */
  public static String getMarkerKey(String segment) {
    return VersionRecord.getLoadIndexPrefix(segment) + "first-version";
  }

  /**
   * Writes the marker that tells collectors to write the keys of combined loads. Call it before the
   * compare-and-swap of a combined version.
   */
  public void createMarker() {
    if (!hasMarker) {
      RecordEncoder encoder = new RecordEncoder(Format.LOAD_INDEX_MARKER);
      encoder.writeString(segment);
      encoder.writeVarint(INITIAL_SNAPSHOT.firstVersion());
      byte[] content = encoder.finish();
      environment.createRetrier().run(() -> store.put(markerKey, content, WriteCondition.NONE));
      hasMarker = true;
    }
  }

  /** Describes the damaged parts of the index of a segment that has combined versions. */
  public List<String> listDamage(Pointer pointer) {
    var _ = readBlocks(pointer);
    List<String> damage = new ArrayList<>();
    corruptKeys.forEach(key -> damage.add(key + " is corrupt"));
    if (MetadataReader.ignoreCorruption(this::readMarker).flatMap(Function.identity()).isEmpty()) {
      damage.add(markerKey + " is missing or corrupt");
    }
    return damage;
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
    Queue<Long> candidates = new ConcurrentLinkedQueue<>();
    environment.runInParallel(
        () -> metadata.findLoad(pointer, loadId).ifPresent(found::add),
        () ->
            metadata
                .resolveLoadKey(pointer, VersionRecord.getAdditionKey(segment, loadId))
                .ifPresent(found::add),
        () -> candidates.addAll(listCandidateVersions(pointer, loadId)));
    return Optional.ofNullable(found.peek())
        .or(() ->
            candidates.stream()
                .map(version -> metadata.readRecordOrLost(pointer, version))
                .filter(record -> record.containsLoad(loadId))
                .findFirst());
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
              hasMarker = false; // The next combined version then restores a lost marker.
            }
          });
    } catch (StoreException failure) {
      LOGGER.debug("Did not save the load index of {}: {}", segment, failure.getMessage());
    }
  }

  private List<Long> listCandidateVersions(Pointer pointer, String loadId) {
    if (!links.mayHaveCombinedLoads(pointer)) {
      return List.of();
    }
    long hash = LoadIndexBlock.computeHash(loadId);
    return readBlocks(pointer).entrySet().stream()
        .flatMapToLong(block -> block.getValue().findVersions(block.getKey().firstVersion(), hash))
        .filter(version -> version <= pointer.getVersion())
        .sorted()
        .boxed()
        .toList();
  }

  /** Returns blocks that cover at least the versions before {@code pointer}'s short history. */
  private Map<Range, LoadIndexBlock> readBlocks(Pointer pointer) {
    while (true) {
      Snapshot snapshot = Objects.requireNonNullElse(cachedSnapshot.get(), INITIAL_SNAPSHOT);
      if (snapshot.endVersion() >= pointer.history().getFirst().version()) {
        return snapshot.blocks();
      }
      refresh.runOrJoin(() -> {
        Snapshot latest = Objects.requireNonNullElse(cachedSnapshot.get(), snapshot);
        cachedSnapshot = new SoftReference<>(advanceSnapshot(latest, pointer));
      });
    }
  }

  private Optional<Long> readMarker() {
    return metadata.readObject(
        markerKey,
        object ->
            RecordDecoder.decode(
                Format.LOAD_INDEX_MARKER,
                markerKey,
                object.content(),
                decoder -> {
                  RecordDecoder.checkField("segment", decoder.readString(), segment);
                  return decoder.readVarint();
                }));
  }

  /** Reads blocks from the newest to the oldest, until one has expired. */
  private Snapshot advanceSnapshot(Snapshot previous, Pointer pointer) {
    long endVersion = pointer.history().getFirst().version();
    if (previous.endVersion() >= endVersion) {
      return previous;
    }
    long firstVersion = previous.firstVersion();
    Map<Range, LoadIndexBlock> blocks = new HashMap<>();
    VersionGaps gaps = pointer.gaps();
    for (long version = gaps.getPredecessor(endVersion) + 1; version > firstVersion; ) {
      List<Range> ranges = new ArrayList<>();
      while (version > firstVersion && ranges.size() < FAN_OUT) {
        ranges.add(getLargestRangeBefore(version));
        version = gaps.getPredecessor(ranges.getLast().firstVersion()) + 1;
      }
      for (var block : loadBlocks(ranges, FAN_OUT, previous, pointer).entrySet()) {
        Range range = block.getKey();
        if (range.versionCount() == LoadIndexBlock.MAX_VERSION_COUNT
            && isExpired(range, block.getValue())) {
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

  /**
   * Requires both clocks to agree, so that a jump of one expires nothing. All earlier blocks expire
   * with this one, so the load keys of all versions up to its end must exist, and have been
   * audited.
   */
  private boolean isExpired(Range range, LoadIndexBlock block) {
    long expiryMillis = block.getLatestMillis() + RETENTION.toMillis();
    return environment.time().currentTimeMillis() > expiryMillis
        && environment.createRetrier().call(store::getStoreTime).toEpochMilli() > expiryMillis
        && LoadKeyAudit.readAudit(metadata, segment)
            .map(LoadKeyAudit::confirmed)
            .or(() -> LoadKeyRange.readRange(metadata, segment))
            .filter(keyed -> keyed.coversRange(new LoadKeyRange(0, range.getEndVersion())))
            .isPresent();
  }

  private Map<Range, LoadIndexBlock> loadBlocks(
      List<Range> ranges, int parallelism, Snapshot previous, Pointer pointer) {
    Map<Range, LoadIndexBlock> blocks = new ConcurrentHashMap<>();
    environment.forEachInParallel(
        ranges,
        parallelism,
        range ->
            blocks.put(
                range,
                Objects.requireNonNullElseGet(
                    hasLostVersion(range) ? null : previous.blocks().get(range),
                    () -> loadBlock(range, previous, pointer))));
    return blocks;
  }

  private boolean hasLostVersion(Range range) {
    return !lostVersions.subSet(range.firstVersion(), range.getEndVersion()).isEmpty();
  }

  private LoadIndexBlock loadBlock(Range range, Snapshot previous, Pointer pointer) {
    if (range.getEndVersion() <= previous.firstVersion()
        || pointer.gaps().roundUp(range.firstVersion()) >= range.getEndVersion()) {
      return LoadIndexBlock.EMPTY;
    }
    if (range.versionCount() == 1) {
      // An addition of a damaged record may be applied twice, which is safer than refusing all.
      Optional<VersionRecord> record = links.scanRecord(pointer, range.firstVersion());
      var _ =
          record.isEmpty()
              ? lostVersions.add(range.firstVersion())
              : lostVersions.remove(range.firstVersion());
      return record.map(LoadIndexBlock::of).orElse(LoadIndexBlock.EMPTY);
    }
    String key =
        VersionRecord.getLoadIndexPrefix(segment)
            + range.firstVersion()
            + "-"
            + range.versionCount();
    Optional<Optional<LoadIndexBlock>> stored =
        MetadataReader.ignoreCorruption(
            () -> metadata.readObject(key, object -> LoadIndexBlock.decode(key, object.content())));
    if (stored.isEmpty()) {
      corruptKeys.add(key);
    } else if (stored.get().isPresent()
        && links
            .scanRecord(pointer, range.getEndVersion() - 1)
            .map(stored.get().get()::coversRecord)
            .orElse(true)) {
      return stored.get().get();
    }
    int childLength = range.versionCount() / FAN_OUT;
    List<Range> children =
        LongStream.range(0, FAN_OUT)
            .mapToObj(index -> new Range(range.firstVersion() + index * childLength, childLength))
            .toList();
    // One larger child already has as many records as a process scans at a time.
    int parallelism = childLength > FAN_OUT ? 1 : FAN_OUT;
    LoadIndexBlock block =
        LoadIndexBlock.mergeBlocks(loadBlocks(children, parallelism, previous, pointer).values());
    if (!hasLostVersion(range)) {
      unsavedBlocks.put(key, block);
    }
    return block;
  }
}
