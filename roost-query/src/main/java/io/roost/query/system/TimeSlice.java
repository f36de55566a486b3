package io.roost.query.system;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.roost.cache.memory.Libc;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The calling thread's time slice in the Linux scheduler.
 *
 * <p>A thread that wakes on a busy core waits for the rest of the running thread's slice, about 3
 * ms. Since Linux 6.12 a thread with a shorter slice preempts it instead. That needs no privilege
 * and leaves CPU shares unchanged, so unlike a priority it cannot starve the collector or a scan.
 */
public final class TimeSlice {
  static final long SHORT_SLICE_NANOS = 300_000;

  // The layout of struct sched_attr.
  private static final long ATTRIBUTES_BYTES = 48;
  private static final long POLICY_OFFSET = 4;
  private static final long FLAGS_OFFSET = 8;
  private static final long RUNTIME_OFFSET = 24;

  private static final int SCHED_OTHER = 0;
  private static final long SCHED_FLAG_RESET_ON_FORK = 1;

  /**
   * The numbers of {@code sched_setattr} and {@code sched_getattr}, which glibc 2.41 first wraps.
   */
  private record CallNumbers(long set, long get) {}

  private static final @Nullable CallNumbers CALL_NUMBERS =
      Libc.IS_LINUX
          ? Map.of("amd64", new CallNumbers(314, 315), "aarch64", new CallNumbers(274, 275))
              .get(System.getProperty("os.arch"))
          : null;

  private static final FunctionDescriptor SYSCALL =
      FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG);

  private TimeSlice() {}

  /**
   * Shortens the slice of the calling thread, but not of the threads that it starts. Has no effect
   * if the system ignores or refuses the request, or if the thread has another scheduling policy.
   */
  public static void requestShortSlice() {
    MemorySegment attributes = readAttributes();
    if (CALL_NUMBERS != null
        && attributes != null
        && attributes.get(JAVA_INT, POLICY_OFFSET) == SCHED_OTHER) {
      attributes.set(JAVA_LONG, FLAGS_OFFSET, SCHED_FLAG_RESET_ON_FORK);
      attributes.set(JAVA_LONG, RUNTIME_OFFSET, SHORT_SLICE_NANOS);
      var _ = Libc.callFunction("syscall", SYSCALL, CALL_NUMBERS.set, 0L, attributes, 0L, 0L);
    }
  }

  /** Returns the calling thread's slice, or 0 if the system does not report one. */
  static long getSliceNanos() {
    MemorySegment attributes = readAttributes();
    return attributes == null ? 0 : attributes.get(JAVA_LONG, RUNTIME_OFFSET);
  }

  private static @Nullable MemorySegment readAttributes() {
    if (CALL_NUMBERS == null) {
      return null;
    }
    MemorySegment attributes = Arena.ofAuto().allocate(ATTRIBUTES_BYTES, Long.BYTES);
    long status =
        Libc.callFunction(
            "syscall", SYSCALL, CALL_NUMBERS.get, 0L, attributes, ATTRIBUTES_BYTES, 0L);
    return status == 0 ? attributes : null;
  }
}
