package io.roost.storage.metadata;

import io.roost.storage.SingleFlight;
import io.roost.storage.StorageEnvironment;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/**
 * Finds one segment's latest version of a {@link VersionKind} without reading the versions after
 * it. Blocking and thread-safe.
 *
 * <p>Invariant: a record's note has one link for each kind, an earlier version or 0, and no version
 * between the link and the record is of that kind. The linked version itself need not be, so a
 * publish computes its links without a request. A record without the note, as a repair or release
 * b4ced8b writes it, links to its predecessor. Such records are scanned once, and the next
 * version's links keep the result.
 */
public final class HistoryLinks {
  public static final String NOTE = "roost.links";

  private static final int SCAN_LENGTH = 2048;
  private static final int SCAN_PARALLELISM = 256;

  private final MetadataReader metadata;
  private final StorageEnvironment environment;
  private final Semaphore scanPermits;
  private final SingleFlight scan = new SingleFlight();

  /** By kind, the scanned versions that are not of that kind. Guarded by {@code this}. */
  private final VersionRangeSet[] excludedVersions =
      new VersionRangeSet[VersionKind.values().length];

  public HistoryLinks(
      MetadataReader metadata, StorageEnvironment environment, Semaphore scanPermits) {
    this.scanPermits = scanPermits;
    this.metadata = metadata;
    this.environment = environment;
    Arrays.setAll(excludedVersions, _ -> new VersionRangeSet());
  }

  /** Returns the limit on concurrent reads that the scans of all segments share. */
  public static Semaphore createScanPermits() {
    return new Semaphore(SCAN_PARALLELISM, true);
  }

  /** Returns the {@link #NOTE} of the version that follows {@code pointer}'s. */
  public String formatNote(Pointer pointer) {
    return Arrays.stream(VersionKind.values())
        .map(kind -> Long.toString(findCandidate(pointer, pointer.getVersion(), kind)))
        .collect(Collectors.joining(" "));
  }

  /** Returns the latest version after {@code startVersion} that is of {@code kind}. */
  public Optional<VersionRecord> findLatest(Pointer pointer, long startVersion, VersionKind kind) {
    return findInRange(
        pointer, startVersion, pointer.getVersion(), metadata::readRecordOrLost, kind);
  }

  /** As above, for a version up to {@code lastVersion}. */
  public Optional<VersionRecord> findLatest(
      Pointer pointer, long startVersion, long lastVersion, VersionKind kind) {
    return findInRange(pointer, startVersion, lastVersion, metadata::readRecordOrLost, kind);
  }

  /**
   * Returns the latest addition, or 0 if there is none or if a load with {@code allow_removals}
   * follows it and is not undone. A damaged record counts as an addition.
   */
  public long findProtectedAddition(Pointer pointer) {
    long lastVersion = pointer.getVersion();
    while (true) {
      VersionRecord record =
          findInRange(
                  pointer,
                  0,
                  lastVersion,
                  this::readOrAssumeLost,
                  VersionKind.ADDITION,
                  VersionKind.ALLOWED_REMOVALS)
              .orElse(null);
      if (record == null) {
        return 0;
      }
      if (VersionKind.ADDITION.matchesRecord(record) && !EventTimeState.isReplacement(record)) {
        return record.version();
      }
      if (VersionKind.ALLOWED_REMOVALS.matchesRecord(record)
          && !isUndone(pointer, record.version())) {
        return 0;
      }
      lastVersion = record.version() - 1;
    }
  }

  /**
   * Returns whether {@code version} is no ancestor of {@code pointer}'s version. A rollback's
   * parents are its target and the updates that it applied again, and any other version's is its
   * predecessor.
   */
  public boolean isUndone(Pointer pointer, long version) {
    long ancestor = pointer.getVersion();
    while (ancestor > version) {
      ancestor =
          findInRange(pointer, version, ancestor, metadata::readRecordOrLost, VersionKind.ROLLBACK)
              .filter(rollback -> !VersionKind.isReapplied(rollback, version))
              .map(rollback -> VersionKind.findRollbackTarget(rollback).orElseThrow())
              .orElse(version);
    }
    return ancestor < version;
  }

  /** Returns false only if no version has {@link CombinedLoads}. */
  boolean mayHaveCombinedLoads(Pointer pointer) {
    return findInRange(
            pointer,
            0,
            pointer.getVersion(),
            this::readOrAssumeLost,
            VersionKind.ADDITION,
            VersionKind.COMBINED_REMOVALS)
        .isPresent();
  }

  /**
   * Reads one of many archived records, which no later search then reads again. Returns empty if it
   * is missing or corrupt.
   */
  Optional<VersionRecord> scanRecord(Pointer pointer, long version) {
    scanPermits.acquireUninterruptibly();
    try {
      Optional<VersionRecord> found =
          MetadataReader.ignoreCorruption(() -> metadata.readRecordOrLost(pointer, version));
      found.filter(record -> !record.isLost()).ifPresent(this::excludeVersions);
      return found;
    } finally {
      scanPermits.release();
    }
  }

  /** Returns a lost record in place of one that is missing or corrupt. */
  private VersionRecord readOrAssumeLost(Pointer pointer, long version) {
    return MetadataReader.ignoreCorruption(() -> metadata.readRecordOrLost(pointer, version))
        .orElseGet(() -> VersionRecord.createLost(pointer.segment(), version));
  }

  /** Returns the latest version up to {@code lastVersion} that may be of {@code kind}, or 0. */
  private synchronized long findCandidate(Pointer pointer, long lastVersion, VersionKind kind) {
    VersionGaps gaps = pointer.gaps();
    long version = gaps.roundDown(lastVersion);
    for (VersionRecord record : pointer.history().reversed()) {
      if (record.version() == version && !kind.matchesRecord(record)) {
        version = gaps.roundDown(getLink(record, kind));
      }
    }
    return gaps.roundDown(excludedVersions[getIndex(kind)].findPreviousAbsent(version));
  }

  private Optional<VersionRecord> findInRange(
      Pointer pointer,
      long startVersion,
      long lastVersion,
      BiFunction<Pointer, Long, VersionRecord> reader,
      VersionKind... kinds) {
    long upperBound = lastVersion;
    while (true) {
      long version = 0;
      for (VersionKind kind : kinds) {
        version = Math.max(version, findCandidate(pointer, upperBound, kind));
      }
      if (version <= startVersion) {
        return Optional.empty();
      }
      VersionRecord record = reader.apply(pointer, version);
      if (Arrays.stream(kinds).anyMatch(kind -> kind.matchesRecord(record))) {
        return Optional.of(record);
      }
      if (!record.notes().containsKey(NOTE)) {
        scan.runOrJoin(() -> scanRecords(pointer, startVersion, record.version()));
      }
      excludeVersions(record);
      upperBound = version - 1;
    }
  }

  /** Reads ahead, so a damaged record fails only a search that reaches it. */
  private void scanRecords(Pointer pointer, long startVersion, long endVersion) {
    environment.forEachInParallel(
        pointer
            .gaps()
            .streamVersions(Math.max(startVersion, endVersion - SCAN_LENGTH - 1), endVersion - 1)
            .boxed()
            .toList(),
        SCAN_PARALLELISM,
        version -> scanRecord(pointer, version));
  }

  private synchronized void excludeVersions(VersionRecord archived) {
    for (VersionKind kind : VersionKind.values()) {
      if (!kind.matchesRecord(archived)) {
        excludedVersions[getIndex(kind)].addRange(getLink(archived, kind), archived.version());
      }
    }
  }

  private static long getLink(VersionRecord record, VersionKind kind) {
    String note = record.notes().get(NOTE);
    if (note == null) {
      return record.version() - 1;
    }
    // A release that wrote fewer links published no version of the later kinds.
    String[] links = note.split(" ", -1);
    return getIndex(kind) < links.length ? Long.parseLong(links[getIndex(kind)]) : 0;
  }

  @SuppressWarnings("EnumOrdinal") // The order is part of the format.
  private static int getIndex(VersionKind kind) {
    return kind.ordinal();
  }
}
