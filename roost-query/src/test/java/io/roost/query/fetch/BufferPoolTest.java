package io.roost.query.fetch;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.cache.load.RangeFetcher.Priority;
import java.lang.management.BufferPoolMXBean;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;

class BufferPoolTest {
  /** More than all other direct memory that stays reachable in this JVM. */
  private static final long CAPACITY_BYTES = 192 << 20;

  @Test
  void freesUnreachablePoolDespiteUnreleasedBuffer() {
    abandonBuffer();
    waitUntil(() -> {
      System.gc();
      return getDirectBytes() < CAPACITY_BYTES;
    });
  }

  private static void abandonBuffer() {
    var pool = new BufferPool(CAPACITY_BYTES);
    assertThat(getDirectBytes()).isGreaterThanOrEqualTo(CAPACITY_BYTES);
    assertThat(pool.allocateBuffer(1, Priority.CHECK, false)).isCompleted();
  }

  private static long getDirectBytes() {
    return ManagementFactory.getPlatformMXBeans(BufferPoolMXBean.class).stream()
        .mapToLong(BufferPoolMXBean::getMemoryUsed)
        .sum();
  }
}
