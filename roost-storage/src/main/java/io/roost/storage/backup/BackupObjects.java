package io.roost.storage.backup;

import io.roost.bitmap.SegmentObject;
import io.roost.storage.ObjectLoader;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.store.ObjectStore;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The objects of one segment that the complete backups at a location hold. */
public final class BackupObjects {
  private final BackupLocation location;
  private final StorageEnvironment environment;
  private final Set<Blob> blobs = new HashSet<>();

  /** Reads the manifests. */
  public BackupObjects(ObjectStore location, StorageEnvironment environment, String segment) {
    this.location = new BackupLocation(location, environment);
    this.environment = environment;
    for (Blob manifest : this.location.listManifests()) {
      MetadataReader.ignoreCorruption(() -> this.location.readManifest(manifest)).stream()
          .flatMap(intact -> intact.segments().stream())
          .filter(copy -> copy.segment().equals(segment))
          .flatMap(copy -> Stream.ofNullable(copy.object()))
          .forEach(blobs::add);
    }
  }

  /** Returns the verified object of {@code data}, or empty if no backup has an intact one. */
  public Optional<SegmentObject> loadObject(SegmentVersion data) {
    return blobs.stream()
        .filter(blob -> blob.equals(Blob.of(data, blob.backupNumber())))
        .map(blob -> new ObjectLoader(location.createObjectView(blob), environment))
        .flatMap(loader -> MetadataReader.ignoreCorruption(() -> loader.loadObject(data)).stream())
        .findFirst();
  }
}
