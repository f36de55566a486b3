package io.roost.bench.local;

import io.roost.bench.workload.DatasetSettings;
import io.roost.protocol.Arguments;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * A loaded dataset that runs can share. No store ever runs in it: a run gets a tree of hard links,
 * which is safe because the test store replaces files and never modifies them.
 */
final class DatasetDirectory {
  /** Increment this when the same settings generate other ids. */
  private static final int GENERATOR_VERSION = 1;

  private final Path directory;
  private final Path storeDirectory;
  private final Path descriptionFile;
  private final String description;

  DatasetDirectory(Path directory, DatasetSettings settings) {
    this.directory = directory;
    storeDirectory = directory.resolve("store");
    descriptionFile = directory.resolve("dataset.txt");
    description = "generator " + GENERATOR_VERSION + ", " + settings;
  }

  /**
   * Returns true if the directory holds the dataset, and false if it is empty or absent.
   *
   * @throws io.roost.protocol.RoostException {@code invalid_argument} if it holds anything else
   */
  boolean isLoaded() throws IOException {
    if (Files.exists(descriptionFile)) {
      String found = Files.readString(descriptionFile).strip();
      if (!found.equals(description)) {
        throw Arguments.createError(
            "data directory "
                + directory
                + " holds "
                + Arguments.quoteValue(found)
                + ", expected '"
                + description
                + "'");
      }
      return true;
    }
    try (Stream<Path> entries = Files.list(Files.createDirectories(directory))) {
      if (entries.findAny().isPresent()) {
        throw Arguments.createError(
            "data directory " + directory + " is not empty and holds no dataset");
      }
    }
    return false;
  }

  /** Keeps the files of a stopped store that has just been loaded. */
  void saveFrom(Path source) throws IOException {
    linkTree(source, storeDirectory);
    Files.writeString(descriptionFile, description + "\n");
  }

  void restoreTo(Path target) throws IOException {
    linkTree(storeDirectory, target);
  }

  private static void linkTree(Path source, Path target) throws IOException {
    Files.createDirectory(target);
    try {
      listEntries(source).parallelStream()
          .forEach(path -> linkEntry(path, target.resolve(source.relativize(path))));
    } catch (UncheckedIOException failure) {
      throw new IOException(failure.getMessage(), failure);
    }
  }

  private static void linkEntry(Path path, Path copy) {
    try {
      if (Files.isDirectory(path)) {
        linkTree(path, copy);
      } else if (Files.size(path) == 0) {
        // Each store needs a lock file of its own.
        Files.copy(path, copy);
      } else {
        Files.createLink(copy, path);
      }
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  private static List<Path> listEntries(Path root) throws IOException {
    try (Stream<Path> paths = Files.list(root)) {
      return paths.toList();
    }
  }
}
