package io.roost.cache.memory;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static org.assertj.core.api.Assertions.assertThat;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class OffHeapMemoryTest {
  private static final long MIB = 1 << 20;

  @Test
  void noHugePageExtendsIntoReleasedMemory() {
    try (var arena = Arena.ofConfined()) {
      MemorySegment region = OffHeapMemory.allocate(arena, 16 * MIB).fill((byte) 1);
      OffHeapMemory.retainPrefix(region, MIB - 8);
      assertThat(measureResidentBytes(region)).isEqualTo(MIB);
      assertThat(region.get(JAVA_BYTE, MIB - 9)).isOne();

      OffHeapMemory.retainPrefix(region, 9 * MIB);
      region.asSlice(0, 9 * MIB).fill((byte) 1);
      assertThat(measureResidentBytes(region)).isEqualTo(9 * MIB);
      assertThat(region.get(JAVA_BYTE, 15 * MIB)).isZero();
    }
  }

  private static long measureResidentBytes(MemorySegment region) {
    long pageBytes = Libc.callFunction("getpagesize", FunctionDescriptor.of(JAVA_INT));
    MemorySegment flags = Arena.ofAuto().allocate(region.byteSize() / pageBytes);
    var descriptor = FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, ADDRESS);
    assertThat(Libc.callFunction("mincore", descriptor, region, region.byteSize(), flags)).isZero();
    return flags.elements(JAVA_BYTE).mapToLong(flag -> flag.get(JAVA_BYTE, 0) & 1).sum()
        * pageBytes;
  }
}
