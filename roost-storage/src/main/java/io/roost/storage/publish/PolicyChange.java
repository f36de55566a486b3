package io.roost.storage.publish;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.Backoff;
import io.roost.storage.evidence.VerifiedPointer;
import io.roost.storage.metadata.DueMark;
import io.roost.storage.metadata.ExpiryMark;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.RevisedPolicy;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.WriteCondition;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Replaces one revision of a segment's policy. Blocking, and not thread-safe.
 *
 * <p>Invariant: every compare-and-swap (CAS) replaces a pointer that has the named policy revision,
 * and raises it. So at most one CAS of all changes that name a revision is applied, however late.
 */
final class PolicyChange {
  private final SegmentPublisher publisher;
  private final long replacedRevision;
  private final UnaryOperator<SegmentPolicy> change;

  /** The policy of a CAS that may have been applied. */
  private @Nullable RevisedPolicy sentPolicy;

  PolicyChange(
      SegmentPublisher publisher, long replacedRevision, UnaryOperator<SegmentPolicy> change) {
    this.publisher = publisher;
    this.replacedRevision = replacedRevision;
    this.change = change;
  }

  RevisedPolicy applyChange() {
    RevisedPolicy current;
    try {
      VerifiedPointer result =
          Backoff.retryConditionalWrite(publisher.environment, this::swapPointer);
      // On a conflict too: an earlier copy of this request may have died between its two writes.
      if (!result.areSettingsRecorded()) {
        publisher.evidence.recordSettings(result.getPointer());
      }
      current = result.getPointer().settings().revisedPolicy();
    } catch (RoostException failure) {
      throw sentPolicy == null ? failure : createUnknownOutcomeError(failure);
    }
    if (current.equals(sentPolicy)) {
      return current;
    }
    throw new RoostException(
        ErrorCode.CONFLICT,
        "revision is %d, but the policy of %s is at revision %d; read it again"
            .formatted(replacedRevision, publisher.segment, current.revision()));
  }

  /** Returns a pointer whose policy revision is not the replaced one. */
  private VerifiedPointer swapPointer() {
    VerifiedPointer observed = publisher.readPointer();
    Pointer pointer = observed.stored().getPublishedPointer();
    if (pointer.settings().revisedPolicy().revision() != replacedRevision) {
      return observed;
    }
    Pointer next = pointer.withPolicy(change.apply(pointer.policy()));
    publisher.store.checkConditions();
    if (next.policy().expiresSegment() && !pointer.policy().expiresSegment()) {
      // A collector that reads the new policy must not find the mark of an earlier expiry.
      publisher.store.put(
          ExpiryMark.getKey(publisher.segment),
          ExpiryMark.encodeReset(publisher.segment),
          WriteCondition.NONE);
    }
    if ((next.policy().expiresSegment() && !next.policy().equals(pointer.policy()))
        || !next.policy().updateRetention().equals(pointer.policy().updateRetention())) {
      // After another version, nothing else shows a new collector that the policy has changed.
      publisher.store.put(
          new DueMark(publisher.segment, 0).getKey(), new byte[0], WriteCondition.NONE);
    }
    RevisedPolicy previous = sentPolicy;
    sentPolicy = next.settings().revisedPolicy();
    try {
      return new VerifiedPointer(publisher.writePointer(observed, next), false, false);
    } catch (StoreException failure) {
      if (failure.getKind() == StoreException.Kind.REJECTED) {
        sentPolicy = previous;
      }
      throw failure;
    }
  }

  private RoostException createUnknownOutcomeError(RoostException cause) {
    return new RoostException(
        ErrorCode.OUTCOME_UNKNOWN,
        "the outcome of changing the policy of %s is unknown; repeat it with revision %d (%s)"
            .formatted(publisher.segment, replacedRevision, cause.getMessage()),
        cause);
  }
}
