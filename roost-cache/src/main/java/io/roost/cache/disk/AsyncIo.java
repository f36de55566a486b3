package io.roost.cache.disk;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.roost.cache.memory.Libc;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Runs many direct reads or writes with two system calls, through Linux's native asynchronous I/O.
 * One read takes 30 µs of CPU time on a virtual disk, most of it to notify the device, and 32
 * together take 4 µs each. Container runtimes allow these calls and often forbid io_uring. Not
 * thread-safe.
 */
@SuppressWarnings("restricted")
final class AsyncIo implements AutoCloseable {
  static final int MAX_TRANSFER_COUNT = 32;

  /** About the store's latency, so a slow disk at most doubles the time of a miss. */
  static final Duration STALL_TIMEOUT = Duration.ofMillis(50);

  private static final String ARCHITECTURE = System.getProperty("os.arch");
  private static final boolean IS_X86 = ARCHITECTURE.equals("amd64");
  private static final boolean IS_SUPPORTED =
      Libc.IS_LINUX && (IS_X86 || ARCHITECTURE.equals("aarch64"));

  // The system calls' numbers and constants, for x86-64 and otherwise for ARM64.
  private static final int IO_SETUP = IS_X86 ? 206 : 0;
  private static final int IO_DESTROY = IS_X86 ? 207 : 1;
  private static final int IO_GETEVENTS = IS_X86 ? 208 : 4;
  private static final int IO_SUBMIT = IS_X86 ? 209 : 2;
  private static final int OPENAT = IS_X86 ? 257 : 56;
  private static final int CLOSE = IS_X86 ? 3 : 57;
  private static final int O_DIRECT = IS_X86 ? 0x4000 : 0x10000;
  private static final int O_RDWR = 2;
  private static final int O_NOFOLLOW = IS_X86 ? 0x20000 : 0x8000;
  private static final int O_CLOEXEC = 0x80000;
  private static final int AT_FDCWD = -100;
  private static final int EINTR = 4;

  // The layouts of struct iocb, whose operations 0 and 1 are a read and a write, and of struct
  // io_event.
  private static final int REQUEST_LENGTH = 64;
  private static final int OPERATION_FIELD = 16;
  private static final int DESCRIPTOR_FIELD = 20;
  private static final int BUFFER_FIELD = 24;
  private static final int LENGTH_FIELD = 32;
  private static final int OFFSET_FIELD = 40;
  private static final int EVENT_LENGTH = 32;
  private static final int RESULT_FIELD = 16;

  private static final MethodHandle SYSCALL =
      Linker.nativeLinker()
          .downcallHandle(
              FunctionDescriptor.of(
                  JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG),
              Linker.Option.firstVariadicArg(1),
              Linker.Option.captureCallState("errno"));
  private static final MemorySegment SYSCALL_ADDRESS =
      Linker.nativeLinker().defaultLookup().find("syscall").orElse(MemorySegment.NULL);

  private final Arena arena = Arena.ofAuto();
  private final MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
  private final MemorySegment requests = allocateArray(REQUEST_LENGTH);
  private final MemorySegment requestAddresses = allocateArray(Long.BYTES);
  private final MemorySegment events = allocateArray(EVENT_LENGTH);
  private final MemorySegment context = arena.allocate(JAVA_LONG);

  private final MemorySegment stallTimeout =
      arena.allocateFrom(JAVA_LONG, 0, STALL_TIMEOUT.toNanos());
  private final Runnable stallListener;

  private AsyncIo(Runnable stallListener) {
    this.stallListener = stallListener;
  }

  /**
   * Returns null if this platform or its limits do not allow asynchronous reads.
   *
   * @param stallListener runs when no read has completed for {@link #STALL_TIMEOUT}. The kernel
   *     decides that, so a pause of this process does not count.
   */
  static @Nullable AsyncIo tryCreate(Runnable stallListener) {
    var reads = new AsyncIo(stallListener);
    return IS_SUPPORTED
            && callSystem(
                    reads.errno, IO_SETUP, MAX_TRANSFER_COUNT, reads.context.address(), 0, 0, 0)
                == 0
        ? reads
        : null;
  }

  /** Returns a descriptor for direct I/O, or a negative number. */
  static int openFile(Path file) {
    try (Arena arena = Arena.ofConfined()) {
      long name = arena.allocateFrom(file.toString()).address();
      MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
      return IS_SUPPORTED
          ? (int)
              callSystem(
                  errno, OPENAT, AT_FDCWD, name, O_RDWR | O_DIRECT | O_NOFOLLOW | O_CLOEXEC, 0, 0)
          : -1;
    }
  }

  static void closeFile(int descriptor) {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
      var _ = callSystem(errno, CLOSE, descriptor, 0, 0, 0, 0);
    }
  }

  void setTransfer(int index, boolean isWrite, int descriptor, long offset, MemorySegment buffer) {
    long request = (long) index * REQUEST_LENGTH;
    requests.set(JAVA_LONG, request, index);
    requests.set(JAVA_SHORT, request + OPERATION_FIELD, (short) (isWrite ? 1 : 0));
    requests.set(JAVA_INT, request + DESCRIPTOR_FIELD, descriptor);
    requests.set(JAVA_LONG, request + BUFFER_FIELD, buffer.address());
    requests.set(JAVA_LONG, request + LENGTH_FIELD, buffer.byteSize());
    requests.set(JAVA_LONG, request + OFFSET_FIELD, offset);
    requestAddresses.setAtIndex(JAVA_LONG, index, requests.address() + request);
  }

  /**
   * Runs the first {@code count} transfers, and returns a bit for each that was complete.
   *
   * @throws IOException if transfers may still be in flight, until {@link #close}
   */
  long runTransfers(int count) throws IOException {
    long id = context.get(JAVA_LONG, 0);
    long pendingCount = callSystem(errno, IO_SUBMIT, id, count, requestAddresses.address(), 0, 0);
    long timeout = stallTimeout.address();
    long completeBits = 0;
    while (pendingCount > 0) {
      long eventCount =
          callSystem(
              errno, IO_GETEVENTS, id, pendingCount, pendingCount, events.address(), timeout);
      if (eventCount < 0 && eventCount != -EINTR) {
        throw new IOException("io_getevents failed with errno " + -eventCount);
      }
      for (long i = 0; i < eventCount; i++, pendingCount--) {
        long index = events.get(JAVA_LONG, i * EVENT_LENGTH);
        if (events.get(JAVA_LONG, i * EVENT_LENGTH + RESULT_FIELD)
            == requests.get(JAVA_LONG, index * REQUEST_LENGTH + LENGTH_FIELD)) {
          completeBits |= 1L << index;
        }
      }

      if (eventCount == 0) {
        timeout = 0;
        stallListener.run();
      }
    }
    return completeBits;
  }

  /** Waits for any transfers in flight. */
  @Override
  public void close() {
    var _ = callSystem(errno, IO_DESTROY, context.get(JAVA_LONG, 0), 0, 0, 0, 0);
  }

  private MemorySegment allocateArray(int elementLength) {
    return arena.allocate((long) MAX_TRANSFER_COUNT * elementLength, Long.BYTES);
  }

  /** Returns the result, or the negated error number. */
  private static long callSystem(
      MemorySegment errno,
      long number,
      long first,
      long second,
      long third,
      long fourth,
      long fifth) {
    try {
      long result =
          (long)
              SYSCALL.invokeExact(
                  SYSCALL_ADDRESS, errno, number, first, second, third, fourth, fifth);
      return result < 0 ? -errno.get(JAVA_INT, 0) : result;
    } catch (Throwable failure) {
      throw new IllegalStateException("system call " + number + " failed", failure);
    }
  }
}
