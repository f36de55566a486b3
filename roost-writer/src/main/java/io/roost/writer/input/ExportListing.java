package io.roost.writer.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.protocol.Arguments;
import io.roost.protocol.RoostException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/**
 * Selects the parts among the files of a directory or prefix, and checks them against the markers
 * and manifests beside them. Paths are relative to the root, and a directory's ends in a slash.
 */
final class ExportListing {
  private static final int MAX_MANIFEST_LENGTH = 16 << 20;

  /** Hadoop's committers truncate the list in {@code _SUCCESS} to this many names. */
  private static final int MAX_SUCCESS_NAME_COUNT = 100;

  /** A part that is this much newer than {@code _SUCCESS} belongs to a later job. */
  private static final Duration MAX_TIMESTAMP_SKEW = Duration.ofSeconds(2);

  private final String root;
  private final Function<String, SeekablePart> opener;
  private final NavigableSet<String> paths = new TreeSet<>();
  private final NavigableSet<String> partPaths = new TreeSet<>();

  /** Creates a listing of {@code root}. Of a hidden directory, {@code paths} needs only its own. */
  ExportListing(String root, Collection<String> paths, Function<String, SeekablePart> opener) {
    this.root = root.endsWith("/") ? root : root + "/";
    this.opener = opener;
    paths.forEach(this::addPath);
  }

  /**
   * Follows Spark: a leading underscore hides a name, unless it is a partition such as {@code
   * _day=1}.
   */
  static boolean isDataName(String name) {
    return !(name.isEmpty()
        || name.startsWith(".")
        || (name.startsWith("_") && !name.contains("="))
        || name.endsWith(".crc")
        || name.endsWith(".csv.metadata")
        || name.endsWith(".txt.metadata")
        || name.endsWith("_$folder$"));
  }

  /** Checks every directory, and returns the parts in name order. */
  List<InputPart> selectParts() {
    return selectPaths(_ -> true).stream().<InputPart>map(opener).toList();
  }

  /** Checks the directories that {@code isChecked} accepts, and returns the paths of all parts. */
  Set<String> selectPaths(Predicate<String> isChecked) {
    for (String path : paths) {
      for (DirectoryMarker marker : DirectoryMarker.values()) {
        String directory = marker.findMarkedDirectory(path);
        if (directory != null
            && isChecked.test(directory)
            && !(marker == DirectoryMarker.UNFINISHED && hasFinished(directory))) {
          throw marker.createError(root + directory);
        }
      }
    }
    Map<String, Map<String, List<String>>> manifestsByDirectory = new TreeMap<>();
    for (String path : paths) {
      String name = getFileName(path);
      String directory = path.substring(0, path.length() - name.length());
      if (isChecked.test(directory)) {
        checkTransaction(directory, name);
        List<String> entries = readManifest(path, name);
        if (!entries.isEmpty()) {
          partPaths.remove(path);
          manifestsByDirectory.computeIfAbsent(directory, _ -> new TreeMap<>()).put(name, entries);
        }
      }
    }
    manifestsByDirectory.forEach(this::checkManifests);
    return partPaths;
  }

  private void addPath(String path) {
    int end = 0;
    for (String name : path.split("/", -1)) {
      end += name.length() + 1;
      if (!isDataName(name)) {
        paths.add(path.substring(0, Math.min(end, path.length())));
        return;
      }
    }
    paths.add(path);
    partPaths.add(path);
  }

  /** A speculative task can leave a staging directory behind after its job has finished. */
  private boolean hasFinished(String directory) {
    if (!paths.contains(directory + "_SUCCESS")) {
      return false;
    }
    Instant limit = opener.apply(directory + "_SUCCESS").getLastModified().plus(MAX_TIMESTAMP_SKEW);
    return listParts(directory).stream()
        .noneMatch(path -> opener.apply(path).getLastModified().isAfter(limit));
  }

  /** Databricks leaves the parts of replaced and failed transactions in place until a vacuum. */
  private void checkTransaction(String directory, String name) {
    if (name.startsWith("_committed_")) {
      for (String removed : listStrings(readJson(directory + name).path("removed"))) {
        if (partPaths.contains(directory + removed)) {
          throw createError(directory + removed, "the Databricks commit " + name + " removed it");
        }
      }
    } else if (name.startsWith("_started_")) {
      String transactionId = name.substring("_started_".length());
      if (!paths.contains(directory + "_committed_" + transactionId)) {
        for (String path : listParts(directory)) {
          if (path.contains("-tid-" + transactionId + "-")) {
            throw createError(path, "its Databricks transaction is unfinished");
          }
        }
      }
    }
  }

  /** Returns the locations that a manifest of Hadoop, Redshift or Athena lists, or else none. */
  private List<String> readManifest(String path, String name) {
    if (name.equals("_SUCCESS")) {
      return listStrings(readJson(path).path("filenames"));
    }
    if (isDataName(name) && name.endsWith("manifest")) {
      return readJson(path).path("entries").findValuesAsString("url");
    }
    if (isDataName(name) && name.endsWith("-manifest.csv")) {
      String text = readText(path);
      if (text.lines().allMatch(line -> line.startsWith("s3://"))) {
        return text.lines().toList();
      }
    }
    return List.of();
  }

  /** Compares file names only, since the export may have been copied from another location. */
  private void checkManifests(String directory, Map<String, List<String>> entriesByManifest) {
    String manifests = String.join(" or ", entriesByManifest.keySet());
    Map<String, Integer> missingCounts = new HashMap<>();
    entriesByManifest.values().stream()
        .flatMap(List::stream)
        .distinct()
        .forEach(entry -> missingCounts.merge(getFileName(entry), 1, Integer::sum));
    boolean isTruncated =
        entriesByManifest.getOrDefault("_SUCCESS", List.of()).size() == MAX_SUCCESS_NAME_COUNT;
    for (String path : listParts(directory)) {
      if (missingCounts.merge(getFileName(path), -1, Integer::sum) < 0 && !isTruncated) {
        throw createError(path, "it is not listed in " + manifests + ", so another job wrote it");
      }
    }
    missingCounts.forEach((name, count) -> {
      if (count > 0) {
        throw createError(
            directory, Arguments.quoteValue(name) + " is listed in " + manifests + " but missing");
      }
    });
  }

  private Set<String> listParts(String directory) {
    return partPaths.subSet(directory, directory + Character.MAX_VALUE);
  }

  private RoostException createError(String path, String problem) {
    return Arguments.createError(
        "%s%s: %s; export again to an empty directory, or pass each current part as an INPUT"
            .formatted(root, path, problem));
  }

  /** Returns a missing node for other content, since only the name suggested a manifest. */
  private JsonNode readJson(String path) {
    String text = readText(path);
    try {
      return text.isEmpty() ? MissingNode.getInstance() : JsonMapper.shared().readTree(text);
    } catch (JacksonException _) {
      return MissingNode.getInstance();
    }
  }

  private String readText(String path) {
    SeekablePart file = opener.apply(path);
    try {
      return new String(
          file.readRange(0, (int) Math.min(file.getLength(), MAX_MANIFEST_LENGTH)), UTF_8);
    } catch (IOException failure) {
      throw InputErrors.describeFailure(file.getName(), failure);
    }
  }

  private static List<String> listStrings(JsonNode array) {
    return array.valueStream().filter(JsonNode::isString).map(JsonNode::asString).toList();
  }

  private static String getFileName(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }
}
