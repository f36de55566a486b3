package io.roost.cli.query;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.roost.cache.memory.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.util.Arrays;

/** Reads and writes Linux's POSIX ACLs, for which Java has no attribute view. */
final class AccessControlLists {
  private static final String ATTRIBUTE = "system.posix_acl_access";
  private static final long MAX_ATTRIBUTE_LENGTH = 1 << 16;

  private AccessControlLists() {}

  /** Returns no bytes if {@code file} has no ACL, or its system has none. */
  static byte[] readAcl(Path file) {
    if (!Libc.IS_LINUX) {
      return new byte[0];
    }
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment value = arena.allocate(MAX_ATTRIBUTE_LENGTH);
      long length =
          Libc.callFunction(
              "getxattr",
              FunctionDescriptor.of(JAVA_LONG, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG),
              arena.allocateFrom(file.toString()),
              arena.allocateFrom(ATTRIBUTE),
              value,
              value.byteSize());
      return value.asSlice(0, Math.max(0, length)).toArray(JAVA_BYTE);
    }
  }

  /** Gives {@code file} a result of {@link #readAcl}. */
  static void writeAcl(Path file, byte[] acl) throws IOException {
    if (Arrays.equals(readAcl(file), acl)) {
      return;
    }
    try (Arena arena = Arena.ofConfined()) {
      // An empty value removes the ACL.
      long result =
          Libc.callFunction(
              "setxattr",
              FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT),
              arena.allocateFrom(file.toString()),
              arena.allocateFrom(ATTRIBUTE),
              arena.allocateFrom(JAVA_BYTE, acl),
              (long) acl.length,
              0);
      if (result != 0) {
        throw new IOException("Cannot set the ACL of " + file);
      }
    }
  }
}
