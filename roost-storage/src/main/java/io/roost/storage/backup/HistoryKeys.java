package io.roost.storage.backup;

import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreRetrier;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Classifies the keys under a segment's history by how a backup carries them. */
final class HistoryKeys {
  /** The version numbers of a pointer name these keys. */
  private static final Set<String> VERSION_DIRECTORIES = Set.of("versions", "updates");

  /** A restore or a collection computes these keys from the records. */
  private static final Set<String> DERIVED_DIRECTORIES =
      Set.of("loads", "additions", "combined", "ids");

  /** The keys in all other directories, and whether the segment has any update ids. */
  record Listing(List<ObjectSummary> auxiliaryObjects, boolean hasUpdateIds) {}

  private HistoryKeys() {}

  /** Lists at most one page of each directory whose keys are not auxiliary. */
  static Listing listSegment(ObjectStore store, StoreRetrier retrier, String segment) {
    String prefix = VersionRecord.PREFIX + segment + "/";
    List<ObjectSummary> auxiliaryObjects = new ArrayList<>();
    boolean hasUpdateIds = false;
    String lastKey = "";
    List<ObjectSummary> page;
    do {
      page = store.listFirstObjects(prefix, lastKey, retrier);
      for (ObjectSummary object : page) {
        String directory = getDirectory(object.key());
        hasUpdateIds |= directory.equals("updates");
        lastKey = object.key();
        if (VERSION_DIRECTORIES.contains(directory) || DERIVED_DIRECTORIES.contains(directory)) {
          String endKey = prefix + directory + "/~";
          lastKey = lastKey.compareTo(endKey) < 0 ? endKey : lastKey;
        } else if (!lastKey.endsWith("/")) {
          auxiliaryObjects.add(object);
        }
      }
    } while (!page.isEmpty());
    return new Listing(auxiliaryObjects, hasUpdateIds);
  }

  static boolean isVersionKey(String key) {
    return VERSION_DIRECTORIES.contains(getDirectory(key));
  }

  static boolean isRecordKey(String key) {
    return getDirectory(key).equals("versions");
  }

  static boolean isStartKey(String key) {
    return getDirectory(key).equals("starts");
  }

  private static String getDirectory(String key) {
    String[] parts = key.split("/", 4);
    return parts.length == 4 ? parts[2] : "";
  }
}
