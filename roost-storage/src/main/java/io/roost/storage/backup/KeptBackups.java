package io.roost.storage.backup;

import static java.util.stream.Collectors.toMap;

import io.roost.storage.metadata.MetadataReader;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The intact manifests of a location, each read when it is first needed. Thread-safe. */
final class KeptBackups {
  private record IndexedManifest(Manifest manifest, Map<String, SegmentCopy> copies) {}

  private final BackupLocation location;
  private final List<Blob> manifests;
  private final Map<Blob, Optional<IndexedManifest>> cache = new ConcurrentHashMap<>();

  /** {@code manifests} are in the head's order, oldest first. */
  KeptBackups(BackupLocation location, List<Blob> manifests) {
    this.location = location;
    this.manifests = manifests;
  }

  Optional<Manifest> findLatestManifest() {
    return streamManifests().findFirst().map(IndexedManifest::manifest);
  }

  /** Returns the copy in {@link #findLatestManifest}. */
  Optional<SegmentCopy> findLatestCopy(String segment) {
    return streamManifests().findFirst().map(latest -> latest.copies().get(segment));
  }

  /** Returns the copies of {@code segment} in all backups, newest first. */
  Stream<SegmentCopy> streamCopies(String segment) {
    return streamManifests().flatMap(kept -> Stream.ofNullable(kept.copies().get(segment)));
  }

  private Stream<IndexedManifest> streamManifests() {
    return manifests.reversed().stream()
        .flatMap(blob -> cache.computeIfAbsent(blob, this::readManifest).stream());
  }

  private Optional<IndexedManifest> readManifest(Blob blob) {
    return MetadataReader.ignoreCorruption(() -> location.readManifest(blob))
        .map(manifest ->
            new IndexedManifest(
                manifest,
                manifest.segments().stream().collect(toMap(SegmentCopy::segment, copy -> copy))));
  }
}
