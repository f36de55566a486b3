package io.roost.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.PageDirectory;
import io.roost.cache.load.PageEntry;
import io.roost.cache.load.RangeFetcher;
import io.roost.storage.SegmentVersion;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RateLimitedReadTest {
  private final int[] ids = new SplittableRandom(1).ints(8_000_000, 0, 1 << 29).toArray();

  @Test
  void missesReadWholeBlocksWhileTheStoreLimitsRequests() {
    int unlimitedReadCount = countReadsToFillCache(Double.POSITIVE_INFINITY);
    int limitedReadCount = countReadsToFillCache(28);

    assertThat(limitedReadCount).isLessThan(unlimitedReadCount / 2);
  }

  /** Dense and sparse pages alternate, so a block's last page can overhang two of its first. */
  @Test
  void aMissOfABlocksLastPageStaysWithinTheLongestRead() {
    int[] unevenIds =
        IntStream.range(0, 600 * 8)
            .flatMap(key ->
                IntStream.range(0, key % 8 < 4 ? 4100 : key % 8 == 4 ? 100 : 0)
                    .map(index -> key << 16 | 2 * index))
            .toArray();
    var fixture = new CacheFixture(64 << 20, 16 << 20);
    fixture.refusesPrefetch = true;
    fixture.cache.followRateLimits(_ -> 1);
    SegmentVersion version = fixture.addObject("audience", 1, unevenIds);
    fixture.assignFleet(1);
    var _ = fixture.applyRate(version, 10_000);
    assertThat(fixture.checkId(version, 0)).isTrue();
    PageDirectory directory = fixture.parseDirectory(version);
    for (PageEntry page : PageEntry.listEntries(directory, 0, directory.getPageCount())) {
      if (page.offset() % RangeFetcher.MAX_LENGTH + page.length() > RangeFetcher.MAX_LENGTH) {
        assertThat(fixture.checkId(version, page.firstKey() << 16)).isTrue();
      }
    }
    assertThat(fixture.maxReadBytes)
        .isBetween(RangeFetcher.MAX_LENGTH / 2, RangeFetcher.MAX_LENGTH);
  }

  /** The store's queue starts reads by their expected hits, and a cold miss has one. */
  @ParameterizedTest
  @CsvSource({"100, true", "100, false", "200000, true", "200000, false"})
  void theFirstReadOfAHotVersionOutranksColdMisses(int cardinality, boolean refusesPrefetch) {
    var fixture = new CacheFixture(4 << 20, 1 << 20);
    fixture.refusesPrefetch = refusesPrefetch;
    SegmentVersion version = fixture.addObject("hot", 1, Arrays.copyOf(ids, cardinality));
    fixture.assignFleet(1);
    var _ = fixture.applyRate(version, 50);
    fixture.runTasks();
    assertThat(fixture.checkId(version, ids[0])).isTrue();
    assertThat(fixture.expectedHitsByRead.getFirst()).isGreaterThan(50);

    fixture.expectedHitsByRead.clear();
    assertThat(fixture.checkId(fixture.copyObject("hot", 2, version), ids[0])).isTrue();
    assertThat(fixture.expectedHitsByRead.getFirst()).isGreaterThan(50);

    fixture.expectedHitsByRead.clear();
    assertThat(fixture.checkId(fixture.copyObject("cold", 1, version), ids[0])).isTrue();
    assertThat(fixture.expectedHitsByRead.getFirst()).isOne();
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
