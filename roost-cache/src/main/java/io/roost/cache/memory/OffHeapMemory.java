package io.roost.cache.memory;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;

/**
 * Allocates large zeroed regions. On Linux a region is an anonymous mapping on transparent huge
 * pages, which spares a random probe its TLB miss. {@link Arena#allocate} cannot do that, because
 * it touches every page before {@code madvise} can be called.
 */
@SuppressWarnings("restricted")
public final class OffHeapMemory {
  private static final int PROT_READ_WRITE = 0x3;
  private static final int MAP_PRIVATE_ANONYMOUS = 0x22;
  private static final int MADV_HUGEPAGE = 14;
  private static final long MAP_FAILED = -1;
  private static final int PAGE_BYTES = 4096;

  private static final FunctionDescriptor MMAP =
      FunctionDescriptor.of(
          JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG);
  private static final FunctionDescriptor MADVISE =
      FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
  private static final FunctionDescriptor MUNMAP =
      FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG);

  private OffHeapMemory() {}

  /** Returns {@code byteCount} zeroed, page-aligned bytes that live until {@code arena} closes. */
  public static MemorySegment allocate(Arena arena, long byteCount) {
    if (byteCount == 0 || !Libc.IS_LINUX) {
      return arena.allocate(byteCount, PAGE_BYTES);
    }
    long address =
        Libc.callFunction(
            "mmap", MMAP, 0L, byteCount, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS, -1, 0L);
    if (address == MAP_FAILED) {
      throw new OutOfMemoryError("mmap failed for byteCount=" + byteCount);
    }
    // A kernel without transparent huge pages refuses the advice, and the region still works.
    var _ = Libc.callFunction("madvise", MADVISE, address, byteCount, MADV_HUGEPAGE);
    return MemorySegment.ofAddress(address)
        .reinterpret(
            byteCount, arena, _ -> Libc.callFunction("munmap", MUNMAP, address, byteCount));
  }
}
