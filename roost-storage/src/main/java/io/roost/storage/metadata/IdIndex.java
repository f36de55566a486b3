package io.roost.storage.metadata;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.UnreadableKeyStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the versions of one segment that may name an id. Blocking and thread-safe.
 *
 * <p>Invariant: blocks only select the versions to read. A missing or damaged block selects all of
 * its range, so it costs time and never changes an answer. See journal/decisions/history-by-id.md.
 */
public final class IdIndex {
  /** Leaves most of a writer's store connections to its loads. */
  public static final int PARALLELISM = 64;

  /** Bounds the ids in memory, and those of a block. */
  private static final long MAX_BATCH_ID_COUNT = 4 << 20;

  /** The versions from the first to the last, and the block that covers exactly them, if any. */
  public record Span(long firstVersion, long lastVersion, @Nullable IdIndexBlock block) {}

  /** A version, with its ids if it is an update whose ids are all recorded and readable. */
  public record Version(VersionRecord record, Optional<UpdateIds> ids) {}

  private final ObjectStore store;
  private final StorageEnvironment environment;
  private final StoreRetrier retrier;
  private final MetadataReader metadata;
  private final Pointer pointer;

  public IdIndex(ObjectStore store, StorageEnvironment environment, Pointer pointer) {
    this.store = store;
    this.environment = environment;
    this.retrier = environment.createRetrier();
    this.metadata = new MetadataReader(store, retrier);
    this.pointer = pointer;
  }

  public List<IdIndexBlock> listBlocks() {
    List<IdIndexBlock> blocks = new ArrayList<>();
    store.forEachObject(
        IdIndexBlock.getPrefix(pointer.segment()),
        retrier,
        object -> IdIndexBlock.parseKey(object).ifPresent(blocks::add));
    return blocks;
  }

  /**
   * Partitions the versions from {@code firstVersion} on, in ascending order. No span crosses a
   * multiple of {@link IdIndexBlock#MAX_VERSION_COUNT}.
   */
  public List<Span> listSpans(long firstVersion) {
    NavigableMap<Long, IdIndexBlock> blocks = new TreeMap<>();
    listBlocks().forEach(block -> blocks.put(block.firstVersion(), block));
    List<Span> spans = new ArrayList<>();
    long version = pointer.gaps().roundUp(firstVersion);
    while (version <= pointer.getVersion()) {
      IdIndexBlock block = blocks.get(version);
      Long nextBlockVersion = blocks.higherKey(version);
      long lastVersion =
          block != null
              ? Math.max(version, block.lastVersion())
              : Math.min(
                  version | (IdIndexBlock.MAX_VERSION_COUNT - 1),
                  nextBlockVersion == null ? Long.MAX_VALUE : nextBlockVersion - 1);
      spans.add(new Span(version, lastVersion, block));
      version = pointer.gaps().getSuccessor(lastVersion);
    }
    return spans;
  }

  /** Returns the versions of {@code span} that the pointer has, in ascending order. */
  public List<Long> listVersions(Span span) {
    return selectExisting(LongStream.rangeClosed(span.firstVersion(), span.lastVersion()));
  }

  /** Returns those of them that may name {@code id}. */
  public List<Long> findVersions(Span span, int id) {
    IdIndexBlock block = span.block();
    try {
      return block == null
          ? listVersions(span)
          : selectExisting(
              retrier.readVerified(
                  () -> block.readVersions(new UnreadableKeyStore(store, environment), id)));
    } catch (RoostException failure) {
      boolean isUnusable =
          failure instanceof StoreException storeFailure
              ? storeFailure.getKind() == StoreException.Kind.NOT_FOUND
                  || storeFailure.getKind() == StoreException.Kind.INVALID_RANGE
              : failure.getCode() == ErrorCode.CORRUPT_DATA;
      if (!isUnusable) {
        throw failure;
      }
      return listVersions(span);
    }
  }

  private List<Long> selectExisting(LongStream versions) {
    return versions
        .filter(version -> version <= pointer.getVersion())
        .filter(version -> !pointer.gaps().containsVersion(version))
        .sorted()
        .boxed()
        .toList();
  }

  /** Passes {@code versions} to {@code consumer} in order, in batches, while it returns true. */
  public void readVersions(List<Long> versions, Predicate<List<Version>> consumer) {
    List<VersionRecord> records =
        environment.mapInParallel(versions, PARALLELISM, this::readRecord);
    for (int start = 0, end = 0; start < records.size(); start = end) {
      for (long idCount = 0; end < records.size() && idCount < MAX_BATCH_ID_COUNT; end++) {
        idCount += UpdateIds.countIds(records.get(end));
      }
      List<VersionRecord> batch = records.subList(start, end);
      if (!consumer.test(environment.mapInParallel(batch, PARALLELISM, this::readVersion))) {
        return;
      }
    }
  }

  private VersionRecord readRecord(long version) {
    return MetadataReader.ignoreCorruption(() -> metadata.readRecordOrLost(pointer, version))
        .orElseGet(() -> VersionRecord.createLost(pointer.segment(), version));
  }

  private Version readVersion(VersionRecord record) {
    try {
      return new Version(
          record,
          Optional.of(record)
              .filter(_ -> !VersionKind.OVERWRITE.matchesRecord(record))
              .filter(_ -> !EventTimeState.isReplacement(record))
              .map(update -> UpdateIds.readIds(metadata, update))
              .filter(ids -> ids.added().isPresent() && ids.removed().isPresent()));
    } catch (RoostException failure) {
      return switch (failure.getCode()) {
        case CORRUPT_DATA, VERSION_EXPIRED -> new Version(record, Optional.empty());
        default -> throw failure;
      };
    }
  }
}
