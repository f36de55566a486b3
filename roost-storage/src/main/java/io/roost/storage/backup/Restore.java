package io.roost.storage.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.ConditionCheckingStore;
import io.roost.storage.RestoreAudit;
import io.roost.storage.RestoreGuard;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.catalog.CatalogTable;
import io.roost.storage.catalog.CatalogWriter;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.StoredPointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Restores a backup to an empty store.
 *
 * <p>Invariant: the first write marks the store as being restored from one manifest, and the last
 * replaces that mark with the version floor. In between, servers and publishers refuse the store,
 * and any number of runs may write the same content. Afterward a run only repeats the report, and
 * only while no segment has changed.
 */
public final class Restore {
  /** Holds the restore's id, which its last write removes from the version floor's key. */
  private static final String ID_KEY = "guard/restore-id";

  /**
   * The settings of a run.
   *
   * @param number the backup, or null for the interrupted restore's or else the latest
   * @param skipsDamaged whether to finish without the segments that are damaged in the backup
   */
  public record Options(@Nullable Long number, boolean skipsDamaged) {
    public static final Options DEFAULT = new Options(null, false);
  }

  /**
   * A restored segment.
   *
   * @param lastLoadId that of its latest version, or empty if it is unknown
   * @param replayFrom it holds every load that was acknowledged before this time
   * @param expireAfter the idle time after which the original's collector deleted it, or 0 for
   *     never
   */
  public record RestoredSegment(
      String segment,
      long version,
      long cardinality,
      String lastLoadId,
      Instant replayFrom,
      Duration expireAfter) {}

  /**
   * A finished restore.
   *
   * @param startTime the backup's; a segment that it lacks was created later, unless it is omitted
   * @param versionFloor the number of each segment's next version
   * @param omittedSegments those that were damaged when the backup was taken, or are so in the
   *     backup
   * @param warnings damage at the location that did not affect the restore
   */
  public record Report(
      long number,
      Instant startTime,
      long versionFloor,
      List<RestoredSegment> segments,
      List<String> omittedSegments,
      List<String> warnings) {}

  private final ConditionCheckingStore store;
  private final BackupLocation location;
  private final StorageEnvironment environment;
  private final TransferProgress progress;
  private final RestoreGuard guard;
  private final MetadataReader metadata;

  private Restore(
      ObjectStore store,
      ObjectStore location,
      StorageEnvironment environment,
      TransferProgress progress) {
    this.store = ConditionCheckingStore.wrapForRestore(new ThrottledStore(store), environment);
    this.location = new BackupLocation(new ThrottledStore(location), environment);
    this.environment = environment;
    this.progress = progress;
    this.metadata = new MetadataReader(this.store, environment.createRetrier());
    this.guard = new RestoreGuard(this.store, environment.createRetrier());
  }

  /** Restores a backup at {@code location}, or resumes an interrupted restore of {@code store}. */
  public static Report restoreBackup(
      ObjectStore store,
      ObjectStore location,
      StorageEnvironment environment,
      Options options,
      TransferProgress progress) {
    return new Restore(store, location, environment, progress).runRestore(options);
  }

  private Report runRestore(Options options) {
    Optional<String> interruptedId = guard.findRunningRestore();
    StoreRetrier retrier = environment.createRetrier();
    if (interruptedId.isEmpty()) {
      Optional<Report> repeated = repeatReport(options);
      if (repeated.isPresent()) {
        return repeated.get();
      }
    }
    Blob manifestBlob = selectManifest(options.number(), interruptedId);
    Manifest manifest = location.readManifest(manifestBlob);
    String restoreId = getRestoreId(manifestBlob);
    if (interruptedId.isEmpty()) {
      checkEmpty();
      guard.beginRestore(restoreId);
    }
    guard.createOrigin(environment.random());
    var _ = store.tryPut(ID_KEY, restoreId.getBytes(UTF_8), WriteCondition.IF_ABSENT, retrier);

    Set<String> finished = metadata.listPointerEtags().keySet();
    var restorer = new SegmentRestorer(store, location, environment, progress);
    SortedMap<String, CatalogEntry> entries = new ConcurrentSkipListMap<>();
    SortedMap<String, RestoredSegment> restored = new ConcurrentSkipListMap<>();
    SortedMap<String, String> damage = new ConcurrentSkipListMap<>();
    progress.segmentCount.set(manifest.segments().size());
    // The longest histories first, so that none runs alone at the end.
    environment.forEachInParallel(
        manifest.segments().stream()
            .sorted(Comparator.comparingInt(copy -> -copy.versionPacks().size()))
            .toList(),
        Backup.PARALLELISM,
        copy -> {
          try {
            StoredPointer stored =
                finished.contains(copy.segment())
                    ? restorer.readFinishedSegment(copy)
                    : restorer.restoreSegment(copy);
            if (copy.version() > 0) {
              entries.put(copy.segment(), stored.toCatalogEntry());
            }
            restored.put(copy.segment(), describeSegment(copy, stored.pointer()));
          } catch (RoostException failure) {
            if (failure.getCode() != ErrorCode.CORRUPT_DATA) {
              throw failure;
            }
            damage.put(copy.segment(), String.valueOf(failure.getMessage()));
          }
          progress.finishedCount.incrementAndGet();
        });
    if (!damage.isEmpty() && !options.skipsDamaged()) {
      throw new RoostException(
          ErrorCode.CORRUPT_DATA,
          "%d segments are damaged in backup %d, first %s: %s; restore another backup to an empty prefix, or finish without them with --skip-damaged"
              .formatted(
                  damage.size(),
                  manifestBlob.backupNumber(),
                  damage.firstKey(),
                  damage.get(damage.firstKey())));
    }

    writeCatalog(entries.values());
    long versionFloor =
        guard.endRestore(manifest.versionFloor(), manifest.storeNonces(), environment);
    return finishReport(manifestBlob, manifest, versionFloor, restored);
  }

  /** An interrupted run may have completed the catalog without the segments that it skipped. */
  private void writeCatalog(Collection<CatalogEntry> entries) {
    var writer = new CatalogWriter(store, environment);
    writer.createCatalog(entries, () -> guard.findRunningRestore().isPresent());
    var catalog = new CatalogTable(metadata);
    var _ = catalog.refreshEntries();
    List<CatalogEntry> missing =
        entries.stream()
            .filter(entry -> catalog.getVersion(entry.segment()) < entry.version())
            .toList();
    if (!missing.isEmpty()) {
      writer.announceEntries(missing);
    }
  }

  /** Returns the report of a finished restore of the same backup, unless the store has changed. */
  private Optional<Report> repeatReport(Options options) {
    Long number = options.number();
    String restoreId =
        metadata.readObject(ID_KEY, object -> new String(object.content(), UTF_8)).orElse(null);
    if (restoreId == null) {
      return Optional.empty();
    }
    Blob manifestBlob =
        location.listManifests().stream()
            .filter(blob -> getRestoreId(blob).equals(restoreId))
            .filter(blob -> number == null || number == blob.backupNumber())
            .findAny()
            .orElse(null);
    if (manifestBlob == null) {
      return Optional.empty();
    }
    Manifest manifest = location.readManifest(manifestBlob);
    Set<String> segments = metadata.listPointerEtags().keySet();
    SortedMap<String, RestoredSegment> restored = new ConcurrentSkipListMap<>();
    environment.forEachInParallel(
        manifest.segments().stream().filter(copy -> segments.contains(copy.segment())).toList(),
        Backup.PARALLELISM,
        copy -> {
          Pointer pointer = metadata.readPointer(copy.segment()).pointer();
          if (pointer.getVersion() == copy.version()) {
            restored.put(copy.segment(), describeSegment(copy, pointer));
          }
        });
    long versionFloor = guard.readVersionFloor();
    boolean isWhole = restored.size() == manifest.segments().size();
    return versionFloor > 0
            && restored.size() == segments.size()
            && (isWhole || options.skipsDamaged())
        ? Optional.of(finishReport(manifestBlob, manifest, versionFloor, restored))
        : Optional.empty();
  }

  private Report finishReport(
      Blob manifestBlob,
      Manifest manifest,
      long versionFloor,
      SortedMap<String, RestoredSegment> restored) {
    var audit = new RestoreAudit(store, environment.createRetrier());
    if (audit.readVersionFloor() == 0) {
      audit.recordDamage(versionFloor, List.of());
    }
    Stream<String> skippedSegments =
        manifest.segments().stream()
            .map(SegmentCopy::segment)
            .filter(segment -> !restored.containsKey(segment));
    return new Report(
        manifestBlob.backupNumber(),
        manifest.startTime(),
        versionFloor,
        List.copyOf(restored.values()),
        Stream.concat(manifest.omittedSegments().stream(), skippedSegments).toList(),
        location.findHeadWarning().stream().toList());
  }

  private Blob selectManifest(@Nullable Long number, Optional<String> interruptedId) {
    List<Blob> manifests = location.listManifests();
    List<Blob> selected =
        manifests.stream().filter(blob -> number == null || number == blob.backupNumber()).toList();
    if (selected.isEmpty()) {
      throw Arguments.createError(
          "--backup is %d, but the complete backups are %s"
              .formatted(number, manifests.stream().map(Blob::backupNumber).toList()));
    }
    return selected.reversed().stream()
        .filter(blob -> interruptedId.map(getRestoreId(blob)::equals).orElse(true))
        .findFirst()
        .orElseThrow(() ->
            Arguments.createError(
                store.getUrl()
                    + " holds an interrupted restore of another backup; delete its keys, or use another empty prefix"));
  }

  private static String getRestoreId(Blob manifest) {
    return manifest.hash().substring(0, 2 * Long.BYTES);
  }

  private void checkEmpty() {
    // A console creates an empty object for a directory, and `roost check-store` leaves the probe.
    store
        .streamObjects("", environment.createRetrier())
        .map(ObjectSummary::key)
        .filter(key -> !key.isEmpty() && !key.startsWith(ConditionCheckingStore.PROBE_KEY))
        .findFirst()
        .ifPresent(key -> {
          throw Arguments.createError(
              "a restore needs an empty prefix, but %s has the key %s"
                  .formatted(store.getUrl(), key));
        });
  }

  private static RestoredSegment describeSegment(SegmentCopy copy, Pointer pointer) {
    Optional<VersionRecord> latest = pointer.findRecord(pointer.getVersion());
    return new RestoredSegment(
        copy.segment(),
        copy.version(),
        latest.map(VersionRecord::getCardinality).orElse(0L),
        latest.map(VersionRecord::loadId).orElse(""),
        copy.completeUntil(),
        pointer.policy().expiresSegment() ? pointer.policy().expireAfter() : Duration.ZERO);
  }
}
