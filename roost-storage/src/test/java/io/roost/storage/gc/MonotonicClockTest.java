package io.roost.storage.gc;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MonotonicClockTest {
  @Test
  void timeNamespaceWithAnOffsetHasItsOwnId(@TempDir Path directory) throws IOException {
    Files.writeString(
        Files.createDirectories(directory.resolve("sys/kernel/random")).resolve("boot_id"),
        "boot\n");
    Path offsetsFile = Files.createDirectory(directory.resolve("self")).resolve("timens_offsets");
    assertThat(MonotonicClock.readSystemId(directory)).isEqualTo("boot");

    Files.writeString(offsetsFile, "monotonic     0     0\nboottime     0     0\n");
    assertThat(MonotonicClock.readSystemId(directory)).isEqualTo("boot");

    Files.writeString(offsetsFile, "monotonic  1200     0\nboottime     0     0\n");
    assertThat(MonotonicClock.readSystemId(directory)).startsWith("boot monotonic 1200 0");
  }
}
