package io.roost.storage.backup;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.SegmentObject;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.PendingUpdate;
import io.roost.storage.publish.Publisher;
import io.roost.storage.publish.TimedReplacement;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An acknowledged load or policy change, as its caller has logged it.
 *
 * @param version that of the acknowledgement, or a policy change's revision
 */
record LoggedLoad(
    String segment, Change change, @Nullable String loadId, long version, Instant time) {
  sealed interface Change {}

  /** With {@code isCreation}, it has base 0. */
  record Addition(List<Integer> ids, @Nullable Instant asOf, boolean isCreation)
      implements Change {}

  record Removal(List<Integer> ids, @Nullable Instant asOf) implements Change {}

  record Replacement(List<Integer> ids, @Nullable Instant asOf) implements Change {}

  record Deletion() implements Change {}

  record Rollback(long target, List<Integer> targetIds, List<LoggedLoad> keptUpdates)
      implements Change {}

  record Freeze(String operand, long operandVersion) implements Change {}

  record EventTimeChange(boolean usesEventTime) implements Change {}

  /** Sends a change that names no version of the store, and returns the acknowledged number. */
  static long sendChange(Publisher publisher, String segment, Change change, LoadOptions options) {
    LoadOptions based = options.withBaseVersion(publisher.readVersion(segment));
    return switch (change) {
      case Addition(var ids, var _, var isCreation) when isCreation ->
          publisher
              .beginLoad(segment, options.withBaseVersion(0L))
              .publishUpdate(IdUpdate.of(encodeIds(ids), null))
              .version();
      case Addition(var ids, var asOf, var _) ->
          asOf == null
              ? publisher.addIds(segment, encodeIds(ids), options).version()
              : sendEvents(publisher, segment, IdUpdate.of(encodeIds(ids), null, asOf), options);
      case Removal(var ids, var asOf) ->
          asOf == null
              ? publisher
                  .beginLoad(segment, based)
                  .publishUpdate(IdUpdate.of(null, encodeIds(ids)))
                  .version()
              : sendEvents(publisher, segment, IdUpdate.of(null, encodeIds(ids), asOf), options);
      case Replacement(var ids, var asOf) ->
          asOf == null
              ? publisher.publishSegment(segment, encodeIds(ids), based).version()
              : publisher
                  .publishReplacement(
                      segment,
                      new TimedReplacement(encodeIds(ids), asOf, Map.of(), Map.of()),
                      based.withAllowRemovals(true))
                  .version();
      case Deletion _ -> publisher.deleteSegment(segment, based).version();
      case EventTimeChange(var usesEventTime) ->
          publisher
              .updatePolicy(
                  segment, policy -> policy.withChanges(null, null, usesEventTime, null, null))
              .revision();
      case Rollback _, Freeze _ -> throw new IllegalArgumentException(change + " names a version");
    };
  }

  static SegmentObject encodeIds(List<Integer> ids) {
    return SegmentObject.encode(IdSet.of(ids.stream().mapToInt(id -> id).toArray()));
  }

  boolean isPolicyChange() {
    return change instanceof EventTimeChange;
  }

  /** Returns whether the load succeeded only because the segment existed. */
  boolean needsSegment() {
    return change instanceof Removal
        || change instanceof Deletion
        || (change instanceof Addition addition && !addition.isCreation);
  }

  private static long sendEvents(
      Publisher publisher, String segment, IdUpdate events, LoadOptions options) {
    PendingUpdate update = publisher.beginUpdate(segment, options);
    publisher.setChange(update, events);
    publisher.createBatch(update).publishUpdates(() -> {});
    return update.awaitResult().version();
  }
}
