package io.roost.storage.backup;

import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.protocol.SegmentNames;
import io.roost.storage.RestoreGuard;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.StoreIdentity;
import io.roost.storage.catalog.CatalogTable;
import io.roost.storage.evidence.PointerVerifier;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.PointerSettings;
import io.roost.storage.metadata.StoredPointer;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One incremental backup of a live store, which it only reads.
 *
 * <p>Invariant: a segment's copy is the state at one read of its pointer. The object and the
 * records that the pointer names are immutable and were written before it, so they can be copied
 * later, and nothing of a later version is copied. Segments are independent of each other.
 */
public final class Backup {
  static final int PARALLELISM = 256;

  /** Each attempt lasts longer than the retention time, so more of them would not help. */
  private static final int MAX_ATTEMPT_COUNT = 4;

  /**
   * The settings of a run.
   *
   * @param keptCount the number of complete backups that remain, including this one
   * @param isFull whether to copy everything again, and rely on nothing at the location
   */
  public record Options(int keptCount, boolean isFull) {
    public Options {
      Arguments.checkRange("--keep", keptCount, 1, 10_000);
    }
  }

  /**
   * A complete backup.
   *
   * @param errors the damaged segments, which keep their previous copy if they have one
   * @param warnings failures to delete old backups
   */
  public record Report(
      long number,
      Instant startTime,
      int segmentCount,
      int copiedCount,
      List<String> errors,
      List<String> warnings) {}

  private final ObjectStore store;
  private final BackupLocation location;
  private final StorageEnvironment environment;
  private final Options options;
  private final TransferProgress progress;
  private final MetadataReader metadata;
  private final ObjectCopier objectCopier;
  private final CatalogTable catalog;

  /** The blobs at the location when this run started. */
  private final Set<Blob> listedBlobs = new HashSet<>();

  /** By hash, the listed blobs that {@link BackupLocation}'s invariant lets this run name. */
  private final Map<String, Blob> reusableBlobs = new HashMap<>();

  private final Map<String, SegmentCopy> previousCopies = new HashMap<>();
  private final AtomicInteger copiedCount = new AtomicInteger();
  private long number;
  private Instant startTime = Instant.EPOCH;
  private boolean hasCatalog;

  private Backup(
      ObjectStore store,
      ObjectStore location,
      StorageEnvironment environment,
      Options options,
      TransferProgress progress) {
    this.store = new ThrottledStore(store);
    this.location = new BackupLocation(new ThrottledStore(location), environment);
    this.environment = environment;
    this.options = options;
    this.progress = progress;
    this.metadata = new MetadataReader(this.store, environment.createRetrier());
    this.objectCopier = new ObjectCopier(environment);
    this.catalog = new CatalogTable(metadata);
  }

  /**
   * Adds a backup of {@code store} to {@code location}, and then deletes the oldest ones.
   *
   * @throws RoostException {@code conflict} if a later backup to that location started meanwhile
   */
  public static Report createBackup(
      ObjectStore store,
      ObjectStore location,
      StorageEnvironment environment,
      Options options,
      TransferProgress progress) {
    if (store.getUrl().equals(location.getUrl())
        && store.getEndpoint().equals(location.getEndpoint())) {
      throw Arguments.createError("--to must differ from the store, " + store.getUrl());
    }
    return new Backup(store, location, environment, options, progress).runBackup();
  }

  private Report runBackup() {
    StoreRetrier retrier = environment.createRetrier();
    var guard = new RestoreGuard(store, retrier);
    guard.checkNoUnconfirmedRestore();
    if (!metadata.mayHaveSegments()) {
      throw new RoostException(
          ErrorCode.SEGMENT_NOT_FOUND,
          store.getUrl() + " has no segments to back up; check --store and --endpoint");
    }
    long versionFloor = guard.readVersionFloor();
    BackupHead head = location.startRun(store.getUrl());
    number = head.lastNumber();
    startTime = retrier.call(store::getStoreTime);
    try {
      return copySegments(head, versionFloor, retrier);
    } catch (StoreException failure) {
      // A later run aborts the uploads of this one.
      if (!failure.isTransient()) {
        location.checkLatestRun(head);
      }
      throw failure;
    }
  }

  private Report copySegments(BackupHead head, long versionFloor, StoreRetrier retrier) {
    Set<String> segments = new ConcurrentSkipListSet<>();
    Map<String, String> pointerEtags = new HashMap<>();
    environment.runInParallel(
        () -> readPreviousBackup(head, versionFloor),
        () -> hasCatalog = catalog.refreshEntries().isPresent(),
        () -> pointerEtags.putAll(metadata.listPointerEtags()),
        () -> segments.addAll(metadata.listKeys(PointerSettings.PREFIX, Backup::parseSettingsKey)));
    segments.addAll(pointerEtags.keySet());
    segments.addAll(catalog.getEntries().keySet());
    segments.addAll(previousCopies.keySet());
    progress.segmentCount.set(segments.size());

    SortedMap<String, SegmentCopy> copies = new ConcurrentSkipListMap<>();
    SortedMap<String, String> errors = new ConcurrentSkipListMap<>();
    environment.forEachInParallel(
        segments,
        PARALLELISM,
        segment -> {
          try {
            updateCopy(segment, pointerEtags.get(segment))
                .ifPresent(copy -> copies.put(segment, copy));
          } catch (RoostException failure) {
            if (failure.getCode() != ErrorCode.CORRUPT_DATA) {
              throw failure;
            }
            Optional<SegmentCopy> previous = findIntactCopy(segment);
            previous.ifPresent(copy -> copies.put(segment, copy));
            errors.put(segment, describeDamage(segment, failure, previous));
          }
          progress.finishedCount.incrementAndGet();
        });

    var manifest =
        new Manifest(
            startTime,
            versionFloor,
            StoreIdentity.readStoredNonces(store, retrier),
            List.copyOf(copies.values()),
            errors.keySet().stream().filter(segment -> !copies.containsKey(segment)).toList());
    BackupHead completed =
        location.completeRun(head, writeBlob(manifest.encode()), options.keptCount());
    return new Report(
        number,
        startTime,
        copies.size(),
        copiedCount.get(),
        List.copyOf(errors.values()),
        deleteOldBackups(completed));
  }

  private static Optional<String> parseSettingsKey(String key) {
    return Optional.of(key.substring(PointerSettings.PREFIX.length()))
        .filter(SegmentNames::isValid);
  }

  private void readPreviousBackup(BackupHead head, long versionFloor) {
    listedBlobs.addAll(location.listBlobs());
    long previousNumber =
        head.manifests().isEmpty() ? 0 : head.manifests().getLast().backupNumber();
    Optional<Manifest> previous =
        previousNumber == 0
            ? Optional.empty()
            : MetadataReader.ignoreCorruption(
                () -> location.readManifest(head.manifests().getLast()));
    if (!options.isFull()) {
      Stream.concat(
              previous.stream().flatMap(Manifest::streamBlobs).filter(listedBlobs::contains),
              listedBlobs.stream().filter(blob -> blob.backupNumber() > previousNumber))
          .forEach(blob -> reusableBlobs.put(blob.hash(), blob));
    }
    // Only a confirmed restore, which raises the floor, lets a store lose segments or versions.
    previous.filter(manifest -> manifest.versionFloor() == versionFloor).stream()
        .flatMap(manifest -> manifest.segments().stream())
        .forEach(copy -> previousCopies.put(copy.segment(), copy));
  }

  private Optional<SegmentCopy> findIntactCopy(String segment) {
    return Optional.ofNullable(previousCopies.get(segment))
        .filter(copy -> copy.streamBlobs().allMatch(listedBlobs::contains));
  }

  /** Returns empty if the segment never had a pointer. */
  private Optional<SegmentCopy> updateCopy(String segment, @Nullable String pointerEtag) {
    Optional<SegmentCopy> previous = findIntactCopy(segment).filter(_ -> !options.isFull());
    if (previous.isPresent()
        && previous.get().pointerEtag().equals(pointerEtag)
        && previous.get().version() >= catalog.getVersion(segment)) {
      return Optional.of(previous.get().withCompleteUntil(startTime));
    }
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return copySegment(segment, previous);
      } catch (RoostException failure) {
        if (failure.getCode() != ErrorCode.VERSION_EXPIRED || attemptCount == MAX_ATTEMPT_COUNT) {
          throw failure;
        }
      }
    }
  }

  private Optional<SegmentCopy> copySegment(String segment, Optional<SegmentCopy> previous) {
    StoredPointer stored = readPointer(segment);
    Pointer pointer = stored.pointer();
    SegmentCopy known = previousCopies.get(segment);
    if (known != null && known.version() > pointer.getVersion()) {
      throw new RoostException(
          ErrorCode.CORRUPT_DATA,
          "the store has lost version %d; if it was restored, run `roost rebuild-catalog --restored`"
              .formatted(known.version()));
    }
    String etag = stored.etag();
    if (etag == null) {
      return Optional.empty();
    }
    // The object comes first, because only it can be collected.
    SegmentVersion data = pointer.getData();
    Blob object = data == null ? null : copyObject(data);
    var history =
        new HistoryCopier(store, location, environment, pack -> writeBlob(pack.encode()), pointer);
    previous.ifPresent(history::continueCopy);
    SegmentCopy copy = history.finishCopy(etag, startTime, object);
    copiedCount.incrementAndGet();
    return Optional.of(copy);
  }

  /** A complete catalog covers every acknowledged version, so it is evidence enough. */
  private StoredPointer readPointer(String segment) {
    CatalogEntry announced =
        hasCatalog ? catalog.getEntry(segment) : CatalogEntry.createUnknown(segment);
    StoredPointer stored = metadata.readPointer(segment);
    return announced.matchesEtag(stored.etag())
        ? stored
        : new PointerVerifier(metadata, environment.executor())
            .readPointer(segment, () -> announced, PointerVerifier.Scope.SETTINGS)
            .stored();
  }

  private Blob copyObject(SegmentVersion data) {
    Blob blob = Blob.of(data, number);
    Blob reusable = reusableBlobs.get(blob.hash());
    if (reusable != null && reusable.length() == blob.length()) {
      return reusable;
    }
    objectCopier.copyObject(store, data, location.getStore(), blob.getKey());
    progress.writtenBytes.addAndGet(blob.length());
    return blob;
  }

  private Blob writeBlob(byte[] content) {
    progress.writtenBytes.addAndGet(content.length);
    return location.writeBlob(content, number);
  }

  private static String describeDamage(
      String segment, RoostException failure, Optional<SegmentCopy> previous) {
    return "segment %s: %s; the backup %s"
        .formatted(
            segment,
            failure.getMessage(),
            previous
                .map(copy ->
                    "keeps its version %d of %s".formatted(copy.version(), copy.completeUntil()))
                .orElse("lacks it"));
  }

  /** The backup is complete either way, and the next one repeats this step. */
  private List<String> deleteOldBackups(BackupHead completed) {
    try {
      location.deleteUnusedBlobs(completed, listedBlobs);
      return List.of();
    } catch (RoostException failure) {
      return List.of("the data of old backups was not deleted: " + failure.getMessage());
    }
  }
}
