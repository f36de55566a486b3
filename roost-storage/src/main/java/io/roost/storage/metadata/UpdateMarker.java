package io.roost.storage.metadata;

import io.roost.storage.Backoff;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.util.Optional;
import java.util.function.Function;

/**
 * A version number of a segment that only rises. A missing or corrupt one is 1.
 *
 * <p>Invariant: {@link #FIRST_KEPT} passes a version before its {@link UpdateIds} are deleted. It
 * only explains their absence: nothing takes missing ids for an empty list.
 */
public enum UpdateMarker {
  /** The ids of earlier updates have expired. Backups copy it. */
  FIRST_KEPT("retention/first-kept-version"),
  /** No earlier version has ids left. Backups omit it, since they may hold such ids. */
  FIRST_UNDELETED("ids/first-undeleted-version");

  private final String keySuffix;

  UpdateMarker(String keySuffix) {
    this.keySuffix = keySuffix;
  }

  public String getKey(String segment) {
    return VersionRecord.PREFIX + segment + "/" + keySuffix;
  }

  public long readVersion(MetadataReader metadata, String segment) {
    String key = getKey(segment);
    return MetadataReader.ignoreCorruption(
            () -> metadata.readObject(key, object -> decodeVersion(key, object.content())))
        .flatMap(Function.identity())
        .orElse(1L);
  }

  public void raiseVersion(
      ObjectStore store, StorageEnvironment environment, String segment, long version) {
    String key = getKey(segment);
    var encoder = new RecordEncoder(Format.UPDATE_MARKER);
    encoder.writeString(key);
    encoder.writeVarint(version);
    byte[] content = encoder.finish();
    var metadata = new MetadataReader(store, environment.createRetrier());
    var _ =
        Backoff.retryConditionalWrite(
            environment,
            () -> {
              // The condition fails if the marker changes after this read.
              Optional<String> etag = store.get(key).map(StoredObject::etag);
              return readVersion(metadata, segment) >= version
                  ? ""
                  : store.put(
                      key,
                      content,
                      etag.map(WriteCondition::ifMatch).orElse(WriteCondition.IF_ABSENT));
            });
  }

  public static long decodeVersion(String key, byte[] bytes) {
    return RecordDecoder.decode(
        Format.UPDATE_MARKER,
        key,
        bytes,
        decoder -> {
          RecordDecoder.checkField("key", decoder.readString(), key);
          return decoder.readVarint();
        });
  }
}
