package io.roost.cli.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.cache.disk.DiskSettings;
import io.roost.query.memory.MemoryPlan;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

final class DiskOptionsTest {
  private static final long MIB = 1 << 20;

  @Test
  void isOffUnlessADirectoryAndALimitAreGiven() {
    assertThat(parseOptions()).isNull();
    assertThat(parseOptions("--disk-cache=cache", "--disk-limit=3Gi"))
        .isEqualTo(new DiskSettings(Path.of("cache"), 3072 * MIB, 64 * MIB, 8 * MIB));
  }

  @Test
  void usesOnlyTheSpaceWhoseIndexFitsInMemory() {
    assertThat(parseOptions("--disk-cache=cache", "--disk-limit=4000Gi").getOffHeapBytes())
        .isBetween(100 * MIB, 200 * MIB);
  }

  @ParameterizedTest
  @CsvSource({
    "--disk-cache=cache, needs both",
    "--disk-limit=1GiB, needs both",
    "--disk-write-rate=1MiB, needs both",
    "--disk-cache= --disk-limit=1GiB, needs both",
    "--disk-cache=cache --disk-limit=0MiB, --disk-limit",
    "--disk-cache=cache --disk-limit=1GiB --disk-write-rate=0MiB, --disk-write-rate"
  })
  void rejectsIncompleteOrInvalidOptions(String arguments, String expectedMessage) {
    assertThatThrownBy(() -> parseOptions(arguments.split(" ")))
        .hasMessageContaining(expectedMessage);
  }

  private static DiskSettings parseOptions(String... arguments) {
    return CommandLine.populateCommand(new DiskOptions(), arguments)
        .createSettings(MemoryPlan.create(1024 * MIB, 128 * MIB, 12 * MIB, 16 * MIB));
  }
}
