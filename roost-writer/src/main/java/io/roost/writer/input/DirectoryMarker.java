package io.roost.writer.input;

import io.roost.protocol.Arguments;
import io.roost.protocol.RoostException;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A subdirectory which shows that the files beside it are not one complete export. */
enum DirectoryMarker {
  DELTA("_delta_log/", "_delta_log/.*", "a Delta table"),
  HUDI(".hoodie/", "\\.hoodie/.*", "a Hudi table"),
  ICEBERG(
      "metadata/", "metadata/[^/]*(\\.metadata\\.json(\\.gz)?|-m\\d+\\.avro)", "an Iceberg table"),
  STREAMING("_spark_metadata/", "_spark_metadata/.*", "a Spark streaming table"),
  UNFINISHED(
      "_temporary/ __magic .spark-staging .hive-staging",
      "(_temporary|(__magic|\\.spark-staging|\\.hive-staging)[^/]*)/.*",
      "the output of an unfinished job");

  /** A part that is this much newer than {@code _SUCCESS} belongs to a later job. */
  private static final Duration MAX_TIMESTAMP_SKEW = Duration.ofSeconds(2);

  /** The prefixes of the marker's paths, separated by spaces. */
  private final String pathPrefixes;

  private final Pattern pathPattern;
  private final String description;

  DirectoryMarker(String pathPrefixes, String pathRegex, String description) {
    this.pathPrefixes = pathPrefixes;
    this.pathPattern = Pattern.compile("(|.*/)" + pathRegex, Pattern.DOTALL);
    this.description = description;
  }

  /** Returns the prefix of {@code path} that this marker applies to, or null. */
  @Nullable String findMarkedDirectory(String path) {
    Matcher matcher = pathPattern.matcher(path);
    return matcher.matches() ? matcher.group(1) : null;
  }

  RoostException createError(String directory) {
    return Arguments.createError(
        "%s is %s: %s"
            .formatted(
                directory,
                description,
                this == UNFINISHED
                    ? "it has a staging directory such as _temporary, and no _SUCCESS written after"
                        + " its parts; wait for the job, or export again to an empty directory"
                    : "its files include deleted and uncommitted rows; query the table and export"
                        + " the ids to a separate directory, in Spark with"
                        + " table.select(ID_COLUMN).write.parquet(DIRECTORY)"));
  }

  /**
   * Throws if the input with {@code parts} is a file or subdirectory of a marked directory.
   *
   * @param path the absolute path or URL of the input, without a trailing slash
   */
  static void checkAncestors(List<SeekablePart> parts, String path, PathProbe probe) {
    boolean hasParquet = parts.stream().anyMatch(part -> part.getName().endsWith(".parquet"));
    // A job writes only partitions and parts, whereas a table's Parquet files may be at any path.
    boolean isJobOutput = true;
    for (int end = path.length(); end > probe.getRootLength(); ) {
      int start = path.lastIndexOf('/', end - 1) + 1;
      String directory = path.substring(0, start);
      String child = path.substring(start, end);
      isJobOutput =
          isJobOutput && (child.isEmpty() || child.contains("=") || child.startsWith("part-"));
      for (DirectoryMarker marker : values()) {
        boolean isApplicable =
            switch (marker) {
              case DELTA, HUDI -> hasParquet;
              case ICEBERG -> hasParquet && (isJobOutput || child.equals("data"));
              case STREAMING, UNFINISHED -> isJobOutput;
            };
        if (isApplicable
            && marker.isPresent(directory, probe)
            && !(marker == UNFINISHED
                && probe
                    .findFile(directory + "_SUCCESS")
                    .filter(success -> coversParts(success, parts))
                    .isPresent())) {
          throw marker.createError(directory);
        }
      }
      end = start - 1;
    }
  }

  /**
   * A speculative task can leave a staging directory behind after its job wrote {@code success}.
   */
  static boolean coversParts(SeekablePart success, List<SeekablePart> parts) {
    Instant limit = success.getLastModified().plus(MAX_TIMESTAMP_SKEW);
    return parts.stream().noneMatch(part -> part.getLastModified().isAfter(limit));
  }

  private boolean isPresent(String directory, PathProbe probe) {
    return Arrays.stream(pathPrefixes.split(" "))
        .flatMap(prefix -> probe.listPaths(directory, prefix).stream())
        .anyMatch(path -> findMarkedDirectory(path) != null);
  }
}
