package io.roost.writer.input;

import static java.util.Objects.requireNonNull;

import io.roost.protocol.Arguments;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreLocation;
import java.io.File;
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
import java.util.stream.Stream;
import org.apache.commons.io.IOUtils;

/** Resolves paths and URLs to inputs, which stay readable until this is closed. Not thread-safe. */
public final class InputResolver implements AutoCloseable {
  private final StoreLocation location;
  private final Map<String, ObjectStore> storesByBucket = new HashMap<>();
  private final List<InputStream> pipes = new ArrayList<>();
  private boolean isStandardInputUsed;

  /**
   * Creates a resolver that reads {@code s3://} inputs with the endpoint and credentials of {@code
   * location}.
   */
  public InputResolver(StoreLocation location) {
    this.location = location;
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
        return resolvePath(path);
      }
      pipes.add(new FileInputStream(argument));
      return Input.ofStream(argument, pipes.getLast());
    } catch (IOException failure) {
      throw InputErrors.describeFailure(argument, failure);
    }
  }

  /** Resolves a regular file, or a directory with all parts below it. */
  public static Input resolvePath(Path root) {
    var input =
        new Input(
            root.toString(),
            Files.isDirectory(root) ? listDirectory(root).selectParts() : List.of(openFile(root)));
    try {
      DirectoryMarker.checkAncestors(
          input.parts(), root.toRealPath().toString(), 1, InputResolver::probePath);
    } catch (IOException failure) {
      throw InputErrors.describeFailure(root.toString(), failure);
    }
    return input;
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

  private static List<String> probePath(String path) {
    var file = new File(path);
    String[] names = file.list();
    return names != null ? List.of(names) : file.isFile() ? List.of(file.getName()) : List.of();
  }

  private static List<String> probePrefix(ObjectStore store, String prefix) {
    try {
      return ObjectPart.RETRIER.call(() -> store.listPage(prefix, "")).objects().stream()
          .map(object -> object.key().substring(prefix.length()))
          .toList();
    } catch (StoreException failure) {
      if (failure.getKind() == StoreException.Kind.REJECTED) {
        return List.of(); // The credentials may cover only the input's own prefix.
      }
      throw failure;
    }
  }

  private Input resolveUrl(String url) {
    String bucket = StoreLocation.parse(url, null).bucket();
    ObjectStore store =
        storesByBucket.computeIfAbsent(
            bucket,
            _ ->
                new StoreLocation(bucket, "", location.endpoints(), location.credentials()).open());
    return new Input(url, listObjects(store, bucket, url.replaceFirst("s3://[^/]+/?", "")));
  }

  /** Returns the object {@code key}, or else the objects below the directory {@code key}. */
  static List<InputPart> listObjects(ObjectStore store, String bucket, String key) {
    String root = "s3://" + bucket + "/";
    List<InputPart> parts = selectObjects(store, bucket, key);
    DirectoryMarker.checkAncestors(
        parts,
        root + key.replaceFirst("/$", ""),
        root.length(),
        url -> probePrefix(store, url.substring(root.length())));
    return parts;
  }

  private static List<InputPart> selectObjects(ObjectStore store, String bucket, String key) {
    boolean isPrefix = key.isEmpty() || key.endsWith("/");
    String prefix = isPrefix ? key : key + "/";
    Map<String, ObjectSummary> objects = new HashMap<>();
    store.forEachObject(
        prefix,
        ObjectPart.RETRIER,
        object -> objects.put(object.key().substring(prefix.length()), object));
    Optional<ObjectSummary> exact = isPrefix ? Optional.empty() : ObjectPart.findObject(store, key);
    // Some programs mark a directory with an empty object of the same name.
    if (exact.isPresent() && (exact.get().length() > 0 || objects.isEmpty())) {
      return List.of(new ObjectPart(store, bucket, exact.get()));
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
    return new ExportListing(
            "s3://" + bucket + "/" + prefix,
            objects.keySet(),
            path -> new ObjectPart(store, bucket, requireNonNull(objects.get(path))))
        .selectParts();
  }

  @Override
  public void close() {
    pipes.forEach(IOUtils::closeQuietly);
    storesByBucket.values().forEach(ObjectStore::close);
  }
}
