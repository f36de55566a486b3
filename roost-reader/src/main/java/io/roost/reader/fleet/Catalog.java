package io.roost.reader.fleet;

import io.roost.protocol.RoostException;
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

  /** Ends early while the catalog is stale, as it is for a reader that serves by pointer reads. */
  Stream<SegmentVersion> streamVersions();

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
      public Stream<SegmentVersion> streamVersions() {
        return Stream.iterate(
                listVersions(""),
                versions -> !versions.isEmpty(),
                versions -> listVersions(versions.getLast().segment()))
            .flatMap(List::stream);
      }

      private List<SegmentVersion> listVersions(String startAfter) {
        try {
          return resolver.listLatestVersions(startAfter);
        } catch (RoostException _) {
          return List.of();
        }
      }
    };
  }
}
