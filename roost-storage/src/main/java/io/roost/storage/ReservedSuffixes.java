package io.roost.storage;

import io.roost.protocol.Arguments;
import io.roost.storage.store.ObjectSummary;
import java.util.List;

/** The suffixes of a key's component that hide the keys below it from a store's listings. */
public final class ReservedSuffixes {
  private static final String MINIO_DIRECTORY = "__XLDIR__";
  private static final String SEAWEEDFS_VERSIONS = ".versions";

  private ReservedSuffixes() {}

  /** Refuses a new name that some store could not list. A bucket may move between stores. */
  public static void checkNewSegment(String segment) {
    for (String suffix : List.of(MINIO_DIRECTORY, SEAWEEDFS_VERSIONS)) {
      if (segment.endsWith(suffix)) {
        throw Arguments.createError(
            "the name of the new segment %s must not end in %s, which some stores reserve"
                .formatted(segment, suffix));
      }
    }
  }

  /** Returns whether only a listing of the segment's own prefix may show its keys. */
  public static boolean isReserved(String segment) {
    return segment.endsWith(MINIO_DIRECTORY) || segment.endsWith(SEAWEEDFS_VERSIONS);
  }

  /** Returns the key of {@code object}. MinIO lists its suffix as a slash. */
  public static String restoreKey(ObjectSummary object) {
    String key = object.key();
    // A directory marker is empty.
    return key.endsWith("/") && object.length() > 0
        ? key.substring(0, key.length() - 1) + MINIO_DIRECTORY
        : key;
  }
}
