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
   * Returns the start of {@code name}. If it has none, this records {@code version}.
   *
   * @param isBase whether the attempt names {@code version} as its base
   * @param beforeWrite checks {@code version}, or is null if that is valid
   */
  StartRecord resolveStart(
      LoadName name,
      long version,
      boolean isBase,
      boolean isDryRun,
      @Nullable Runnable beforeWrite) {
    OptionalLong generated = GeneratedLoadIds.findStartVersion(name.loadId());
    if (generated.isPresent()) {
      return new StartRecord(generated.getAsLong(), false, "");
    }
    var offered = new StartRecord(version, isBase, name.tokenName());
    for (String id = name.loadId(); ; id = name.formatAlternative(id)) {
      StartRecord record =
          resolveRecord(StartRecord.getKey(publisher.segment, id), offered, isDryRun, beforeWrite);
      if (name.acceptsToken(record.tokenName(), "")) {
        return record;
      }
    }
  }

  private StartRecord resolveRecord(
      String key, StartRecord offered, boolean isDryRun, @Nullable Runnable beforeWrite) {
    byte[] content = offered.encode(key);
    // Most load ids are new.
    if (beforeWrite == null
        && !isDryRun
        && publisher.store.tryPut(
            key, content, WriteCondition.IF_ABSENT, publisher.environment.createRetrier())) {
      return offered;
    }
    return Backoff.retryConditionalWrite(
        publisher.environment,
        () -> {
          Optional<StartRecord> stored = readRecord(key);
          if (stored.isEmpty()) {
            Optional.ofNullable(beforeWrite).ifPresent(Runnable::run);
            if (!isDryRun) {
              publisher.store.put(key, content, WriteCondition.IF_ABSENT);
            }
          }
          return stored.orElse(offered);
        });
  }

  /** A corrupt record counts as version 0, with which a repeat can undo nothing. */
  private Optional<StartRecord> readRecord(String key) {
    return MetadataReader.ignoreCorruption(() ->
            publisher.metadata.readObject(key, object -> StartRecord.decode(key, object.content())))
        .orElse(Optional.of(new StartRecord(0, false, "")));
  }
}
