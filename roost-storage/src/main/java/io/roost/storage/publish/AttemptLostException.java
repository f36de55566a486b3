package io.roost.storage.publish;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;

/**
 * An attempt on a fixed base can never commit. A load that {@link RebaseRules} allow on a later
 * base makes another attempt, and any other reports this conflict.
 */
final class AttemptLostException extends RoostException {
  AttemptLostException(String message) {
    super(ErrorCode.CONFLICT, message);
  }
}
