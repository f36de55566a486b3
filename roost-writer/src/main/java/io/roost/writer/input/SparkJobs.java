package io.roost.writer.input;

import static java.util.Objects.requireNonNull;

import io.roost.protocol.Arguments;
import io.roost.protocol.RoostException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Checks that the parts with Spark's names come from finished jobs, and from one job in each
 * directory. A gap in their numbers shows nothing, since an empty partition writes no part.
 */
final class SparkJobs {
  /** Databricks has a transaction id before the job id, and its own markers. */
  private static final Pattern PART_PATH =
      Pattern.compile(
          "(?<directory>(?:.*/)?)part-(?:r-)?\\d{5,}-"
              + "(?<job>\\p{XDigit}{8}(?:-\\p{XDigit}{4}){3}-\\p{XDigit}{12})[^/]*",
          Pattern.DOTALL);

  private record JobPart(SeekablePart file, String jobId) {}

  /**
   * A job's {@code _SUCCESS}.
   *
   * @param isOutsideInput whether jobs that wrote other partitions may share it
   */
  record Marker(SeekablePart file, boolean isOutsideInput) {}

  private SparkJobs() {}

  static boolean isPart(String path) {
    return PART_PATH.matcher(path).matches();
  }

  /**
   * Throws if {@code parts} may be incomplete or stale.
   *
   * @param parts the parts by path, in name order
   * @param markerFinder returns the nearest marker at or above a directory
   */
  static void checkParts(
      Map<String, SeekablePart> parts, Function<String, Optional<Marker>> markerFinder) {
    Map<String, JobPart> firstParts = new HashMap<>();
    Map<String, Marker> markers = new HashMap<>();
    Map<String, List<JobPart>> partsByMarker = new TreeMap<>();
    parts.forEach((path, file) -> {
      Matcher matcher = PART_PATH.matcher(path);
      if (!matcher.matches()) {
        return;
      }
      var part = new JobPart(file, matcher.group("job"));
      JobPart first = firstParts.computeIfAbsent(matcher.group("directory"), _ -> part);
      if (!first.jobId.equals(part.jobId)) {
        throw createError(file, "it and " + first.file.getName() + " come from two Spark jobs");
      }
      Marker marker =
          markerFinder
              .apply(matcher.group("directory"))
              .orElseThrow(() ->
                  createError(
                      file,
                      "there is no _SUCCESS, so its Spark job or its copy may be unfinished"));
      markers.put(marker.file.getName(), marker);
      partsByMarker.computeIfAbsent(marker.file.getName(), _ -> new ArrayList<>()).add(part);
    });
    markers.forEach(
        (name, marker) -> checkMarkerTime(marker, requireNonNull(partsByMarker.get(name))));
  }

  /** Throws if {@code part} is uncompressed text of Spark's whose last row is not terminated. */
  static void checkLastRow(SeekablePart part) throws IOException {
    if (part.getLength() > 0 && PART_PATH.matcher(part.getName()).matches()) {
      // The last byte of a line break in UTF-16 may be 0.
      if ("\n\r\0".indexOf(part.readRange(part.getLength() - 1, 1)[0]) < 0) {
        throw new IOException(
            "it is cut off, since Spark ends every row with a line break; copy it again");
      }
    }
  }

  /** Times count only if several jobs may share a marker, because a copy writes it first. */
  private static void checkMarkerTime(Marker marker, List<JobPart> parts) {
    if (!marker.isOutsideInput && parts.stream().map(JobPart::jobId).distinct().count() == 1) {
      return;
    }
    for (JobPart part : parts) {
      if (!DirectoryMarker.coversParts(marker.file, List.of(part.file))) {
        throw createError(
            part.file,
            "it is newer than " + marker.file.getName() + ", so its Spark job may be unfinished");
      }
    }
  }

  private static RoostException createError(SeekablePart part, String problem) {
    return Arguments.createError(
        "%s: %s; export again to an empty directory or, if the parts are complete and current, pass --skip-job-check"
            .formatted(part.getName(), problem));
  }
}
