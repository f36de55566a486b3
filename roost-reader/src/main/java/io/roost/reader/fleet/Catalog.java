package io.roost.reader.fleet;

import io.roost.query.version.VersionResolver;
import io.roost.storage.SegmentVersion;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the control plane knows of the reader's catalog. Thread-safe; no method blocks. */
public interface Catalog {
  /** Returns whether the reader has a catalog that is recent enough to answer queries. */
  boolean isFresh();

  @Nullable SegmentVersion findLatestVersion(String segment);

  Stream<String> streamSegmentNames();

  static Catalog of(VersionResolver resolver) {
    return new Catalog() {
      @Override
      public boolean isFresh() {
        return resolver.isReady();
      }

      @Override
      public @Nullable SegmentVersion findLatestVersion(String segment) {
        return resolver.findLatestVersion(segment);
      }

      @Override
      public Stream<String> streamSegmentNames() {
        return Stream.iterate(
                resolver.listLatestVersions(""),
                versions -> !versions.isEmpty(),
                versions -> resolver.listLatestVersions(versions.getLast().segment()))
            .flatMap(List::stream)
            .map(SegmentVersion::segment);
      }
    };
  }
}
