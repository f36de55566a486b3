package io.roost.storage.publish;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.metadata.Events;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.SegmentPolicy;
import java.time.Instant;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The guards that a load with {@code options} must pass, alone or in an {@link UpdateBatch}. */
record PublishGuards(Pointer pointer, LoadOptions options) {
  /** {@code maxStamp} is that of the load's latest event, or null if it has no event time. */
  void checkEventTime(@Nullable Long maxStamp, Instant now) {
    String problem;
    if (maxStamp == null && pointer.policy().usesEventTime()) {
      problem =
          "segment %s uses event time, so it takes only replacements and updates with --as-of"
              .formatted(pointer.segment());
    } else if (maxStamp != null && !pointer.policy().usesEventTime()) {
      throw TimedReplacement.createPolicyError(pointer.segment());
    } else {
      if (maxStamp != null) {
        Events.checkNotAhead(maxStamp, now);
      }
      return;
    }
    throw new RoostException(ErrorCode.GUARD_REFUSED, problem);
  }

  void checkNotEmpty(long cardinality, boolean isUpdate) {
    if (cardinality == 0 && !options.allowEmpty()) {
      throw new RoostException(
          ErrorCode.GUARD_REFUSED,
          (isUpdate ? "the result for " : "the input for ")
              + pointer.segment()
              + " has no ids; use --allow-empty to publish an empty set");
    }
  }

  /** Applies the policy. It calls {@code removedIdCounter} only if the policy has a limit. */
  void checkRemovedCount(long baseCount, LongSupplier removedIdCounter) {
    SegmentPolicy policy = pointer.policy();
    long maxRemovedCount = policy.getMaxRemovedCount(baseCount);
    if (options.overridePolicy() || maxRemovedCount == baseCount) {
      return;
    }
    long removedCount = removedIdCounter.getAsLong();
    if (removedCount > maxRemovedCount) {
      throw new RoostException(
          ErrorCode.GUARD_REFUSED,
          "the load would remove %d of the %d ids of %s@%d, but the policy's max-removed-share of %s allows %d; use --override-policy to publish anyway"
              .formatted(
                  removedCount,
                  baseCount,
                  pointer.segment(),
                  pointer.getVersion(),
                  policy.maxRemovedShare(),
                  maxRemovedCount));
    }
  }
}
