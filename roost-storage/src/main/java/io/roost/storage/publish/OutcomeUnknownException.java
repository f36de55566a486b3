package io.roost.storage.publish;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;

/** A load may have committed, or may still commit. Repeat it with this load id. */
public final class OutcomeUnknownException extends RoostException {
  private final long baseVersion;
  private final String loadId;

  OutcomeUnknownException(String segment, long baseVersion, String loadId, RuntimeException cause) {
    super(
        ErrorCode.OUTCOME_UNKNOWN,
        "the outcome of publishing %s is unknown; repeat it with load id %s (%s)"
            .formatted(segment, loadId, cause.getMessage()),
        cause);
    this.baseVersion = baseVersion;
    this.loadId = loadId;
  }

  public long getBaseVersion() {
    return baseVersion;
  }

  public String getLoadId() {
    return loadId;
  }
}
