package io.roost.storage.backup;

import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.protocol.SegmentNames;
import io.roost.storage.RestoreGuard;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.StoreIdentity;
import io.roost.storage.UnreadableKeyStore;
import io.roost.storage.catalog.CatalogTable;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.PointerSettings;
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
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;

/**
 * One incremental backup of a live store, which it only reads.
 *
 * <p>Segments are independent of each other. Each gets a new copy from {@link SegmentCopier}, or
 * else is reported as damaged and keeps its latest intact copy.
 */
public final class Backup {
  /** Each segment in progress holds its old and new tail pack, outside the buffer limit. */
  static final int PARALLELISM = Math.clamp(Runtime.getRuntime().maxMemory() >> 22, 16, 256);

  /**
   * The settings of a run.
   *
   * @param keptCount the number of complete backups that remain, including this one
   * @param isFull whether to read everything from the store again, and share no blob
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
   * @param warnings damage at the location, and failures to delete old backups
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
  private final StoreRetrier retrier;
  private final RestoreGuard guard;
  private final Set<String> warnings = new ConcurrentSkipListSet<>();

  private Backup(
      ObjectStore store,
      BackupLocation location,
      StorageEnvironment environment,
      Options options,
      TransferProgress progress) {
    this.store = new UnreadableKeyStore(new ThrottledStore(store), environment);
    this.location = location;
    this.environment = environment;
    this.options = options;
    this.progress = progress;
    this.retrier = environment.createRetrier();
    this.guard = new RestoreGuard(store, retrier);
    this.metadata = new MetadataReader(this.store, retrier);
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
    var target = new BackupLocation(new ThrottledStore(location), environment);
    return new Backup(store, target, environment, options, progress).runBackup();
  }

  private Report runBackup() {
    guard.checkNoUnconfirmedRestore();
    if (!metadata.mayHaveSegments()) {
      throw new RoostException(
          ErrorCode.SEGMENT_NOT_FOUND,
          store.getUrl() + " has no segments to back up; check --store and --endpoint");
    }
    long versionFloor = guard.readVersionFloor();
    SourceStore source = SourceStore.of(store, guard);
    BackupHead head =
        location.startRun(store.getUrl(), manifests -> checkSameStore(source, manifests));
    try {
      location.writeReserve(head);
      return copySegments(head, versionFloor, source);
    } catch (StoreException failure) {
      // A later run aborts the uploads of this one.
      if (!failure.isTransient()) {
        location.checkLatestRun(head);
      }
      location.discardRejectedRun(head, options.keptCount(), failure);
      throw failure;
    }
  }

  private void checkSameStore(SourceStore source, List<Blob> manifests) {
    Manifest latest = new KeptBackups(location, manifests).findLatestManifest().orElse(null);
    if (latest != null && !source.matchesBackup(latest, location, metadata)) {
      String address = latest.source().address();
      throw location.createOtherStoreError(
          address.isEmpty() || address.equals(source.address())
              ? "a store with another history"
              : address,
          source.address());
    }
  }

  private Report copySegments(BackupHead head, long versionFloor, SourceStore source) {
    Instant startTime = readStartTime();
    var kept = new KeptBackups(location, head.manifests());
    var catalog = new CatalogTable(metadata);
    var hasCatalog = new AtomicBoolean();
    Set<Blob> listedBlobs = new HashSet<>();
    Set<String> segments = new ConcurrentSkipListSet<>();
    environment.runInParallel(
        () -> listedBlobs.addAll(location.listBlobs()),
        () ->
            kept.findLatestManifest().stream()
                .flatMap(manifest -> manifest.segments().stream())
                .forEach(copy -> segments.add(copy.segment())),
        () -> hasCatalog.set(catalog.refreshEntries().isPresent()),
        () -> segments.addAll(metadata.listPointerEtags().keySet()),
        () -> segments.addAll(metadata.listKeys(PointerSettings.PREFIX, Backup::parseSettingsKey)));
    segments.addAll(catalog.getEntries().keySet());
    progress.segmentCount.set(segments.size());

    long number = head.lastNumber();
    Map<String, Blob> reusableBlobs =
        options.isFull() ? Map.of() : selectReusableBlobs(head, kept, listedBlobs);
    var run =
        new SegmentCopier.Run(number, startTime, versionFloor, options.isFull(), reusableBlobs);
    var copier = new SegmentCopier(store, location, environment, run, progress, warnings::add);
    SortedMap<String, SegmentCopy> copies = new ConcurrentSkipListMap<>();
    SortedMap<String, String> errors = new ConcurrentSkipListMap<>();
    environment.forEachInParallel(
        segments,
        PARALLELISM,
        segment -> {
          CatalogEntry announced =
              hasCatalog.get() ? catalog.getEntry(segment) : CatalogEntry.createUnknown(segment);
          try {
            copier
                .copySegment(announced, kept.findLatestCopy(segment))
                .ifPresent(copy -> copies.put(segment, copy));
          } catch (RoostException failure) {
            if (failure.getCode() != ErrorCode.CORRUPT_DATA) {
              throw failure;
            }
            Optional<SegmentCopy> intact =
                kept.streamCopies(segment).filter(copier::isCopyIntact).findFirst();
            // A repair may need only those blobs of a damaged copy that are intact.
            Optional<SegmentCopy> previous = intact.or(() -> kept.findLatestCopy(segment));
            previous.ifPresent(copy -> copies.put(segment, copy));
            errors.put(segment, describeDamage(segment, failure, previous, intact.isPresent()));
          }
          progress.finishedCount.incrementAndGet();
        });
    new FreezeCopier(metadata, environment, copier)
        .copyLaterFreezes(catalog, copies, errors.keySet());

    byte[] manifest =
        new Manifest(
                startTime,
                versionFloor,
                MetadataReader.ignoreCorruption(
                        () -> StoreIdentity.readStoredNonces(store, retrier))
                    .orElse(List.of()),
                List.copyOf(copies.values()),
                errors.keySet().stream().filter(segment -> !copies.containsKey(segment)).toList(),
                source)
            .encode();
    progress.writtenBytes.addAndGet(manifest.length);
    BackupHead completed =
        location.completeRun(head, location.writeBlob(manifest, number), options.keptCount());
    deleteOldBackups(completed, listedBlobs);
    location.findHeadWarning().ifPresent(warnings::add);
    long copiedCount =
        copies.values().stream()
            .filter(copy -> copy.streamBlobs().anyMatch(blob -> blob.backupNumber() == number))
            .count();
    return new Report(
        number,
        startTime,
        copies.size(),
        (int) copiedCount,
        List.copyOf(errors.values()),
        List.copyOf(warnings));
  }

  /** A replay may start early but not late, so one clock that is ahead must not decide. */
  private Instant readStartTime() {
    return Instant.ofEpochMilli(
        Math.min(
            retrier.call(store::getStoreTime).toEpochMilli(),
            environment.time().currentTimeMillis()));
  }

  private static Optional<String> parseSettingsKey(String key) {
    return Optional.of(key.substring(PointerSettings.PREFIX.length()))
        .filter(SegmentNames::isValid);
  }

  private static Map<String, Blob> selectReusableBlobs(
      BackupHead head, KeptBackups kept, Set<Blob> listedBlobs) {
    Map<String, Blob> blobs = new HashMap<>();
    Stream.concat(
            kept.findLatestManifest().stream().flatMap(Manifest::streamBlobs),
            listedBlobs.stream().filter(head::isResumable))
        .forEach(blob -> blobs.put(blob.hash(), blob));
    return blobs;
  }

  private static String describeDamage(
      String segment, RoostException failure, Optional<SegmentCopy> previous, boolean isIntact) {
    return "segment %s: %s; the backup %s"
        .formatted(
            segment,
            failure.getMessage(),
            previous
                .map(copy ->
                    "keeps its version %d of %s%s"
                        .formatted(
                            copy.version(),
                            copy.completeUntil(),
                            isIntact ? "" : ", which is damaged too"))
                .orElse("lacks it"));
  }

  /** The backup is complete either way, and the next one repeats this step. */
  private void deleteOldBackups(BackupHead completed, Set<Blob> listedBlobs) {
    try {
      location.deleteUnusedBlobs(completed, listedBlobs);
    } catch (RoostException failure) {
      warnings.add("the data of old backups was not deleted: " + failure.getMessage());
    }
  }
}
