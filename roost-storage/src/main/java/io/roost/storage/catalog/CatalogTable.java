package io.roost.storage.catalog;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.ObjectKey;
import io.roost.storage.ReservedSuffixes;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.evidence.EvidenceWriter;
import io.roost.storage.evidence.PointerVerifier;
import io.roost.storage.evidence.VerifiedPointer;
import io.roost.storage.metadata.CatalogEntry;
import io.roost.storage.metadata.CatalogFollower;
import io.roost.storage.metadata.CatalogHead;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.PointerSettings;
import io.roost.storage.store.ObjectStore;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The whole catalog on the heap, for the collector and for administration. One thread refreshes it;
 * between refreshes any thread may use it.
 */
public final class CatalogTable {
  private static final Logger LOGGER = LoggerFactory.getLogger(CatalogTable.class);
  private static final int POINTER_READ_PARALLELISM = 128;

  /** At two round trips of 55 ms for each, a scan takes three minutes. */
  private static final int SEGMENTS_PER_WORKER = 1600;

  private static final int MAX_WORKER_COUNT = 640;

  /** The connections that the largest scan can use. With fewer it takes longer. */
  public static final int SCAN_CONNECTION_COUNT = 2 * MAX_WORKER_COUNT;

  /** Bounds the names that each reader keeps outside its compact table. */
  private static final int MAX_UNKNOWN_ENTRY_COUNT = 4096;

  private final MetadataReader metadata;
  private SortedMap<String, CatalogEntry> entries = new ConcurrentSkipListMap<>();

  /** Those that {@link #updateEtagHash} has changed, which outlast a refresh. */
  private final Map<String, CatalogEntry> updatedEntries = new ConcurrentHashMap<>();

  public CatalogTable(MetadataReader metadata) {
    this.metadata = metadata;
  }

  /**
   * Returns what the catalog should hold, in name order. A damaged pointer yields an {@linkplain
   * CatalogEntry#isUnknown unknown} entry.
   */
  public static List<CatalogEntry> scanPointers(
      MetadataReader metadata, StorageEnvironment environment, Runnable progressListener) {
    PointerVerifier verifier = new PointerVerifier(metadata, environment.executor());
    Queue<CatalogEntry> scanned = new ConcurrentLinkedQueue<>();
    AtomicInteger unknownCount = new AtomicInteger();
    Set<String> segments = metadata.listSegmentNames(environment, _ -> progressListener.run());
    environment.forEachInParallel(
        segments,
        Math.clamp(
            segments.size() / SEGMENTS_PER_WORKER, POINTER_READ_PARALLELISM, MAX_WORKER_COUNT),
        segment -> {
          progressListener.run();
          try {
            scanned.add(verifier.readServablePointer(segment).toCatalogEntry());
          } catch (RoostException failure) {
            if (failure.getCode() != ErrorCode.CORRUPT_DATA
                || unknownCount.incrementAndGet() > MAX_UNKNOWN_ENTRY_COUNT) {
              throw failure;
            }
            LOGGER.warn("The version of {} is unknown: {}", segment, failure.getMessage());
            scanned.add(CatalogEntry.createUnknown(segment));
          }
        });
    return scanned.stream()
        .filter(entry -> entry.version() > 0)
        .sorted(Comparator.comparing(CatalogEntry::segment))
        .toList();
  }

  /**
   * Copies the catalog's entries for damaged pointers to the history, before a rebuild drops them.
   * An object without a pointer or an entry gets initial settings, which show that it is no damage.
   * An intact pointer of release f3adcc0 gets its records, so that an abandoned upload is none
   * either.
   */
  static void preserveEvidence(ObjectStore store, StorageEnvironment environment) {
    MetadataReader metadata = new MetadataReader(store, environment.createRetrier());
    CatalogTable catalog = new CatalogTable(metadata);
    if (catalog.refreshEntries().isEmpty()) {
      return;
    }
    Set<String> unchanged = ConcurrentHashMap.newKeySet();
    Set<String> withSettings = ConcurrentHashMap.newKeySet();
    // Without the catalog, such an upload can look like an unrecorded version of release f3adcc0.
    Set<String> withUpload = ConcurrentHashMap.newKeySet();
    Set<String> segments =
        metadata.listSegmentNames(
            environment,
            object -> {
              String key = object.key();
              MetadataReader.parseSegment(object)
                  .filter(name -> !key.startsWith(ObjectKey.PREFIX))
                  .map(catalog::getEntry)
                  .ifPresent(entry -> {
                    if (key.startsWith(PointerSettings.PREFIX)) {
                      withSettings.add(entry.segment());
                    } else if (entry.matchesEtag(object.etag())) {
                      unchanged.add(entry.segment());
                    }
                  });
              ObjectKey.parse(key)
                  .filter(upload -> upload.version() > catalog.getVersion(upload.segment()))
                  .ifPresent(upload -> withUpload.add(upload.segment()));
            });
    segments.addAll(catalog.entries.keySet());
    PointerVerifier verifier = new PointerVerifier(metadata, environment.executor());
    EvidenceWriter evidence = new EvidenceWriter(store, environment);
    environment.forEachInParallel(
        segments.stream()
            .map(catalog::getEntry)
            .filter(entry ->
                !unchanged.contains(entry.segment())
                    || withUpload.contains(entry.segment())
                    || !withSettings.contains(entry.segment())
                    || ReservedSuffixes.isReserved(entry.segment()))
            .toList(),
        POINTER_READ_PARALLELISM,
        entry -> {
          Optional<VerifiedPointer> verified =
              MetadataReader.ignoreCorruption(() ->
                  verifier.readPointer(
                      entry.segment(), () -> entry, PointerVerifier.Scope.VERSION));
          if (verified.isEmpty()) {
            evidence.recordCatalogEntry(entry);
          } else if (verified.get().stored().isMissing()) {
            evidence.recordSettings(verified.get().getPointer());
          } else if (!verified.get().areVersionsRecorded()) {
            var _ =
                MetadataReader.ignoreCorruption(() ->
                    evidence.recordPointer(
                        verifier.readPointer(
                            entry.segment(), () -> entry, PointerVerifier.Scope.SETTINGS)));
          }
        });
  }

  /** Reads the catalog and returns its head, or returns empty if the catalog needs a rebuild. */
  public Optional<CatalogHead> refreshEntries() {
    return refreshEntries(_ -> {});
  }

  /** Like {@link #refreshEntries()}, and reports a corrupt head or a damaged snapshot. */
  public Optional<CatalogHead> refreshEntries(Consumer<RoostException> damageListener) {
    try {
      Optional<CatalogHead> head = metadata.readHead().filter(current -> !current.isRebuilding());
      head.ifPresent(this::applyHead);
      return head;
    } catch (RoostException failure) {
      if (!CatalogWriter.isCatalogDamage(failure)) {
        throw failure;
      }
      damageListener.accept(failure);
      return Optional.empty();
    }
  }

  public SortedMap<String, CatalogEntry> getEntries() {
    return Collections.unmodifiableSortedMap(entries);
  }

  /** Returns the entry of {@code segment}, which has version 0 if the catalog lacks it. */
  public CatalogEntry getEntry(String segment) {
    return entries.getOrDefault(segment, CatalogEntry.createAbsent(segment));
  }

  /** Returns the version that the catalog shows, or 0 for an unknown segment. */
  public long getVersion(String segment) {
    CatalogEntry entry = entries.get(segment);
    return entry == null || entry.isUnknown() ? 0 : entry.version();
  }

  /** Remembers the ETag of a pointer that a fence or a policy changed after its announcement. */
  public void updateEtagHash(CatalogEntry current) {
    CatalogEntry known = entries.get(current.segment());
    if (known != null
        && known.version() == current.version()
        && Objects.equals(known.data(), current.data())
        && !known.equals(current)) {
      entries.put(current.segment(), current);
      updatedEntries.put(current.segment(), current);
    }
  }

  /** Reads what a starting reader would, so that a damaged snapshot cannot stay hidden. */
  private void applyHead(CatalogHead head) {
    entries = new ConcurrentSkipListMap<>();
    new CatalogFollower(metadata)
        .advance(head, entry -> entries.merge(entry.segment(), entry, CatalogEntry::selectNewer));
    List<CatalogEntry> previous = List.copyOf(updatedEntries.values());
    updatedEntries.clear();
    previous.forEach(this::updateEtagHash);
  }
}
