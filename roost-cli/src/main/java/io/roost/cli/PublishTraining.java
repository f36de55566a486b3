package io.roost.cli;

import io.roost.devstore.TestStore;
import io.roost.protocol.Ids;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.file.PathUtils;

/**
 * The run from which {@code bin/roost} creates the ahead-of-time cache of {@code roost publish}. It
 * publishes to a temporary test store of its own.
 */
final class PublishTraining {
  /** Enough for a multipart upload. */
  private static final int ID_COUNT = 3_000_000;

  private PublishTraining() {}

  static void main() throws IOException {
    System.setProperty("aws.accessKeyId", "training");
    System.setProperty("aws.secretAccessKey", "training");
    Path directory = Files.createTempDirectory("roost-training-");
    try (TestStore store = TestStore.start(directory.resolve("store"))) {
      Path file = directory.resolve("ids.txt");
      try (var writer = new PrintWriter(Files.newBufferedWriter(file))) {
        new SplittableRandom(1).longs(ID_COUNT, 0, Ids.MAX_ID).forEach(writer::println);
      }
      // Written by pyarrow: the ids 0..199 in two row groups, with dictionary and plain pages.
      Path parquetFile = directory.resolve("ids.parquet");
      Files.write(parquetFile, IOUtils.resourceToByteArray("/io/roost/cli/training.parquet"));
      String[] arguments = {
        "publish",
        "--store=s3://training",
        "--endpoint=" + store.getEndpoint(),
        "a",
        file.toString(),
        parquetFile.toString()
      };
      Main.createCommandLine(arguments).execute(arguments);
      Main.createCommandLine(arguments)
          .execute(Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray(String[]::new));
    } finally {
      PathUtils.deleteDirectory(directory);
    }
  }
}
