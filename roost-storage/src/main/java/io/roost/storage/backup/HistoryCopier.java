package io.roost.storage.backup;

import static java.util.Objects.requireNonNull;

import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.RecordChecksum;
import io.roost.storage.metadata.StartRecord;
import io.roost.storage.metadata.UpdateIds;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoredObject;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Extends the packs of one segment's previous copy to a later pointer. Not thread-safe. */
final class HistoryCopier {
  /** Each backup of a changed segment writes up to twice this much of its old entries again. */
  private static final int MIN_PACK_BYTES = 256 << 10;

  private static final int BATCH_LENGTH = 128;

  private final ObjectStore store;
  private final BackupLocation location;
  private final StorageEnvironment environment;
  private final MetadataReader metadata;
  private final Function<Pack, Blob> packWriter;
  private final Pointer pointer;
  private final PackSeries versions = new PackSeries();
  private final PackSeries auxiliary = new PackSeries();
  private final Map<String, String> auxiliaryEtags = new HashMap<>();
  private long copiedVersion;

  /** Full packs, and the entries that follow them. */
  private final class PackSeries {
    final List<Blob> packs = new ArrayList<>();
    final List<Pack.Entry> tail = new ArrayList<>();
    long tailBytes;

    void addEntry(Pack.Entry entry) {
      tail.add(entry);
      tailBytes += entry.key().length() + entry.content().length;
    }

    /** Reads {@code items} in parallel batches, and appends their entries in order. */
    <T> void copyItems(List<T> items, Function<T, List<Pack.Entry>> reader) {
      for (int start = 0; start < items.size(); start += BATCH_LENGTH) {
        List<T> batch = items.subList(start, Math.min(items.size(), start + BATCH_LENGTH));
        Map<T, List<Pack.Entry>> entries = new ConcurrentHashMap<>();
        environment.forEachInParallel(
            batch, BATCH_LENGTH, item -> entries.put(item, reader.apply(item)));
        batch.forEach(item -> requireNonNull(entries.get(item)).forEach(this::addEntry));
        if (tailBytes >= MIN_PACK_BYTES) {
          packs.add(packWriter.apply(new Pack(tail)));
          tail.clear();
          tailBytes = 0;
        }
      }
    }
  }

  HistoryCopier(
      ObjectStore store,
      BackupLocation location,
      StorageEnvironment environment,
      Function<Pack, Blob> packWriter,
      Pointer pointer) {
    this.store = store;
    this.location = location;
    this.environment = environment;
    this.metadata = new MetadataReader(store, environment.createRetrier());
    this.packWriter = packWriter;
    this.pointer = pointer;
  }

  /** Keeps the packs of {@code previous}, unless they are corrupt or a repair changed the past. */
  void continueCopy(SegmentCopy previous) {
    Pack tail =
        MetadataReader.ignoreCorruption(() -> location.readPack(previous.tailPack())).orElse(null);
    if (tail == null || !isAncestor(tail.decodePointer(previous.segment()))) {
      return;
    }
    copiedVersion = previous.version();
    versions.packs.addAll(previous.versionPacks());
    for (Blob blob : previous.auxiliaryPacks()) {
      MetadataReader.ignoreCorruption(() -> location.readPack(blob))
          .ifPresent(pack -> {
            auxiliary.packs.add(blob);
            pack.entries().forEach(entry -> auxiliaryEtags.put(entry.key(), entry.etag()));
          });
    }
    for (Pack.Entry entry : tail.entries().subList(0, tail.entries().size() - 1)) {
      if (HistoryKeys.isVersionKey(entry.key())) {
        versions.addEntry(entry);
      } else {
        auxiliary.addEntry(entry);
        auxiliaryEtags.put(entry.key(), entry.etag());
      }
    }
  }

  /** Copies the history up to the pointer's version, and writes the tail pack. */
  SegmentCopy finishCopy(String pointerEtag, Instant completeUntil, @Nullable Blob object) {
    String segment = pointer.segment();
    HistoryKeys.Listing listing =
        HistoryKeys.listSegment(store, environment.createRetrier(), segment);
    versions.copyItems(
        pointer.gaps().streamVersions(copiedVersion, pointer.getVersion()).boxed().toList(),
        version -> readVersion(version, listing.hasUpdateIds()));
    auxiliary.copyItems(
        listing.auxiliaryObjects().stream()
            .filter(listed -> !listed.etag().equals(auxiliaryEtags.get(listed.key())))
            .toList(),
        listed ->
            readEntry(listed.key(), listed.etag()).filter(this::precedesPointer).stream().toList());
    List<Pack.Entry> tail = new ArrayList<>(versions.tail);
    tail.addAll(auxiliary.tail);
    tail.add(new Pack.Entry(Pointer.getKey(segment), "", pointer.encode()));
    return new SegmentCopy(
        segment,
        pointer.getVersion(),
        pointerEtag,
        completeUntil,
        object,
        packWriter.apply(new Pack(tail)),
        versions.packs,
        auxiliary.packs);
  }

  private boolean isAncestor(Pointer earlier) {
    long version = earlier.getVersion();
    return version == 0
        || (earlier.gaps().countVersions(0, version) == pointer.gaps().countVersions(0, version)
            && metadata.readRecordOrLost(pointer, version).equals(earlier.history().getLast()));
  }

  private List<Pack.Entry> readVersion(long version, boolean mayHaveUpdateIds) {
    VersionRecord record = metadata.readRecordOrLost(pointer, version);
    List<Pack.Entry> entries = new ArrayList<>();
    entries.add(new Pack.Entry(record.getKey(), "", record.encode()));
    SegmentVersion data = record.data();
    if (mayHaveUpdateIds && data != null) {
      readEntry(UpdateIds.getKey(record.segment(), version, data.nonce()), "")
          .ifPresent(entries::add);
    }
    return entries;
  }

  /**
   * Copies a key that is corrupt in the store as it is: no repair can rewrite these keys, and their
   * readers treat a corrupt one more strictly than a missing one.
   */
  private Optional<Pack.Entry> readEntry(String key, String etag) {
    return MetadataReader.ignoreCorruption(
            () -> metadata.readObject(key, object -> RecordChecksum.verify(key, object.content())))
        .orElseGet(() -> metadata.readObject(key, StoredObject::content))
        .map(content -> new Pack.Entry(key, etag, content));
  }

  /** A start after the pointer's version would fail its load's replay in the restored store. */
  private boolean precedesPointer(Pack.Entry entry) {
    return !HistoryKeys.isStartKey(entry.key())
        || MetadataReader.ignoreCorruption(
                    () -> StartRecord.decodeVersion(entry.key(), entry.content()))
                .orElse(0L)
            <= pointer.getVersion();
  }
}
