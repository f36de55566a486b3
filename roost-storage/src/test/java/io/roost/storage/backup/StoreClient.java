package io.roost.storage.backup;

import io.roost.bitmap.SegmentObject;
import io.roost.storage.ObjectLoader;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.VersionKind;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** The reads and freezes of a store whose ids are below {@link #ID_COUNT}. */
record StoreClient(ObjectStore store, Publisher publisher, StorageEnvironment environment) {
  static final int ID_COUNT = 10;

  VersionRecord readRecord(String segment, long version) {
    return new MetadataReader(store).readRecord(publisher.readPointer(segment), version);
  }

  /** Returns no ids for a tombstone. */
  List<Integer> readIds(String segment, long version) {
    SegmentVersion data = readRecord(segment, version).data();
    if (data == null) {
      return List.of();
    }
    SegmentObject object = new ObjectLoader(store, environment).loadObject(data);
    return IntStream.range(0, ID_COUNT).filter(object::contains).boxed().toList();
  }

  List<Integer> readCurrentIds(String segment) {
    return exists(segment) ? readIds(segment, publisher.readVersion(segment)) : List.of();
  }

  boolean exists(String segment) {
    return publisher.readPointer(segment).getData() != null;
  }

  /** Publishes the query {@code operand@version}, and returns the new version. */
  long freezeOperand(String segment, String operand, long version, LoadOptions options) {
    return publisher
        .beginLoad(segment, options.withBaseVersion(publisher.readVersion(segment)))
        .publishIds(
            LoggedLoad.encodeIds(readIds(operand, version)),
            Map.of("query", operand),
            Map.of(VersionKind.SOURCE_VERSIONS_NOTE, operand + "@" + version))
        .version();
  }
}
