package io.roost.writer.input;

import io.roost.storage.store.ListPage;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreException;
import java.io.File;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Finds the markers and manifests outside an input, by absolute path or URL. A path to which access
 * is denied counts as absent, since the permissions may cover only the input itself.
 */
interface PathProbe {
  /** Returns the length of the prefix of every path that has no parent. */
  int getRootLength();

  /**
   * Returns some of the paths below {@code directory} that start with {@code prefix}, relative to
   * {@code directory}. A directory's path ends in a slash.
   */
  List<String> listPaths(String directory, String prefix);

  Optional<SeekablePart> findFile(String path);

  /** Probes the local file system. Not thread-safe. */
  final class Local implements PathProbe {
    /** A shell's wildcard can pass thousands of parts of one directory as separate inputs. */
    private final Map<List<String>, List<String>> listings = new HashMap<>();

    @Override
    public int getRootLength() {
      return 1;
    }

    @Override
    public List<String> listPaths(String directory, String prefix) {
      return listings.computeIfAbsent(
          List.of(directory, prefix), _ -> readPaths(directory, prefix));
    }

    private static List<String> readPaths(String directory, String prefix) {
      String parent = prefix.substring(0, prefix.lastIndexOf('/') + 1);
      return Stream.ofNullable(new File(directory + parent).list())
          .flatMap(Stream::of)
          .map(name -> parent + name)
          .filter(path -> path.startsWith(prefix))
          .map(path -> new File(directory + path).isDirectory() ? path + "/" : path)
          .toList();
    }

    @Override
    public Optional<SeekablePart> findFile(String path) {
      var file = new File(path);
      return file.isFile() && file.canRead()
          ? Optional.of(InputResolver.openFile(file.toPath()))
          : Optional.empty();
    }
  }

  /** Probes the URLs of one bucket. */
  record Bucket(ObjectStore store, String bucket) implements PathProbe {
    @Override
    public int getRootLength() {
      return ("s3://" + bucket + "/").length();
    }

    @Override
    public List<String> listPaths(String directory, String prefix) {
      return listFirstObjects(directory + prefix).stream()
          .map(object -> object.key().substring(directory.length() - getRootLength()))
          .toList();
    }

    @Override
    public Optional<SeekablePart> findFile(String path) {
      return listFirstObjects(path).stream()
          .<SeekablePart>map(object -> new ObjectPart(store, bucket, object))
          .filter(part -> part.getName().equals(path))
          .findFirst();
    }

    private List<ObjectSummary> listFirstObjects(String url) {
      try {
        return store
            .streamObjects(url.substring(getRootLength()), ObjectPart.RETRIER)
            .limit(ListPage.MAX_KEY_COUNT)
            .toList();
      } catch (StoreException failure) {
        if (failure.getKind() == StoreException.Kind.REJECTED) {
          return List.of();
        }
        throw failure;
      }
    }
  }
}
