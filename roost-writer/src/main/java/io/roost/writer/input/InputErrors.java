package io.roost.writer.input;

import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import java.io.EOFException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.util.Objects;

/** Builds the errors that name an input. */
final class InputErrors {
  private InputErrors() {}

  static RoostException createLineError(String name, long lineNumber, String problem) {
    return Arguments.createError(name + ", line " + lineNumber + ": " + problem);
  }

  /** Converts a failure of a file or a decoder. A cause that already has an error code keeps it. */
  static RoostException describeFailure(String name, Exception failure) {
    Throwable root = failure;
    while (!(root instanceof RoostException) && root.getCause() != null) {
      root = root.getCause();
    }
    if (root instanceof RoostException error) {
      return error;
    }
    if (root instanceof OutOfMemoryError) {
      return new RoostException(
          ErrorCode.INTERNAL, name + ": " + root + "; raise -Xmx in ROOST_JAVA_OPTS", failure);
    }
    String problem =
        switch (root) {
          case NoSuchFileException _ -> "no such file or directory";
          case NotDirectoryException _ -> "not a directory";
          case AccessDeniedException _ -> "permission denied";
          case EOFException _ -> "the data is truncated";
          default ->
              "cannot be read: " + Objects.requireNonNullElse(root.getMessage(), root.toString());
        };
    return new RoostException(ErrorCode.INVALID_ARGUMENT, name + ": " + problem, failure);
  }
}
