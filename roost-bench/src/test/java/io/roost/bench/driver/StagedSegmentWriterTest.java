package io.roost.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bench.workload.Dataset;
import io.roost.bench.workload.DatasetSettings;
import io.roost.bench.workload.IdSpace;
import io.roost.bench.workload.SyntheticSegment;
import io.roost.devstore.TestStore;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.catalog.CatalogTable;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreLocation;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StagedSegmentWriterTest {
  private final List<SyntheticSegment> segments =
      new Dataset(new DatasetSettings(1, 11, 100, new IdSpace(0, 1 << 20))).getSegments();

  @Test
  void lastShardCreatesTheCatalogThatARebuildWould(@TempDir Path directory) {
    try (TestStore server = TestStore.start(directory)) {
      StoreLocation location = StoreLocation.parse("s3://roost", server.getEndpoint().toString());
      try (ObjectStore store = location.open()) {
        var metadata = new MetadataReader(store, StorageEnvironment.SYSTEM.createRetrier());
        var catalog = new CatalogTable(metadata);
        loadShard(location, 2);
        loadShard(location, 0);
        assertThat(catalog.refreshEntries()).isEmpty();
        assertThatThrownBy(() -> loadShard(location, 0))
            .hasMessageContaining("expected an empty store, but s3://roost/ has pointers/");

        loadShard(location, 1);

        assertThat(catalog.refreshEntries()).isPresent();
        assertThat(catalog.getEntries().values())
            .hasSameSizeAs(segments)
            .containsExactlyElementsOf(
                CatalogTable.scanPointers(metadata, StorageEnvironment.SYSTEM, () -> {}));
        assertThatThrownBy(() -> loadShard(location, 1)).hasMessageContaining("has catalog/head");
      }
      try (var writer = new LibrarySegmentWriter(location)) {
        assertThat(writer.publishNextVersion(segments.getLast())).isEqualTo(2);
      }
    }
  }

  private void loadShard(StoreLocation location, int index) {
    StagedSegmentWriter.loadShard(location, segments, new Shard(index, 3), _ -> {});
  }
}
