package io.roost.writer.input;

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
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    List<InputPart> parts = new ArrayList<>();
    collectParts(root, parts);
    return new Input(root.toString(), parts);
  }

  /** Lists a directory in name order, without markers, checksum files and temporary output. */
  public static List<Path> listDataEntries(Path directory) {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries.filter(entry -> isDataName(entry.getFileName().toString())).sorted().toList();
    } catch (IOException failure) {
      throw InputErrors.describeFailure(directory.toString(), failure);
    }
  }

  private static void collectParts(Path path, List<InputPart> parts) {
    FilePart file;
    try {
      file = FilePart.of(path);
    } catch (IOException failure) {
      throw InputErrors.describeFailure(path.toString(), failure);
    }
    if (file.attributes().isDirectory()) {
      listDataEntries(path).forEach(entry -> collectParts(entry, parts));
    } else if (file.attributes().isRegularFile()) {
      parts.add(file);
    } else {
      throw Arguments.createError(path + ": a part must be a regular file");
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
    boolean isPrefix = key.isEmpty() || key.endsWith("/");
    String prefix = isPrefix ? key : key + "/";
    List<ObjectSummary> objects = new ArrayList<>();
    store.forEachObject(prefix, ObjectPart.RETRIER, objects::add);
    Optional<ObjectSummary> exact = isPrefix ? Optional.empty() : ObjectPart.findObject(store, key);
    // Some programs mark a directory with an empty object of the same name.
    if (exact.isPresent() && (exact.get().length() > 0 || objects.isEmpty())) {
      return List.of(new ObjectPart(store, bucket, exact.get()));
    }
    if (objects.isEmpty()) {
      throw Arguments.createError(
          "s3://%s/%s: no such object, and no object below '%s'".formatted(bucket, key, prefix));
    }
    return objects.stream()
        .filter(object ->
            Arrays.stream(object.key().substring(prefix.length()).split("/", -1))
                .allMatch(InputResolver::isDataName))
        .<InputPart>map(object -> new ObjectPart(store, bucket, object))
        .toList();
  }

  /**
   * Follows Spark: a leading underscore hides a name, unless it is a partition such as {@code
   * _day=1}.
   */
  private static boolean isDataName(String name) {
    return !(name.isEmpty()
        || name.startsWith(".")
        || (name.startsWith("_") && !name.contains("="))
        || name.endsWith(".crc")
        || name.endsWith("_$folder$"));
  }

  @Override
  public void close() {
    pipes.forEach(IOUtils::closeQuietly);
    storesByBucket.values().forEach(ObjectStore::close);
  }
}
