package io.roost.storage.publish;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;

/** A load's base or start version does not exist yet, so a later attempt may be accepted. */
public final class FutureVersionException extends RoostException {
  FutureVersionException(String message) {
    super(ErrorCode.INVALID_ARGUMENT, message);
  }
}
