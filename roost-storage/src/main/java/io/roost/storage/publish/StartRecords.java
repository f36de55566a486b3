package io.roost.storage.publish;

import io.roost.storage.Backoff;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.StartRecord;
import io.roost.storage.store.WriteCondition;
import java.util.OptionalLong;

/** Gives every attempt of a load id, in any process, the first one's start. Thread-safe. */
final class StartRecords {
  private record Stored(long version, WriteCondition condition) {}

  private final SegmentPublisher publisher;

  StartRecords(SegmentPublisher publisher) {
    this.publisher = publisher;
  }

  /** Returns the earlier of {@code version} and the start of {@code loadId}, and records it. */
  long mergeStart(String loadId, long version, boolean isDryRun) {
    OptionalLong generated = GeneratedLoadIds.findStartVersion(loadId);
    if (generated.isPresent()) {
      return Math.min(version, generated.getAsLong());
    }
    String key = StartRecord.getKey(publisher.segment, loadId);
    return Backoff.retryConditionalWrite(
        publisher.environment,
        () -> {
          Stored stored = readRecord(key);
          if (version < stored.version() && !isDryRun) {
            publisher.store.put(key, StartRecord.encodeVersion(key, version), stored.condition());
          }
          return Math.min(version, stored.version());
        });
  }

  /** Returns whether an attempt of {@code loadId} named no base and started at {@code version}. */
  boolean hasUnnamedBase(String loadId, long version) {
    return GeneratedLoadIds.findStartVersion(loadId).isPresent()
        ? GeneratedLoadIds.hasUnnamedBase(loadId, version)
        : readRecord(StartRecord.getKey(publisher.segment, loadId)).version() == version;
  }

  /** A corrupt record counts as version 0, with which a repeat can undo nothing. */
  private Stored readRecord(String key) {
    return MetadataReader.ignoreCorruption(() ->
            publisher
                .metadata
                .readObject(
                    key,
                    object ->
                        new Stored(
                            StartRecord.decodeVersion(key, object.content()),
                            WriteCondition.ifMatch(object.etag())))
                .orElse(new Stored(Long.MAX_VALUE, WriteCondition.IF_ABSENT)))
        .orElse(new Stored(0, WriteCondition.IF_ABSENT));
  }
}
