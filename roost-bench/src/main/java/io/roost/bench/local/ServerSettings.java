package io.roost.bench.local;

import io.roost.devstore.StoreSettings;
import io.roost.devstore.cluster.LocalCluster;
import io.roost.protocol.Arguments;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The servers of a benchmark on this machine.
 *
 * @param readerOptions arguments of {@code roost reader}
 * @param writerCount the number of writers, or 0 to publish from the driver
 * @param launcher the {@code bin/roost} of the readers and writers
 * @param warmsReaders whether readers start as in production, with their JVM warm-up
 */
public record ServerSettings(
    int readerCount,
    List<String> readerOptions,
    int writerCount,
    Path launcher,
    boolean warmsReaders,
    StoreSettings store) {
  public ServerSettings {
    Arguments.checkRange("readerCount", readerCount, 1, 1_000);
    if (!Files.isRegularFile(launcher) || !Files.isExecutable(launcher)) {
      throw Arguments.createError("launcher must be an executable file, got " + launcher);
    }
    Arguments.checkRange("writerCount", writerCount, 0, 100);
  }

  /** Only the writers of another build are sure to store a format that its readers know. */
  public static boolean isAnotherBuild(Path launcher) {
    return !launcher.equals(LocalCluster.findLauncher());
  }
}
