package io.roost.writer.input;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.protocol.Arguments;
import io.roost.protocol.RoostException;
import io.roost.storage.store.StoreException;
import io.roost.writer.input.SparkJobs.Marker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.io.function.IOFunction;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;

/**
 * Selects the parts among the files of a directory or prefix, and checks them against the markers
 * and manifests beside them. Paths are relative to the root, and a directory's ends in a slash.
 */
final class ExportListing {
  private static final Pattern CHECKSUM_NAME = Pattern.compile("\\.(.+)\\.crc");
  private static final int MAX_MANIFEST_LENGTH = 16 << 20;

  /** Hadoop's committers truncate the list in {@code _SUCCESS} to this many names. */
  private static final int MAX_SUCCESS_NAME_COUNT = 100;

  /**
   * A list of one job's parts. Only file names are compared, since the export may have been copied.
   *
   * @param lengths the lengths in bytes by location, as far as the manifest gives them
   * @param isTruncated whether the export may have further parts
   */
  private record Manifest(
      String name, Collection<String> locations, Map<String, Long> lengths, boolean isTruncated) {
    Manifest(String name, Collection<String> locations) {
      this(
          name,
          locations,
          Map.of(),
          name.equals("_SUCCESS") && locations.size() == MAX_SUCCESS_NAME_COUNT);
    }

    /**
     * Only Redshift lists every part: {@code _SUCCESS} omits earlier jobs, and {@code _metadata}
     * empty parts.
     */
    Manifest selectPartition(String partition) {
      Set<String> selected =
          locations.stream()
              .filter(location -> ("/" + location).contains("/" + partition))
              .collect(Collectors.toSet());
      Map<String, Long> selectedLengths = new HashMap<>(lengths);
      selectedLengths.keySet().retainAll(selected);
      return new Manifest(name, selected, selectedLengths, !name.equals("manifest"));
    }
  }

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
        || isAthenaMetadata(name)
        || name.endsWith("_$folder$"));
  }

  private static boolean isAthenaMetadata(String name) {
    return name.endsWith(".csv.metadata") || name.endsWith(".txt.metadata");
  }

  /** Returns the parts in name order. Each manifest must list all those of its directory. */
  List<SeekablePart> selectParts() {
    readManifests(_ -> true)
        .forEach((directory, manifests) ->
            manifests.forEach(manifest -> checkManifests(directory, List.of(manifest))));
    paths.forEach(this::checkChecksumHasPart);
    return partPaths.stream().map(this::openPart).toList();
  }

  /**
   * Applies {@link SparkJobs} to {@code parts}, the result of {@link #selectParts}.
   *
   * @param path the absolute path or URL of the root, without a trailing slash
   */
  void checkJobs(List<SeekablePart> parts, String path, PathProbe probe) {
    Map<String, SeekablePart> partsByPath = new TreeMap<>();
    partPaths.forEach(partPath -> partsByPath.put(partPath, parts.get(partsByPath.size())));
    Map<String, Optional<Marker>> markers = new HashMap<>();
    SparkJobs.checkParts(
        partsByPath,
        directory ->
            markers.computeIfAbsent(
                findJobRoot(directory),
                jobRoot ->
                    paths.contains(jobRoot + "_SUCCESS")
                        ? Optional.of(new Marker(opener.apply(jobRoot + "_SUCCESS"), false))
                        : jobRoot.isEmpty() ? findAncestorMarker(path, probe) : Optional.empty()));
  }

  /**
   * As {@link #checkJobs}, for some of the files that are directly in the directory {@code path}.
   */
  static void checkNamedParts(Map<String, SeekablePart> partsByName, String path, PathProbe probe) {
    Optional<Marker> marker =
        probe
            .findFile(path + "/_SUCCESS")
            .map(file -> new Marker(file, false))
            .or(() -> findAncestorMarker(path, probe));
    SparkJobs.checkParts(partsByName, _ -> marker);
  }

  /** Returns the nearest directory from {@code directory} up that is marked, or no partition. */
  private String findJobRoot(String directory) {
    String result = directory;
    while (!result.isEmpty() && !paths.contains(result + "_SUCCESS")) {
      String path = result.substring(0, result.length() - 1);
      if (!getFileName(path).isEmpty() && !getFileName(path).contains("=")) {
        break;
      }
      result = getDirectory(path);
    }
    return result;
  }

  private static Optional<Marker> findAncestorMarker(String path, PathProbe probe) {
    return listTableDirectories(path).stream()
        .flatMap(directory -> probe.findFile(directory + "_SUCCESS").stream())
        .findFirst()
        .map(file -> new Marker(file, true));
  }

  /** Returns the directories of which {@code path} is a partition, nearest first. */
  private static List<String> listTableDirectories(String path) {
    List<String> directories = new ArrayList<>();
    for (String child = path; getFileName(child).contains("="); ) {
      directories.add(getDirectory(child));
      child = child.substring(0, child.lastIndexOf('/'));
    }
    return directories;
  }

  private SeekablePart openPart(String path) {
    String checksumPath = ChecksummedPart.getChecksumPath(path);
    return paths.contains(checksumPath)
        ? new ChecksummedPart(opener.apply(path), opener.apply(checksumPath))
        : opener.apply(path);
  }

  private void checkChecksumHasPart(String path) {
    Matcher name = CHECKSUM_NAME.matcher(getFileName(path));
    if (name.matches()
        && isDataName(name.group(1))
        && !paths.contains(getDirectory(path) + name.group(1))
        && readFile(path, ChecksummedPart::isChecksumFile)) {
      throw Arguments.createError(
          root
              + path
              + ": its part is missing; copy or export the part again or, if you removed or renamed it, delete this file");
    }
  }

  /**
   * If the root is a partition, checks it against each manifest above it that lists one of its
   * parts.
   *
   * @param path the absolute path or URL of the root, without a trailing slash
   */
  void checkAncestorManifests(String path, PathProbe probe) {
    for (String directory : listTableDirectories(path)) {
      for (String name : List.of("_SUCCESS", "_metadata", "manifest")) {
        probe
            .findFile(directory + name)
            .map(file -> readAncestorManifest(directory, name, file))
            .map(manifest -> manifest.selectPartition(path.substring(directory.length()) + "/"))
            .filter(manifest -> !manifest.locations().isEmpty())
            .ifPresent(manifest -> checkManifests("", List.of(manifest)));
      }
    }
  }

  private static @Nullable Manifest readAncestorManifest(
      String directory, String name, SeekablePart file) {
    try {
      return new ExportListing(directory, List.of(name), _ -> file).readManifest(name);
    } catch (StoreException failure) {
      if (failure.getKind() == StoreException.Kind.REJECTED) {
        return null; // The credentials may list the bucket, but read only the input.
      }
      throw failure;
    }
  }

  /** Checks only the root, whose files may come from several jobs, and returns all parts' paths. */
  Set<String> selectSeparateInputs() {
    readManifests(String::isEmpty)
        .forEach((directory, manifests) -> {
          if (!manifests.stream().allMatch(manifest -> isAthenaMetadata(manifest.name()))) {
            checkManifests(directory, manifests);
          }
        });
    return partPaths;
  }

  /**
   * Checks the markers of the directories that {@code isChecked} accepts, and returns their
   * manifests.
   */
  private Map<String, List<Manifest>> readManifests(Predicate<String> isChecked) {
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
    Map<String, List<Manifest>> manifestsByDirectory = new TreeMap<>();
    List<String> checkedPaths =
        paths.stream().filter(path -> isChecked.test(getDirectory(path))).toList();
    checkTransactions(checkedPaths);
    for (String path : checkedPaths) {
      Manifest manifest = readManifest(path);
      if (manifest != null) {
        partPaths.remove(path);
        manifestsByDirectory
            .computeIfAbsent(getDirectory(path), _ -> new ArrayList<>())
            .add(manifest);
      }
    }
    return manifestsByDirectory;
  }

  private void addPath(String path) {
    int end = 0;
    for (String name : path.split("/", -1)) {
      end += name.length() + 1;
      // A key may have consecutive slashes. Only an empty last name marks a directory.
      if (name.isEmpty() ? end > path.length() : !isDataName(name)) {
        paths.add(path.substring(0, Math.min(end, path.length())));
        return;
      }
    }
    paths.add(path);
    partPaths.add(path);
  }

  private boolean hasFinished(String directory) {
    return paths.contains(directory + "_SUCCESS")
        && DirectoryMarker.coversParts(
            opener.apply(directory + "_SUCCESS"),
            listParts(directory).stream().map(opener).toList());
  }

  /** Databricks leaves the parts of replaced and failed transactions in place until a vacuum. */
  private void checkTransactions(List<String> checkedPaths) {
    Map<String, String> commitsByAddedPath = new TreeMap<>();
    Set<String> removedPaths = new HashSet<>();
    for (String path : checkedPaths) {
      String directory = getDirectory(path);
      String name = getFileName(path);
      if (name.startsWith("_committed_")) {
        JsonNode commit = readJson(path);
        listStrings(commit.path("added"))
            .forEach(added -> commitsByAddedPath.put(directory + added, name));
        for (String removed : listStrings(commit.path("removed"))) {
          removedPaths.add(directory + removed);
          if (partPaths.contains(directory + removed)) {
            throw createError(directory + removed, "the Databricks commit " + name + " removed it");
          }
        }
      } else if (name.startsWith("_started_")) {
        checkCommitted(directory, name.substring("_started_".length()));
      }
    }
    commitsByAddedPath.forEach((path, commit) -> {
      if (!paths.contains(path) && !removedPaths.contains(path)) {
        throw createMissingError(getDirectory(path), getFileName(path), commit);
      }
    });
  }

  private void checkCommitted(String directory, String transactionId) {
    if (!paths.contains(directory + "_committed_" + transactionId)) {
      for (String path : listParts(directory)) {
        if (path.contains("-tid-" + transactionId + "-")) {
          throw createError(path, "its Databricks transaction is unfinished");
        }
      }
    }
  }

  /** Returns null unless the file is a manifest of Hadoop, Parquet, Redshift or Athena. */
  private @Nullable Manifest readManifest(String path) {
    String name = getFileName(path);
    if (name.equals("_SUCCESS")) {
      JsonNode names = readJson(path).path("filenames");
      return names.isArray() ? new Manifest(name, listStrings(names)) : null;
    }
    if (name.equals("_metadata")) {
      return readParquetSummary(path);
    }
    if (name.endsWith(".csv.metadata")) {
      return new Manifest(name, List.of(name.substring(0, name.lastIndexOf('.'))));
    }
    if (isDataName(name) && name.endsWith("manifest")) {
      JsonNode entries = readJson(path).path("entries");
      Map<String, Long> lengths = new HashMap<>();
      for (JsonNode entry : entries) {
        entry
            .at("/meta/content_length")
            .longValueOpt()
            .ifPresent(length -> lengths.put(entry.path("url").stringValue(""), length));
      }
      return entries.isArray()
          ? new Manifest(name, entries.findValuesAsString("url"), lengths, false)
          : null;
    }
    if (isDataName(name) && name.endsWith("-manifest.csv")) {
      List<String> lines = readText(path).lines().toList();
      if (lines.stream().allMatch(line -> line.startsWith("s3://"))) {
        return new Manifest(name, lines);
      }
    }
    return null;
  }

  /** A summary may hold only the schema, and omits the parts that have no rows. */
  private @Nullable Manifest readParquetSummary(String path) {
    Set<String> locations = new HashSet<>(readFile(path, ParquetFile::readSummaryPaths));
    if (locations.isEmpty()) {
      return null;
    }
    String directory = getDirectory(path);
    for (String part : listParts(directory)) {
      String location = part.substring(directory.length());
      if (!locations.contains(location)
          && part.endsWith(".parquet")
          && readFile(part, ParquetFile::readRowCount) == 0) {
        locations.add(location);
      }
    }
    return new Manifest(getFileName(path), locations);
  }

  /** Throws unless the parts below {@code directory} are those that {@code manifests} list. */
  private void checkManifests(String directory, List<Manifest> manifests) {
    String names = manifests.stream().map(Manifest::name).collect(Collectors.joining(" or "));
    Map<String, Integer> missingCounts = new HashMap<>();
    manifests.stream()
        .flatMap(manifest -> manifest.locations().stream())
        .distinct()
        .forEach(location -> missingCounts.merge(getFileName(location), 1, Integer::sum));
    boolean isTruncated = manifests.stream().anyMatch(Manifest::isTruncated);
    for (String path : listParts(directory)) {
      if (missingCounts.merge(getFileName(path), -1, Integer::sum) < 0 && !isTruncated) {
        throw createError(path, "it is not listed in " + names + ", so another job wrote it");
      }
    }
    missingCounts.forEach((name, count) -> {
      if (count > 0) {
        throw createMissingError(directory, name, names);
      }
    });
    manifests.forEach(manifest -> checkLengths(directory, manifest));
  }

  /** A location's part is the longest suffix of its path that exists below {@code directory}. */
  private void checkLengths(String directory, Manifest manifest) {
    manifest
        .lengths()
        .forEach((location, expected) -> {
          String suffix = location;
          while (!partPaths.contains(directory + suffix) && suffix.contains("/")) {
            suffix = suffix.substring(suffix.indexOf('/') + 1);
          }
          if (!partPaths.contains(directory + suffix)) {
            throw createMissingError(directory, location, manifest.name());
          }
          long length = opener.apply(directory + suffix).getLength();
          if (length != expected) {
            throw Arguments.createError(
                "%s: it has %d bytes, but %s gives %d; copy or export it again"
                    .formatted(root + directory + suffix, length, manifest.name(), expected));
          }
        });
  }

  private RoostException createMissingError(String directory, String name, String manifestName) {
    return createError(
        directory, Arguments.quoteValue(name) + " is listed in " + manifestName + " but missing");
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
      return text.stripLeading().startsWith("{")
          ? JsonMapper.shared().readTree(text)
          : MissingNode.getInstance();
    } catch (JacksonException _) {
      throw createError(
          path, "the manifest is invalid JSON or longer than " + MAX_MANIFEST_LENGTH + " bytes");
    }
  }

  private String readText(String path) {
    return readFile(
        path,
        file ->
            new String(
                file.readRange(0, (int) Math.min(file.getLength(), MAX_MANIFEST_LENGTH)), UTF_8));
  }

  private <T> T readFile(String path, IOFunction<SeekablePart, T> reader) {
    SeekablePart file = opener.apply(path);
    try {
      return reader.apply(file);
    } catch (IOException | RuntimeException failure) {
      throw InputErrors.describeFailure(file.getName(), failure);
    }
  }

  private static List<String> listStrings(JsonNode array) {
    return array.valueStream().filter(JsonNode::isString).map(JsonNode::asString).toList();
  }

  private static String getDirectory(String path) {
    return path.substring(0, path.lastIndexOf('/') + 1);
  }

  private static String getFileName(String path) {
    return path.substring(path.lastIndexOf('/') + 1);
  }
}
