package io.roost.query.version;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.protocol.TaggedVersion;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The versions that a reader has seen, and the store reads that prove them. Not thread-safe.
 *
 * <p>Version numbers only rise here, but a restore moves the store backward, and later publishes
 * reuse its numbers. So polls prove a version only while the catalog holds that number with that
 * object. Any other version needs pointer reads. That is no error by itself, since an unannounced
 * version is in the same state: only a {@link PointerRead} finds a regression.
 */
final class KnownVersions {
  private static final Logger LOGGER = LoggerFactory.getLogger(KnownVersions.class);
  private static final int MAX_RECENT_ENTRY_COUNT = 4096;

  /** Divides the table's budget into the additional one of {@link #ancestors}. */
  private static final int ANCESTOR_BUDGET_DIVISOR = 16;

  /** Divides the table's budget into the part that stays on the heap, and so costs no cache. */
  private static final int HEAP_ROWS_DIVISOR = 4;

  final AncestorCache ancestors;

  private final long maxTableBytes;
  private final SegmentTable table = new SegmentTable();
  private final SequencedMap<VersionConstraint, CatalogEntry> earlierVersions =
      new LinkedHashMap<>();
  private final SequencedMap<String, PointerProof> pointerProofs = new LinkedHashMap<>();
  private boolean isTableIncomplete;
  private boolean isReloading;
  private Set<String> unknownSegments = Set.of();

  /** What is kept of a segment's last {@link PointerRead}. */
  private record PointerProof(
      CatalogEntry entry, Timestamp sentAt, boolean isVerified, @Nullable String regression) {}

  KnownVersions(long maxTableBytes) {
    this.maxTableBytes = maxTableBytes;
    this.ancestors = new AncestorCache(maxTableBytes / ANCESTOR_BUDGET_DIVISOR);
  }

  /** Returns the newest entry seen, which has version 0 if there is none. */
  CatalogEntry getLatestEntry(String segment) {
    PointerProof proof = pointerProofs.get(segment);
    CatalogEntry entry = table.getEntry(segment);
    return proof == null ? entry : CatalogEntry.selectNewer(entry, proof.entry);
  }

  @Nullable CatalogEntry findEarlierVersion(VersionConstraint constraint) {
    return earlierVersions.get(constraint);
  }

  List<SegmentVersion> listEarlierVersions() {
    return earlierVersions.values().stream()
        .map(CatalogEntry::data)
        .filter(Objects::nonNull)
        .toList();
  }

  void addEarlierVersion(CatalogEntry entry) {
    putRecent(
        earlierVersions, new VersionConstraint(entry.segment(), entry.version(), true), entry);
  }

  void removeEarlierVersions(String segment) {
    earlierVersions.keySet().removeIf(constraint -> constraint.segment().equals(segment));
    ancestors.removeProvisional(segment);
  }

  /**
   * Returns whether {@code latest} is {@code saved} or is known to descend from it.
   *
   * @param isCatalogFresh whether a recent poll has shown that the catalog needs no reload
   */
  boolean isAncestor(TaggedVersion saved, CatalogEntry latest, boolean isCatalogFresh) {
    if (saved.number() >= latest.version()) {
      return saved.number() == latest.version() && saved.matchesTag(latest.getTag());
    }
    if (!RequestedVersions.needsEvidence(saved.number(), saved.tag(), latest.version())) {
      return true;
    }
    String segment = latest.segment();
    boolean isConfirmed =
        isCatalogFresh
            && isCoveredByCatalog(segment)
            && ancestors.contains(segment, saved, latest.version(), true);
    if (!isConfirmed && !ancestors.contains(segment, saved, latest.version(), false)) {
      return false;
    }
    // This protects the entry from eviction, and confirms it once the catalog has caught up.
    ancestors.add(
        segment, saved, latest.version(), isConfirmed || (isCatalogFresh && isInCatalog(segment)));
    return true;
  }

  /** Records the short history of a pointer that holds the segment's latest entry. */
  void addAncestors(Pointer pointer) {
    for (VersionRecord record : pointer.history()) {
      if (!record.isLost() && !pointer.gaps().containsVersion(record.version())) {
        var version = new TaggedVersion(record.version(), record.getTag());
        ancestors.add(pointer.segment(), version, pointer.getVersion(), false);
      }
    }
  }

  private boolean isInCatalog(String segment) {
    return !isReloading && isProvenByPolls(segment);
  }

  /** Merges an entry that the catalog holds. Returns the table's previous entry. */
  CatalogEntry mergeCatalogEntry(CatalogEntry entry) {
    CatalogEntry previous = putIfNewer(entry);
    if (entry.version() == previous.version()) {
      table.setConfirmed(entry.segment(), Objects.equals(entry.data(), previous.data()));
    }
    return previous;
  }

  void mergePointerRead(PointerRead read, @Nullable String regression) {
    String segment = read.stored().pointer().segment();
    CatalogEntry latest = getLatestEntry(segment);
    CatalogEntry entry =
        regression != null
            ? latest
            : CatalogEntry.selectNewer(latest, read.stored().toCatalogEntry());
    if (putIfNewer(entry).version() < entry.version()) {
      table.setConfirmed(segment, false);
    }
    putRecent(
        pointerProofs,
        segment,
        new PointerProof(entry, read.sentAt(), read.isVerified(), regression));
  }

  void beginReload() {
    table.beginReload();
    isReloading = true;
    ancestors.clear();
  }

  void finishReload(Set<String> newUnknownSegments) {
    table.finishReload();
    unknownSegments = newUnknownSegments;
    earlierVersions.clear();
    isReloading = false;
    ancestors.clear();
  }

  /** Returns whether polls alone prove the segment's latest entry. */
  boolean isProvenByPolls(String segment) {
    return findRegression(segment) == null
        && isCoveredByCatalog(segment)
        && !table.isUnconfirmed(segment);
  }

  /** Returns the time as of which the segment's latest entry, or its regression, is proven. */
  Timestamp getProvenAt(String segment, Timestamp polledAt) {
    Timestamp provenAt = isProvenByPolls(segment) ? polledAt : Timestamp.NEVER;
    PointerProof proof = pointerProofs.get(segment);
    if (proof == null) {
      return provenAt;
    }
    if (proof.isVerified || proof.regression != null) {
      return provenAt.selectLater(proof.sentAt);
    }
    // The pointer proves that the version exists, and the poll that none is newer.
    return isCoveredByCatalog(segment)
        ? provenAt.selectLater(proof.sentAt.isBefore(polledAt) ? proof.sentAt : polledAt)
        : provenAt;
  }

  /** Returns the regression that the segment's last pointer read found, if any. */
  @Nullable String findRegression(String segment) {
    PointerProof proof = pointerProofs.get(segment);
    return proof == null ? null : proof.regression;
  }

  /** Returns whether polls deliver the segment's new versions to the table. */
  boolean isCoveredByCatalog(String segment) {
    return !unknownSegments.contains(segment)
        && (!isTableIncomplete || table.getEntry(segment).version() != 0);
  }

  List<SegmentVersion> listSegments(String prefix, String startAfter, int limit) {
    if (isTableIncomplete) {
      throw new RoostException(ErrorCode.INTERNAL, describeFullTable());
    }
    return table.listSegments(prefix, startAfter, limit);
  }

  /**
   * Returns whether one has {@code prefix}, follows {@code startAfter} and does not follow {@code
   * lastName}, if that is set.
   */
  boolean hasUnknownSegment(String prefix, String startAfter, @Nullable String lastName) {
    return unknownSegments.stream()
        .anyMatch(name ->
            name.startsWith(prefix)
                && name.compareTo(startAfter) > 0
                && (lastName == null || name.compareTo(lastName) <= 0));
  }

  /** Lets a full table have up to {@code maxBytes} outside the heap. */
  void allowOffHeapBytes(long maxBytes) {
    table.limitHeapRows(Math.max(maxTableBytes / HEAP_ROWS_DIVISOR, maxTableBytes - maxBytes));
  }

  long getHeapBytes() {
    return table.getHeapBytes() + ancestors.getHeapBytes();
  }

  int getSegmentCount() {
    return table.getLiveSegmentCount();
  }

  /** Stores a newer entry unless the table has no room for it. Returns the previous one. */
  private CatalogEntry putIfNewer(CatalogEntry entry) {
    CatalogEntry previous = table.getEntry(entry.segment());
    if (entry.version() <= previous.version()) {
      return previous;
    }
    if (previous.version() != 0 && isInCatalog(entry.segment())) {
      var replaced = new TaggedVersion(previous.version(), previous.getTag());
      ancestors.add(entry.segment(), replaced, previous.version(), true);
    }
    if (previous.version() != 0 || (!isTableIncomplete && table.getSizeBytes() < maxTableBytes)) {
      table.putEntry(entry);
    } else if (!isTableIncomplete) {
      LOGGER.error("Further segments need pointer reads: {}", describeFullTable());
      isTableIncomplete = true;
    }
    return previous;
  }

  private String describeFullTable() {
    return "the catalog exceeds its budget of %d bytes after %d segments; raise --memory-limit"
        .formatted(maxTableBytes, table.getLiveSegmentCount());
  }

  private static <K, V> void putRecent(SequencedMap<K, V> map, K key, V value) {
    map.putLast(key, value);
    if (map.size() > MAX_RECENT_ENTRY_COUNT) {
      map.pollFirstEntry();
    }
  }
}
