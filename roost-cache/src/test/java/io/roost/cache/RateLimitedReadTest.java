package io.roost.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.storage.SegmentVersion;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class RateLimitedReadTest {
  private final int[] ids = new SplittableRandom(1).ints(8_000_000, 0, 1 << 29).toArray();

  @Test
  void missesReadWholeBlocksWhileTheStoreLimitsRequests() {
    int unlimitedReadCount = countReadsToFillCache(Double.POSITIVE_INFINITY);
    int limitedReadCount = countReadsToFillCache(28);

    assertThat(limitedReadCount).isLessThan(unlimitedReadCount / 2);
  }

  /** Prefetches are refused, so only misses fill the cache. */
  private int countReadsToFillCache(double rateLimit) {
    var fixture = new CacheFixture(64 << 20, 16 << 20);
    fixture.refusesPrefetch = true;
    fixture.cache.followRateLimits(_ -> rateLimit);
    SegmentVersion version = fixture.addObject("audience", 1, ids);
    fixture.assignFleet(1);
    var _ = fixture.applyRate(version, 10_000);
    for (int i = 0; i < 5000; i++) {
      assertThat(fixture.checkId(version, ids[i])).isTrue();
    }
    return fixture.readCount;
  }
}
