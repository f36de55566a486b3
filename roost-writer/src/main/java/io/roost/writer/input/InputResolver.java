package io.roost.writer.input;

import static java.util.Objects.requireNonNull;

import io.roost.protocol.Arguments;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreLocation;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;

/** Resolves paths and URLs to inputs, which stay readable until this is closed. Not thread-safe. */
public final class InputResolver implements AutoCloseable {
  private final StoreLocation location;
  private final Map<String, ObjectStore> storesByBucket = new HashMap<>();
  private final List<InputStream> pipes = new ArrayList<>();
  private final PathProbe localProbe = new PathProbe.Local();
  private final boolean checksJobs;
  private boolean isStandardInputUsed;

  /**
   * Creates a resolver that reads {@code s3://} inputs with the endpoint and credentials of {@code
   * location}.
   *
   * @param checksJobs whether to refuse a directory that may not be a whole Spark job's output
   */
  public InputResolver(StoreLocation location, boolean checksJobs) {
    this.checksJobs = checksJobs;
    this.location = location;
  }

  /**
   * Resolves each argument. Spark's parts that a wildcard has named get the checks of their
   * directory.
   */
  public List<Input> resolveInputs(List<String> arguments) {
    List<Input> inputs = arguments.stream().map(this::resolveInput).toList();
    Map<Path, Map<String, SeekablePart>> partsByDirectory = new TreeMap<>();
    for (String argument : arguments) {
      if (checksJobs
          && !argument.startsWith("s3://")
          && SparkJobs.isPart(argument)
          && Files.isRegularFile(Path.of(argument))) {
        Path path = Path.of(argument).toAbsolutePath().normalize();
        partsByDirectory
            .computeIfAbsent(path.getParent(), _ -> new TreeMap<>())
            .put(path.getFileName().toString(), openFile(path));
      }
    }
    // One named part is a choice, and not an export.
    if (partsByDirectory.values().stream().mapToInt(Map::size).sum() > 1) {
      partsByDirectory.forEach((directory, parts) ->
          ExportListing.checkNamedParts(parts, directory.toString(), localProbe));
    }
    return inputs;
  }

  /**
   * Resolves a file, a directory, an {@code s3://} object or prefix, or {@code -} for standard
   * input.
   */
  public Input resolveInput(String argument) {
    if (argument.isEmpty()) {
      throw Arguments.createError("INPUT must not be an empty string");
    }
    if (argument.equals("-")) {
      if (isStandardInputUsed) {
        throw Arguments.createError("the input '-' can be given only once");
      }
      isStandardInputUsed = true;
      return Input.ofStream("standard input", System.in);
    }
    if (argument.startsWith("s3://")) {
      return resolveUrl(argument);
    }
    try {
      Path path = Path.of(argument);
      if (!FilePart.of(path).attributes().isOther()) {
        return resolvePath(path, localProbe, checksJobs);
      }
      pipes.add(new FileInputStream(argument));
      return Input.ofStream(argument, pipes.getLast());
    } catch (IOException failure) {
      throw InputErrors.describeFailure(argument, failure);
    }
  }

  /** Resolves a regular file, or a directory with all parts below it. */
  public static Input resolvePath(Path root) {
    return resolvePath(root, /* checksJobs= */ true);
  }

  /** As {@link #resolvePath(Path)}, with the constructor's {@code checksJobs}. */
  public static Input resolvePath(Path root, boolean checksJobs) {
    return resolvePath(root, new PathProbe.Local(), checksJobs);
  }

  private static Input resolvePath(Path root, PathProbe probe, boolean checksJobs) {
    try {
      String path = root.toRealPath().toString();
      return new Input(
          root.toString(),
          Files.isDirectory(root)
              ? selectParts(listDirectory(root), path, probe, checksJobs)
              : selectFile(openFile(root), path, probe));
    } catch (IOException failure) {
      throw InputErrors.describeFailure(root.toString(), failure);
    }
  }

  private static List<InputPart> selectParts(
      ExportListing listing, String path, PathProbe probe, boolean checksJobs) {
    List<SeekablePart> parts = listing.selectParts();
    DirectoryMarker.checkAncestors(parts, path, probe);
    listing.checkAncestorManifests(path, probe);
    if (checksJobs) {
      listing.checkJobs(parts, path, probe);
    }
    return List.copyOf(parts);
  }

  private static List<InputPart> selectFile(SeekablePart file, String path, PathProbe probe) {
    DirectoryMarker.checkAncestors(List.of(file), path, probe);
    return List.of(
        probe
            .findFile(ChecksummedPart.getChecksumPath(path))
            .<InputPart>map(checksums -> new ChecksummedPart(file, checksums))
            .orElse(file));
  }

  /**
   * Lists the data files and subdirectories of {@code directory} in name order. It checks the
   * markers and manifests of {@code directory} itself, and leaves those of an entry to {@link
   * #resolvePath}.
   */
  public static List<Path> listDataEntries(Path directory) {
    Set<String> partPaths = listDirectory(directory).selectSeparateInputs();
    return listEntries(directory).stream()
        .filter(entry -> {
          String name = entry.getFileName().toString();
          return partPaths.contains(name)
              || (ExportListing.isDataName(name) && Files.isDirectory(entry));
        })
        .toList();
  }

  private static ExportListing listDirectory(Path root) {
    Map<String, Path> files = new HashMap<>();
    collectPaths(root, "", files);
    return new ExportListing(
        root.toString(), files.keySet(), path -> openFile(requireNonNull(files.get(path))));
  }

  private static void collectPaths(Path directory, String prefix, Map<String, Path> files) {
    for (Path entry : listEntries(directory)) {
      String name = entry.getFileName().toString();
      boolean isDirectory = Files.isDirectory(entry);
      String path = prefix + name + (isDirectory ? "/" : "");
      if (isDirectory && ExportListing.isDataName(name)) {
        collectPaths(entry, path, files);
      } else if (files.put(path, entry) != null) {
        throw Arguments.createError(
            entry + ": two file names decode to this text in the current locale; rename them");
      }
    }
  }

  private static List<Path> listEntries(Path directory) {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.sorted().toList();
    } catch (IOException failure) {
      throw InputErrors.describeFailure(directory.toString(), failure);
    }
  }

  static FilePart openFile(Path path) {
    try {
      FilePart file = FilePart.of(path);
      if (!file.attributes().isRegularFile()) {
        throw Arguments.createError(path + ": a part must be a regular file");
      }
      return file;
    } catch (IOException failure) {
      throw InputErrors.describeFailure(path.toString(), failure);
    }
  }

  private Input resolveUrl(String url) {
    String bucket = StoreLocation.parse(url, null).bucket();
    ObjectStore store =
        storesByBucket.computeIfAbsent(
            bucket,
            _ ->
                new StoreLocation(bucket, "", location.endpoints(), location.credentials()).open());
    return new Input(
        url, listObjects(store, bucket, url.replaceFirst("s3://[^/]+/?", ""), checksJobs));
  }

  /** Returns the object {@code key}, or else the objects below the directory {@code key}. */
  public static List<InputPart> listObjects(ObjectStore store, String bucket, String key) {
    return listObjects(store, bucket, key, /* checksJobs= */ true);
  }

  private static List<InputPart> listObjects(
      ObjectStore store, String bucket, String key, boolean checksJobs) {
    String url = ("s3://" + bucket + "/" + key).replaceFirst("/$", "");
    var probe = new PathProbe.Bucket(store, bucket);
    boolean isPrefix = key.isEmpty() || key.endsWith("/");
    String prefix = isPrefix ? key : key + "/";
    Map<String, ObjectSummary> objects = new HashMap<>();
    Stream.concat(
            store.streamObjects(prefix, ObjectPart.RETRIER),
            store.listLatestVersions(prefix, ObjectPart.RETRIER).stream())
        .forEach(object -> objects.putIfAbsent(object.key().substring(prefix.length()), object));
    Optional<ObjectSummary> exact =
        isPrefix ? Optional.empty() : store.findObject(key, ObjectPart.RETRIER);
    // Some programs mark a directory with an empty object of the same name.
    if (exact.isPresent() && (exact.get().length() > 0 || objects.isEmpty())) {
      return selectFile(new ObjectPart(store, bucket, exact.get()), url, probe);
    }
    if (objects.isEmpty()) {
      throw Arguments.createError(
          "s3://%s/%s: no such object, and no object below '%s'%s"
              .formatted(
                  bucket,
                  key,
                  prefix,
                  key.contains("*")
                      ? "; wildcards are not expanded, so pass the prefix or each object"
                      : ""));
    }
    var listing =
        new ExportListing(
            "s3://" + bucket + "/" + prefix,
            objects.keySet(),
            path -> new ObjectPart(store, bucket, requireNonNull(objects.get(path))));
    return selectParts(listing, url, probe, checksJobs);
  }

  @Override
  public void close() {
    pipes.forEach(IOUtils::closeQuietly);
    storesByBucket.values().forEach(ObjectStore::close);
  }
}
