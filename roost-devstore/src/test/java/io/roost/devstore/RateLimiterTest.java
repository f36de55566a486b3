package io.roost.devstore;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RateLimiterTest {
  private final AtomicLong clockNanos = new AtomicLong(-5);
  private final RateLimiter limiter = new RateLimiter(clockNanos::get);

  private long countAdmitted(String prefix, int totalRate, int prefixRate) {
    return IntStream.range(0, 1000)
        .filter(_ -> limiter.tryAcquire(prefix, totalRate, prefixRate))
        .count();
  }

  @Test
  void refillsAtTheRateUpToOneSecondOfBurst() {
    assertThat(countAdmitted("a/", 100, 0)).isEqualTo(100);
    clockNanos.addAndGet(250_000_000);
    assertThat(countAdmitted("a/", 100, 0)).isEqualTo(25);
    clockNanos.addAndGet(60_000_000_000L);
    assertThat(countAdmitted("a/", 100, 0)).isEqualTo(100);
  }

  @Test
  void throttledPrefixLeavesTheTotalToOthers() {
    assertThat(countAdmitted("a/", 100, 80)).isEqualTo(80);
    assertThat(countAdmitted("b/", 100, 80)).isEqualTo(20);
  }
}
