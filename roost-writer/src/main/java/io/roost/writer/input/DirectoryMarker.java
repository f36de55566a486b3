package io.roost.writer.input;

import io.roost.protocol.Arguments;
import io.roost.protocol.RoostException;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A subdirectory which shows that the files beside it are not one complete export. */
enum DirectoryMarker {
  DELTA("_delta_log", "_delta_log/.*", "a Delta table"),
  HUDI(".hoodie", "\\.hoodie/.*", "a Hudi table"),
  ICEBERG(
      "metadata", "metadata/[^/]*(\\.metadata\\.json(\\.gz)?|-m\\d+\\.avro)", "an Iceberg table"),
  STREAMING("_spark_metadata", "_spark_metadata/.*", "a Spark streaming table"),
  UNFINISHED(
      "_temporary",
      "(_temporary|(__magic|\\.spark-staging|\\.hive-staging)[^/]*)/.*",
      "the output of an unfinished job");

  private final String directoryName;
  private final Pattern pathPattern;
  private final String description;

  DirectoryMarker(String directoryName, String pathRegex, String description) {
    this.directoryName = directoryName;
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
   * @param rootLength the length of the prefix of {@code path} that has no parent
   * @param lister returns some names in a directory, one name for a file, and none if the path is
   *     absent or access is denied
   */
  static void checkAncestors(
      List<InputPart> parts, String path, int rootLength, Function<String, List<String>> lister) {
    boolean hasParquet = parts.stream().anyMatch(part -> part.getName().endsWith(".parquet"));
    // A job writes only partitions and parts, whereas a table's Parquet files may be at any path.
    boolean isJobOutput = true;
    for (int end = path.length(); end > rootLength; ) {
      int start = path.lastIndexOf('/', end - 1) + 1;
      String directory = path.substring(0, start);
      String child = path.substring(start, end);
      isJobOutput = isJobOutput && (child.contains("=") || child.startsWith("part-"));
      for (DirectoryMarker marker : values()) {
        boolean isApplicable =
            switch (marker) {
              case DELTA, HUDI -> hasParquet;
              case ICEBERG -> hasParquet && (isJobOutput || child.equals("data"));
              case STREAMING -> isJobOutput;
              case UNFINISHED -> isJobOutput && lister.apply(directory + "_SUCCESS").isEmpty();
            };
        String prefix = marker.directoryName + "/";
        if (isApplicable
            && lister.apply(directory + prefix).stream()
                .anyMatch(name -> marker.findMarkedDirectory(prefix + name) != null)) {
          throw marker.createError(directory);
        }
      }
      end = start - 1;
    }
  }
}
