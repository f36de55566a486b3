package io.roost.client.connection;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.RoostException;
import org.jspecify.annotations.Nullable;

/** A request got no reply: the connection failed, or the reader did not answer in time. */
public final class UnreachableException extends RoostException {
  UnreachableException(HostPort address, String problem, @Nullable Throwable cause) {
    this("reader " + address + " " + problem, cause);
  }

  UnreachableException(String message, @Nullable Throwable cause) {
    super(ErrorCode.READER_UNAVAILABLE, message, cause);
  }
}
