package io.roost.storage.backup;

import io.roost.storage.BufferLimiter;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.HistoryKeyKind;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.StartRecord;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.UpdateMarker;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoredObject;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Gatherers;

/**
 * Extends the packs of one segment's previous copy to a later pointer. It fails with {@code
 * corrupt_data} if a key that it needs is damaged. Not thread-safe.
 */
final class HistoryCopier {
  /** Each backup of a changed segment writes up to twice this much of its old entries again. */
  private static final int MIN_PACK_BYTES = 256 << 10;

  private static final int PARALLELISM = 128;
  private static final int VERSIONS_PER_BATCH = 4096;

  /** The tail pack, which the caller writes, and the full packs. */
  record Result(Pack tail, List<Blob> versionPacks, List<Blob> auxiliaryPacks) {}

  private final ObjectStore store;
  private final StorageEnvironment environment;
  private final BufferLimiter buffers;
  private final MetadataReader metadata;
  private final Function<Pack, Blob> packWriter;
  private final Pointer pointer;
  private final PackSeries versions = new PackSeries();
  private final PackSeries auxiliary = new PackSeries();
  private final Map<String, String> auxiliaryEtags = new HashMap<>();

  /** The auxiliary entries of the previous copy that are needed if the store has lost them. */
  private final Map<String, Pack.Entry> fallbackEntries = new LinkedHashMap<>();

  /** The keys of update ids that a repair has declared lost, until their entries are added. */
  private final Set<String> lostKeys = new ConcurrentSkipListSet<>();

  private long copiedVersion;
  private long previousKeptVersion;

  /** Full packs, and the entries that follow them. Thread-safe. */
  private final class PackSeries {
    final List<Blob> packs = new ArrayList<>();
    final List<Pack.Entry> tail = new ArrayList<>();
    long tailBytes;

    synchronized void addEntry(Pack.Entry entry) {
      tail.add(entry);
      tailBytes += entry.key().length() + entry.content().length;
      if (tailBytes >= MIN_PACK_BYTES) {
        packs.add(packWriter.apply(new Pack(tail)));
        tail.clear();
        tailBytes = 0;
      }
    }
  }

  HistoryCopier(
      ObjectStore store,
      StorageEnvironment environment,
      BufferLimiter buffers,
      Function<Pack, Blob> packWriter,
      Pointer pointer) {
    this.store = store;
    this.environment = environment;
    this.buffers = buffers;
    this.metadata = new MetadataReader(store, environment.createRetrier());
    this.packWriter = packWriter;
    this.pointer = pointer;
  }

  /** Keeps the records and update ids of {@code previous}, whose packs must be intact. */
  void reuseVersions(SegmentCopy previous, Pack tail) {
    copiedVersion = previous.version();
    versions.packs.addAll(previous.versionPacks());
    tail.listHistoryEntries(HistoryKeyKind.Lookup.BY_VERSION).forEach(versions::addEntry);
  }

  /** Keeps an intact auxiliary pack of the previous copy. Older packs must come first. */
  void reuseAuxiliaryPack(Blob blob, Pack pack) {
    auxiliary.packs.add(blob);
    pack.entries().forEach(this::recordAuxiliaryEntry);
  }

  /** Keeps the auxiliary entries of the previous copy's tail, after its packs. */
  void reuseAuxiliaryEntries(Collection<Pack.Entry> entries) {
    for (Pack.Entry entry : entries) {
      auxiliary.addEntry(entry);
      recordAuxiliaryEntry(entry);
    }
  }

  /** Keeps those auxiliary entries of the previous copy that the store has lost. */
  void addFallbackEntries(Collection<Pack.Entry> entries) {
    for (Pack.Entry entry : entries) {
      fallbackEntries.put(entry.key(), entry);
      previousKeptVersion = Math.max(previousKeptVersion, getKeptVersion(entry));
    }
  }

  /**
   * Copies the history up to the pointer's version.
   *
   * @param previousPacks passes the previous copy's packs to a visitor
   */
  Result finishCopy(Consumer<Consumer<Pack>> previousPacks) {
    // The marker is copied last, so that it covers all ids that expired meanwhile.
    copyVersions();
    copyLostIds(previousPacks);
    copyAuxiliaryKeys();
    List<Pack.Entry> tail = new ArrayList<>(versions.tail);
    tail.addAll(auxiliary.tail);
    tail.add(new Pack.Entry(Pointer.getKey(pointer.segment()), "", pointer.encode()));
    return new Result(new Pack(tail), versions.packs, auxiliary.packs);
  }

  /** Release 0.6.0 also copied corrupt keys, which may have been repaired under the same ETag. */
  private void recordAuxiliaryEntry(Pack.Entry entry) {
    if (HistoryKeyKind.of(entry.key()) == HistoryKeyKind.UNKNOWN
        || entry.isIntact(pointer.segment())) {
      auxiliaryEtags.put(entry.key(), entry.etag());
    }
    previousKeptVersion = Math.max(previousKeptVersion, getKeptVersion(entry));
  }

  private void copyVersions() {
    if (copiedVersion == pointer.getVersion()) {
      return;
    }
    long keptVersion =
        Math.max(
            previousKeptVersion, UpdateMarker.FIRST_KEPT.readVersion(metadata, pointer.segment()));
    pointer
        .gaps()
        .streamVersions(copiedVersion, pointer.getVersion())
        .boxed()
        .gather(Gatherers.windowFixed(VERSIONS_PER_BATCH))
        .forEachOrdered(batch ->
            environment.forEachInParallel(
                batch, PARALLELISM, version -> copyVersion(version, keptVersion)));
  }

  private void copyVersion(long version, long keptVersion) {
    List<VersionRecord> updates = new ArrayList<>();
    buffers.runTask(
        0,
        () -> {
          VersionRecord record = metadata.readRecordOrLost(pointer, version);
          versions.addEntry(new Pack.Entry(record.getKey(), "", record.encode()));
          if (version >= keptVersion && UpdateIds.isStoredFor(record)) {
            updates.add(record);
          }
        });
    for (VersionRecord update : updates) {
      buffers.runTask(
          UpdateIds.estimateBufferBytes(update),
          () ->
              UpdateIds.readContent(metadata, update)
                  .ifPresent(content -> addUpdateIds(UpdateIds.getKey(update), content)));
    }
  }

  private void addUpdateIds(String key, byte[] content) {
    if (HistoryKeyKind.isLoss(key, content)) {
      lostKeys.add(key);
    } else {
      versions.addEntry(new Pack.Entry(key, "", content));
    }
  }

  /** A declared loss is worse than the previous content. */
  private void copyLostIds(Consumer<Consumer<Pack>> previousPacks) {
    if (lostKeys.isEmpty()) {
      return;
    }
    previousPacks.accept(pack -> {
      for (Pack.Entry entry : pack.entries()) {
        if (lostKeys.contains(entry.key()) && entry.isIntact(pointer.segment())) {
          lostKeys.remove(entry.key());
          versions.addEntry(entry);
        }
      }
    });
    lostKeys.forEach(
        key -> versions.addEntry(new Pack.Entry(key, "", HistoryKeyKind.encodeLoss(key))));
  }

  private void copyAuxiliaryKeys() {
    List<ObjectSummary> changed =
        HistoryKeyKind.listAuxiliaryObjects(store, environment.createRetrier(), pointer.segment())
            .stream()
            .filter(listed -> !listed.etag().equals(auxiliaryEtags.get(listed.key())))
            .toList();
    for (List<ObjectSummary> batch :
        changed.stream().gather(Gatherers.windowFixed(PARALLELISM)).toList()) {
      environment.mapInParallel(batch, PARALLELISM, this::readEntry).stream()
          .flatMap(Optional::stream)
          .filter(this::belongsToCopy)
          .forEach(entry -> {
            auxiliary.addEntry(entry);
            fallbackEntries.remove(entry.key());
          });
    }
    fallbackEntries.values().forEach(auxiliary::addEntry);
  }

  private Optional<Pack.Entry> readEntry(ObjectSummary listed) {
    String key = listed.key();
    Function<StoredObject, byte[]> verifier =
        object -> HistoryKeyKind.verifyContent(pointer.segment(), key, object.content());
    // A key of an unknown kind need not have a checksum, and no repair could rewrite it.
    Optional<byte[]> content =
        HistoryKeyKind.of(key) == HistoryKeyKind.UNKNOWN
            ? MetadataReader.ignoreCorruption(() -> metadata.readObject(key, verifier))
                .orElseGet(() -> metadata.readObject(key, StoredObject::content))
            : metadata.readObject(key, verifier);
    return content.map(bytes -> new Pack.Entry(key, listed.etag(), bytes));
  }

  /**
   * A start after the pointer's version would fail its load's replay in the restored store. A
   * marker below the previous one is an old copy, and a declared loss is worse than the previous
   * content.
   */
  private boolean belongsToCopy(Pack.Entry entry) {
    if (HistoryKeyKind.isLoss(entry.key(), entry.content())) {
      return !auxiliaryEtags.containsKey(entry.key()) && !fallbackEntries.containsKey(entry.key());
    }
    return switch (HistoryKeyKind.of(entry.key())) {
      case START -> StartRecord.decodeVersion(entry.key(), entry.content()) <= pointer.getVersion();
      case RETENTION_MARKER -> getKeptVersion(entry) >= previousKeptVersion;
      default -> true;
    };
  }

  /** Returns 0 unless {@code entry} is an intact retention marker. */
  private long getKeptVersion(Pack.Entry entry) {
    return HistoryKeyKind.of(entry.key()) == HistoryKeyKind.RETENTION_MARKER
            && entry.isIntact(pointer.segment())
        ? UpdateMarker.decodeVersion(entry.key(), entry.content())
        : 0;
  }
}
