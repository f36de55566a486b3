package io.roost.storage.metadata;

import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreRetrier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The kinds of key under {@code history/<segment>/}, by directory. Together with its pointer, its
 * settings and its objects, they are a segment's durable state. Backups, restores, verification and
 * repairs all follow this table, so a new directory needs a constant here.
 */
public enum HistoryKeyKind {
  /** Never erased. A repair rebuilds it from the pointer, its load key or a backup. */
  RECORD("versions", Lookup.BY_VERSION),
  /** Erased after the update retention. A repair needs a backup, or else declares it lost. */
  UPDATE_IDS("updates", Lookup.BY_VERSION),
  /** Never erased. A repair rebuilds it from the record. */
  LOAD_KEY("loads", Lookup.DERIVED),
  /** The same, for one of the {@link CombinedLoads}. */
  COMBINED_LOAD_KEY("additions", Lookup.DERIVED),
  /** Publishers and collectors rebuild the {@link LoadIndex} and its markers. */
  LOAD_INDEX("combined", Lookup.DERIVED),
  /** Erased with the update ids. Collectors rebuild the {@link IdIndex} and their markers. */
  ID_INDEX("ids", Lookup.DERIVED),
  /** Never erased. A repair needs a backup, or else declares it lost. */
  START("starts", Lookup.BY_LISTING),
  /** The same. */
  ABORT("aborts", Lookup.BY_LISTING),
  /** {@link UpdateMarker#FIRST_KEPT}. A repair raises it over the ids that have been erased. */
  RETENTION_MARKER("retention", Lookup.BY_LISTING),
  /** A directory of a later release, which a backup copies as it is. */
  UNKNOWN("", Lookup.BY_LISTING);

  /** How the keys of a kind are found, and so how a backup carries them. */
  public enum Lookup {
    /** A version's number and record name the key. It is copied once. */
    BY_VERSION,
    /** The key is computed from those found by version. It is not copied. */
    DERIVED,
    /** Nothing names the key. It is copied whenever its ETag is new. */
    BY_LISTING
  }

  private final String directory;
  private final Lookup lookup;

  HistoryKeyKind(String directory, Lookup lookup) {
    this.directory = directory;
    this.lookup = lookup;
  }

  public static HistoryKeyKind of(String key) {
    String[] parts = key.split("/", 4);
    return Arrays.stream(values())
        .filter(kind -> parts.length == 4 && kind.directory.equals(parts[2]))
        .findAny()
        .orElse(UNKNOWN);
  }

  public Lookup getLookup() {
    return lookup;
  }

  /**
   * Returns the content with which a repair declares that of {@code key} lost. {@link UpdateIds}
   * then count as expired. The readers of a start or abort record take it for a corrupt one, which
   * they treat more strictly than a missing one.
   */
  public static byte[] encodeLoss(String key) {
    var encoder = new RecordEncoder(Format.UPDATE_IDS);
    encoder.writeString(key);
    return encoder.finish();
  }

  public static boolean isLoss(String key, byte[] content) {
    return Arrays.equals(content, encodeLoss(key));
  }

  /** Returns {@code content} if it belongs at {@code key}, or fails with {@code corrupt_data}. */
  public static byte[] verifyContent(String segment, String key, byte[] content) {
    if (isLoss(key, content)) {
      return content;
    }
    var _ =
        switch (of(key)) {
          case RECORD, LOAD_KEY, COMBINED_LOAD_KEY -> VersionRecord.decode(key, content);
          case UPDATE_IDS -> UpdateIds.decodeIds(key, content);
          case START -> StartRecord.decodeVersion(key, content);
          case ABORT -> AbortRecord.decode(segment, key, content);
          case RETENTION_MARKER -> UpdateMarker.decodeVersion(key, content);
          case LOAD_INDEX, ID_INDEX, UNKNOWN -> RecordChecksum.verify(key, content);
        };
    return content;
  }

  /** Lists the keys {@link Lookup#BY_LISTING}, and at most one page of each other directory. */
  public static List<ObjectSummary> listAuxiliaryObjects(
      ObjectStore store, StoreRetrier retrier, String segment) {
    String prefix = VersionRecord.PREFIX + segment + "/";
    List<ObjectSummary> objects = new ArrayList<>();
    String lastKey = "";
    List<ObjectSummary> page;
    do {
      page = store.listFirstObjects(prefix, lastKey, retrier);
      for (ObjectSummary object : page) {
        HistoryKeyKind kind = of(object.key());
        lastKey = object.key();
        if (kind.lookup != Lookup.BY_LISTING) {
          String endKey = prefix + kind.directory + "/~";
          lastKey = lastKey.compareTo(endKey) < 0 ? endKey : lastKey;
        } else if (!lastKey.endsWith("/")) {
          objects.add(object);
        }
      }
    } while (!page.isEmpty());
    return objects;
  }
}
