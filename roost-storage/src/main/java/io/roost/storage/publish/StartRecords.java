package io.roost.storage.publish;

import io.roost.storage.Backoff;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.StartRecord;
import io.roost.storage.store.WriteCondition;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Gives every attempt of a load id, in any process, the first one's start. Thread-safe.
 *
 * <p>A later start could undo an update. An earlier one could report a conflict while the first
 * attempt can still commit.
 */
final class StartRecords {
  private final SegmentPublisher publisher;

  StartRecords(SegmentPublisher publisher) {
    this.publisher = publisher;
  }

  /**
   * Returns the start of {@code loadId}. If it has none, this records {@code version}.
   *
   * @param beforeWrite checks {@code version}, or is null if that is valid
   */
  long resolveStart(String loadId, long version, boolean isDryRun, @Nullable Runnable beforeWrite) {
    OptionalLong generated = GeneratedLoadIds.findStartVersion(loadId);
    if (generated.isPresent()) {
      return generated.getAsLong();
    }
    String key = StartRecord.getKey(publisher.segment, loadId);
    byte[] content = StartRecord.encodeVersion(key, version);
    // Most load ids are new.
    if (beforeWrite == null
        && !isDryRun
        && publisher.store.tryPut(
            key, content, WriteCondition.IF_ABSENT, publisher.environment.createRetrier())) {
      return version;
    }
    return Backoff.retryConditionalWrite(
        publisher.environment,
        () -> {
          Optional<Long> stored = readRecord(key);
          if (stored.isEmpty() && !isDryRun) {
            Optional.ofNullable(beforeWrite).ifPresent(Runnable::run);
            publisher.store.put(key, content, WriteCondition.IF_ABSENT);
          }
          return stored.orElse(version);
        });
  }

  /** Returns whether an attempt of {@code loadId} named no base and started at {@code version}. */
  boolean hasUnnamedBase(String loadId, long version) {
    return GeneratedLoadIds.findStartVersion(loadId).isPresent()
        ? GeneratedLoadIds.hasUnnamedBase(loadId, version)
        : readRecord(StartRecord.getKey(publisher.segment, loadId)).equals(Optional.of(version));
  }

  /** A corrupt record counts as version 0, with which a repeat can undo nothing. */
  private Optional<Long> readRecord(String key) {
    return MetadataReader.ignoreCorruption(() ->
            publisher.metadata.readObject(
                key, object -> StartRecord.decodeVersion(key, object.content())))
        .orElse(Optional.of(0L));
  }
}
