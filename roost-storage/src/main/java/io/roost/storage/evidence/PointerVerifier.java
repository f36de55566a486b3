package io.roost.storage.evidence;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import io.roost.protocol.RoostException;
import io.roost.storage.ObjectKey;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.CatalogFollower;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.PointerSettings;
import io.roost.storage.metadata.StoredPointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads pointers, and fails with a {@link PointerDamageException} for one that was deleted or
 * replaced by an old copy. Blocking and thread-safe; it writes nothing.
 *
 * <p>Invariant: {@link EvidenceWriter} records versions without gaps and before they are
 * acknowledged, so a pointer at version V is behind if the record of V + 1 exists. Earlier releases
 * did not, and for their versions the catalog and the keys of objects and marks are the evidence.
 *
 * <p>A concurrent publish also puts evidence ahead of a pointer that was read earlier. Damage is
 * therefore reported only if a second read, sent after all evidence arrived, returns the same
 * pointer. No write repeats a pointer's content, so it was current throughout.
 *
 * <p>A listing can outlast many publishes. A later pointer is therefore compared with the earlier
 * listing first, and gets one of its own only if it then looks damaged and has stopped changing.
 */
public final class PointerVerifier {
  /** How much evidence is read. Each scope includes the previous one. */
  public enum Scope {
    /** The records of the current and the next version; a listing too if the history ends early. */
    VERSION,
    /** Also the copy of the epoch and the policy, on which every write depends. */
    SETTINGS,
    /** Also the records of the whole short history, and always a listing. */
    ALL
  }

  private record Evidence(
      List<VersionRecord> records,
      boolean isHistoryComplete,
      Optional<PointerSettings> settings,
      SegmentListing listing,
      CatalogEntry announced) {}

  private final MetadataReader metadata;
  private final Executor executor;

  /** Creates a verifier that sends parallel requests on {@code executor}. */
  public PointerVerifier(MetadataReader metadata, Executor executor) {
    this.metadata = metadata;
    this.executor = executor;
  }

  /** Reads a pointer whose version may be served without a catalog. */
  public StoredPointer readServablePointer(String segment) {
    try {
      return verifyServablePointer(
          metadata.readPointer(segment), CatalogEntry.createUnknown(segment));
    } catch (PointerDamageException failure) {
      // Only a complete catalog shows that an upload of release f3adcc0 was abandoned.
      CatalogEntry announced = findCatalogEntry(segment).orElseThrow(() -> failure);
      return verifyServablePointer(metadata.readPointer(segment), announced);
    }
  }

  /** Returns empty unless a complete catalog has the version of {@code segment}. */
  private Optional<CatalogEntry> findCatalogEntry(String segment) {
    List<CatalogEntry> entries = new ArrayList<>();
    try {
      metadata
          .readHead()
          .ifPresent(head ->
              new CatalogFollower(metadata)
                  .advance(
                      head,
                      entry -> {
                        if (entry.segment().equals(segment)) {
                          entries.add(entry);
                        }
                      }));
    } catch (RoostException _) {
      return Optional.empty();
    }
    return entries.stream().reduce(CatalogEntry::selectNewer).filter(entry -> !entry.isUnknown());
  }

  /**
   * Like {@link #readServablePointer}, after its first read. It may return a later pointer.
   *
   * @param announced the catalog's entry, as in {@link #readPointer}
   */
  public StoredPointer verifyServablePointer(StoredPointer stored, CatalogEntry announced) {
    return verifyPointer(stored, completedFuture(announced), Scope.VERSION).stored();
  }

  /**
   * Reads and verifies a pointer. A segment that never had one yields version 0 and a null ETag.
   *
   * @param catalog supplies the segment's entry: version 0 if a complete catalog has none, and an
   *     unknown one if there is no complete catalog. It runs in parallel with the other reads.
   */
  public VerifiedPointer readPointer(String segment, Supplier<CatalogEntry> catalog, Scope scope) {
    CompletableFuture<CatalogEntry> announced = supplyAsync(catalog, executor);
    return verifyPointer(metadata.readPointer(segment), announced, scope);
  }

  private VerifiedPointer verifyPointer(
      StoredPointer first, CompletableFuture<CatalogEntry> announced, Scope scope) {
    String segment = first.pointer().segment();
    StoredPointer stored = first;
    SegmentListing earlierListing = null;
    while (true) {
      Pointer pointer = stored.pointer();
      Evidence evidence = readEvidence(pointer, announced, scope, earlierListing);
      Optional<String> contradiction = findContradiction(stored, evidence);
      if (contradiction.isEmpty()) {
        return new VerifiedPointer(
            stored,
            pointer.getVersion() == 0 || evidence.isHistoryComplete(),
            evidence.settings().filter(settings -> settings.matchesPointer(pointer)).isPresent());
      }
      StoredPointer latest = metadata.readPointer(segment);
      if (latest.equals(stored) && earlierListing == null) {
        throw new PointerDamageException(
            segment,
            (stored.isMissing() ? "it is missing" : "it is at version " + pointer.getVersion())
                + ", but "
                + contradiction.get());
      }
      earlierListing =
          latest.equals(stored) || evidence.listing().objects().isEmpty()
              ? null
              : evidence.listing();
      stored = latest;
    }
  }

  private Evidence readEvidence(
      Pointer pointer,
      CompletableFuture<CatalogEntry> announced,
      Scope scope,
      @Nullable SegmentListing earlierListing) {
    String segment = pointer.segment();
    CompletableFuture<Optional<VersionRecord>> successor =
        supplyAsync(() -> metadata.findArchivedRecord(segment, pointer.getNextVersion()), executor);
    CompletableFuture<Optional<PointerSettings>> settings =
        scope == Scope.VERSION && pointer.revision() > 0
            ? completedFuture(Optional.empty())
            : supplyAsync(() -> metadata.findSettings(segment), executor);
    List<VersionRecord> records = new ArrayList<>();
    for (VersionRecord record : pointer.history()) {
      if (scope == Scope.ALL || record.version() == pointer.getVersion()) {
        metadata.findArchivedRecord(segment, record.version()).ifPresent(records::add);
      }
    }
    boolean isHistoryComplete = hasCurrentRecord(pointer, records) && isUpgraded(pointer);
    SegmentListing listing =
        scope == Scope.ALL || !(isHistoryComplete || isRecordPending(pointer))
            ? Objects.requireNonNullElseGet(
                earlierListing, () -> SegmentListing.listSegment(metadata, segment))
            : SegmentListing.EMPTY;
    StorageEnvironment.joinFuture(CompletableFuture.allOf(successor, settings, announced));
    successor.join().ifPresent(records::addFirst);
    return new Evidence(records, isHistoryComplete, settings.join(), listing, announced.join());
  }

  /**
   * Returns whether the history ends just before the version of {@code pointer}, as it does between
   * the swap and the record of every publish. No later version is acknowledged until it has both.
   */
  private boolean isRecordPending(Pointer pointer) {
    long previousVersion = pointer.gaps().getPredecessor(pointer.getVersion());
    return previousVersion > 0
        && !pointer.history().getLast().mayHaveUnrecordedSuccessor()
        && metadata.findArchivedRecord(pointer.segment(), previousVersion).isPresent();
  }

  /** Returns whether a successor of the version of {@code pointer} would have a record. */
  private boolean isUpgraded(Pointer pointer) {
    return !pointer.history().getLast().mayHaveUnrecordedSuccessor()
        || metadata
            .readObject(EvidenceWriter.getUpgradeMarkerKey(pointer.segment()), StoredObject::etag)
            .isPresent();
  }

  private static boolean hasCurrentRecord(Pointer pointer, List<VersionRecord> records) {
    return records.stream()
        .anyMatch(record ->
            record.version() == pointer.getVersion()
                && record.loadId().equals(pointer.history().getLast().loadId()));
  }

  private static Optional<String> findContradiction(StoredPointer stored, Evidence evidence) {
    Pointer pointer = stored.pointer();
    return evidence.records().stream()
        .flatMap(record -> compareRecord(pointer, record).stream())
        .findFirst()
        .or(() -> compareCatalog(pointer, evidence.announced()))
        .or(() -> evidence.settings().flatMap(settings -> compareSettings(pointer, settings)))
        .or(() -> compareListing(stored, evidence));
  }

  /** Returns how the history's {@code record} contradicts {@code pointer}, if it does. */
  static Optional<String> compareRecord(Pointer pointer, VersionRecord record) {
    String key = record.getKey();
    if (record.version() > pointer.getVersion()) {
      return Optional.of(key + " exists");
    }
    return pointer
        .findRecord(record.version())
        .filter(held -> !record.matchesVersion(held))
        .filter(_ -> !record.isLost() || record.version() == pointer.getVersion())
        .map(held -> key + " does not record its load " + held.loadId());
  }

  /**
   * Returns how the catalog's entry contradicts {@code pointer}, if it does. A concurrent publish
   * can cause that too, so only {@link #readPointer} proves damage.
   */
  public static Optional<String> compareCatalog(Pointer pointer, CatalogEntry announced) {
    if (!announced.isUnknown() && announced.version() > pointer.getVersion()) {
      return Optional.of("the catalog is at version " + announced.version());
    }
    return pointer
        .findRecord(announced.version())
        .filter(held -> !Objects.equals(held.data(), announced.data()))
        .map(held -> "the catalog has another object for version " + held.version());
  }

  private static Optional<String> compareSettings(Pointer pointer, PointerSettings settings) {
    return settings.precedesPointer(pointer)
        ? Optional.empty()
        : Optional.of(
            "its revision %d lacks the epoch, policy or aborts of revision %d in %s"
                .formatted(
                    pointer.revision(),
                    settings.revision(),
                    PointerSettings.getKey(pointer.segment())));
  }

  private static Optional<String> compareListing(StoredPointer stored, Evidence evidence) {
    Pointer pointer = stored.pointer();
    SegmentListing listing = evidence.listing();
    // Earlier releases upload version 1 before they create the pointer. Only a complete catalog
    // shows that such an object was never acknowledged, or the initial settings that record this.
    boolean hasOrphanedObject =
        stored.isMissing()
            && !listing.objects().isEmpty()
            && evidence.announced().isUnknown()
            && evidence.settings().isEmpty();
    // Release f3adcc0 did not record a successor that a restored pointer lacks.
    boolean hasUnrecordedSuccessor =
        evidence.announced().isUnknown()
            && listing.objects().stream()
                .anyMatch(key -> SegmentListing.mayBeUnrecordedVersion(key, pointer))
            && !evidence.isHistoryComplete();
    return hasOrphanedObject
            || hasUnrecordedSuccessor
            || listing.provesReplacement(
                pointer.getVersion(), pointer.getData(), pointer.gaps(), evidence.announced())
            || listing.getMaxEpoch() > pointer.epoch()
        ? Optional.of(
            "the objects under %s and their marks reach version %d and epoch %d"
                .formatted(
                    ObjectKey.getSegmentPrefix(pointer.segment()),
                    listing.getMaxVersion(),
                    listing.getMaxEpoch()))
        : Optional.empty();
  }
}
