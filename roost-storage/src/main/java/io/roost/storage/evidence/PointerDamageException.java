package io.roost.storage.evidence;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.metadata.Pointer;

/** A pointer is missing, or is contradicted by what the store holds elsewhere. */
public final class PointerDamageException extends RoostException {
  public PointerDamageException(String segment, String reason) {
    super(
        ErrorCode.CORRUPT_DATA,
        "%s is damaged: %s; run `roost repair %s`"
            .formatted(Pointer.getKey(segment), reason, segment));
  }
}
