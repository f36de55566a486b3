package io.roost.bench.local;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bench.workload.Scale;
import io.roost.bench.workload.Variant;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DatasetDirectoryTest {
  @TempDir Path root;

  private DatasetDirectory openDataset(long seed) {
    return new DatasetDirectory(
        root.resolve("data"), Scale.SMOKE.createDatasetSettings(seed, Variant.STANDARD));
  }

  private Path createFile(String directoryName) throws IOException {
    Path directory = Files.createDirectories(root.resolve(directoryName));
    Files.writeString(directory.resolve("object"), "content");
    return directory;
  }

  @Test
  void savedDatasetOutlivesTheRunThatLoadedIt() throws IOException {
    assertThat(openDataset(1).isLoaded()).isFalse();
    Path firstRun = createFile("first");
    openDataset(1).saveFrom(firstRun);
    Files.delete(firstRun.resolve("object"));

    openDataset(1).restoreTo(root.resolve("second"));

    assertThat(root.resolve("second/object")).hasContent("content");
    assertThat(openDataset(1).isLoaded()).isTrue();
    assertThatThrownBy(() -> openDataset(2).isLoaded()).hasMessageContainingAll("seed=1", "seed=2");
  }

  @Test
  void refusesADirectoryWithOtherFiles() throws IOException {
    createFile("data");

    assertThatThrownBy(() -> openDataset(1).isLoaded()).hasMessageContaining("is not empty");
  }
}
