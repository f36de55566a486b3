package io.roost.storage.admin;

import io.roost.storage.SegmentVersion;
import io.roost.storage.evidence.SegmentListing;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionGaps;
import io.roost.storage.metadata.VersionRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Merges the evidence of one segment's versions for {@link PointerRepairer}. It makes no requests.
 *
 * <p>The history has precedence over the catalog, and the catalog over the pointer. A source with
 * less precedence only fills gaps, and completes reconstructed records.
 */
final class RepairPlan {
  private final Pointer pointer;
  private final CatalogEntry announced;
  private final SegmentListing listing;
  private final VersionGaps gaps;
  private final long archivedVersion;
  private final NavigableMap<Long, VersionRecord> records;

  /** The highest version whose content is known, or 0. */
  private final long knownVersion;

  /**
   * Creates a plan.
   *
   * @param pointer the damaged pointer, or the initial one if it is missing or corrupt
   * @param archivedVersion the highest version that has a key in the history, or 0
   * @param archived the intact records among the latest of the history
   */
  RepairPlan(
      Pointer pointer,
      CatalogEntry announced,
      SegmentListing listing,
      VersionGaps gaps,
      long archivedVersion,
      Map<Long, VersionRecord> archived) {
    this.pointer = pointer;
    this.announced = announced;
    this.listing = listing;
    this.gaps = gaps;
    this.archivedVersion = archivedVersion;
    this.records = new TreeMap<>(archived);
    List<VersionRecord> secondary = new ArrayList<>(pointer.history());
    if (!announced.isUnknown() && announced.version() > 0) {
      secondary.addFirst(VersionRecord.createRecovered(announced));
    }
    secondary.forEach(record -> records.putIfAbsent(record.version(), record));
    this.knownVersion =
        records.values().stream()
            .filter(record -> !record.isLost())
            .mapToLong(VersionRecord::version)
            .max()
            .orElse(0);
    for (VersionRecord held : pointer.history()) {
      VersionRecord merged = getRecord(held.version());
      if (merged.isLost()
          ? held.version() < knownVersion
          : merged.isReconstructed() && merged.matchesVersion(held)) {
        records.put(held.version(), held);
      }
    }
  }

  long getKnownVersion() {
    return knownVersion;
  }

  /** Returns the known version's object, or null for a tombstone or version 0. */
  @Nullable SegmentVersion getKnownData() {
    return knownVersion == 0 ? null : getRecord(knownVersion).data();
  }

  /** Returns the merged record of {@code version}, which is lost if no source has one. */
  VersionRecord getRecord(long version) {
    VersionRecord record = records.get(version);
    if (record != null) {
      return record;
    }
    return version > knownVersion && !isLatestVersionUnknown()
        ? VersionRecord.createSkipped(pointer.segment(), version)
        : VersionRecord.createLost(pointer.segment(), version);
  }

  /**
   * Returns whether a version after the known one may have been acknowledged, or its object is
   * missing.
   */
  boolean isLatestVersionUnknown() {
    // An interrupted repair may have uploaded its copy after the numbers that it skipped.
    long skippedVersion =
        records.tailMap(knownVersion).values().stream()
            .filter(VersionRecord::isSkipped)
            .mapToLong(VersionRecord::version)
            .reduce(knownVersion, (version, _) -> gaps.getSuccessor(version));
    // Only a complete catalog shows that an upload of release f3adcc0 was never acknowledged.
    boolean hasOrphanedObject =
        gaps.roundDown(listing.getMaxVersion()) > skippedVersion
            && (knownVersion == 0
                ? pointer.revision() == 0
                : Objects.requireNonNull(records.get(knownVersion)).mayHaveUnrecordedSuccessor());
    return archivedVersion > skippedVersion
        || listing.provesReplacement(skippedVersion, getKnownData(), gaps)
        || listing.lacksObject(getKnownData())
        || (hasOrphanedObject && announced.isUnknown());
  }

  /** Returns the highest version number that any pointer can have held. */
  long getLastUsedVersion() {
    long lastVersion =
        Math.max(gaps.roundDown(listing.getMaxVersion()), Math.max(archivedVersion, knownVersion));
    if (!isLatestVersionUnknown()) {
      return lastVersion;
    }
    // A tombstone may follow the last upload. After its predecessors are collected, only the length
    // of the short history bounds the versions without a record.
    return gaps.getSuccessor(lastVersion)
        + (listing.objects().isEmpty() ? Pointer.MAX_HISTORY_LENGTH - 1 : 0);
  }

  /** Returns whether a reader may have seen a higher number, or another object for this one. */
  boolean needsNewVersion() {
    return getLastUsedVersion() > knownVersion
        || (pointer.getVersion() == knownVersion
            && !Objects.equals(pointer.getData(), getKnownData()))
        || (announced.version() == knownVersion
            && !Objects.equals(announced.data(), getKnownData()));
  }

  /**
   * Returns the short history that ends at the known version. It stops at a lost record, whose
   * object the collector would otherwise delete at once as a losing upload.
   */
  List<VersionRecord> getShortHistory() {
    return LongStream.iterate(knownVersion, version -> version > 0, gaps::getPredecessor)
        .limit(Pointer.MAX_HISTORY_LENGTH)
        .mapToObj(this::getRecord)
        .takeWhile(record -> !record.isLost())
        .toList()
        .reversed();
  }
}
