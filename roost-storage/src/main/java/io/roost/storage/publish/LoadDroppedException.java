package io.roost.storage.publish;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;

/** A load's {@linkplain LoadOrigin#callerCheck caller check} has failed. Its batch continues. */
public final class LoadDroppedException extends RoostException {
  public LoadDroppedException(String reason) {
    super(ErrorCode.INVALID_ARGUMENT, "The load was dropped, because " + reason);
  }

  public LoadDroppedException(RoostException cause) {
    super(cause.getCode(), "The load was dropped: " + cause.getMessage(), cause);
  }
}
