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
  private static final int MADV_DONTNEED = 4;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_NOHUGEPAGE = 15;
  private static final long MAP_FAILED = -1;
  private static final int PAGE_BYTES = 4096;

  /** A multiple of every base page size of Linux. */
  private static final long ADVICE_ALIGNMENT = 64 << 10;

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
    adviseRange(address, byteCount, MADV_HUGEPAGE);
    return MemorySegment.ofAddress(address)
        .reinterpret(
            byteCount, arena, _ -> Libc.callFunction("munmap", MUNMAP, address, byteCount));
  }

  /**
   * Returns the memory of an allocated {@code region} after its first {@code retainedBytes} to the
   * kernel. That part stays mapped, so a concurrent read sees its old bytes or zeros.
   */
  static void retainPrefix(MemorySegment region, long retainedBytes) {
    if (!Libc.IS_LINUX) {
      return;
    }
    long prefixBytes =
        Math.min(
            Math.ceilDiv(retainedBytes, ADVICE_ALIGNMENT) * ADVICE_ALIGNMENT, region.byteSize());
    MemorySegment suffix = region.asSlice(prefixBytes);
    // Otherwise a fault or khugepaged would restore the huge page that spans the boundary.
    adviseRange(suffix.address(), suffix.byteSize(), MADV_NOHUGEPAGE);
    adviseRange(suffix.address(), suffix.byteSize(), MADV_DONTNEED);
    adviseRange(region.address(), prefixBytes, MADV_HUGEPAGE);
  }

  /** A kernel without transparent huge pages refuses advice on them, and the region still works. */
  private static void adviseRange(long address, long byteCount, int advice) {
    var _ = Libc.callFunction("madvise", MADVISE, address, byteCount, advice);
  }
}
