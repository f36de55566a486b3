package io.roost.reader.resp;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;

/** Gives other packages' tests the reader's encoding of errors. */
public final class ErrorReplies {
  private ErrorReplies() {}

  public static byte[] encodeError(ErrorCode code) {
    return RespEncoding.encodeError(new RoostException(code, "The query failed"));
  }
}
