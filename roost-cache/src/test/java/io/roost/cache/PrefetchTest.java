package io.roost.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.PageDirectory;
import io.roost.cache.load.RangeFetcher;
import io.roost.protocol.ErrorCode;
import io.roost.storage.SegmentVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The sizes of prefetch reads, and what follows a failed one. */
class PrefetchTest {
  private static final int[] IDS = IntStream.range(0, 16_000_000).map(i -> i * 250).toArray();

  private final CacheFixture fixture = new CacheFixture(64 << 20, 4 << 20);
  private final SegmentVersion version = fixture.addObject("a", 1, IDS);
  private final PageDirectory directory = fixture.parseDirectory(version);
  private final List<Runnable> reads = new ArrayList<>();

  private void offerPage(int index) {
    var _ =
        fixture.cache.offerPeerPages(
            version,
            directory,
            index,
            fixture
                .getBytes(version)
                .asSlice(directory.getOffset(index), directory.getLength(index)));
    fixture.runTasks();
  }

  private void completeReads() {
    List<Runnable> started = List.copyOf(reads);
    reads.clear();
    started.forEach(Runnable::run);
  }

  @Test
  void readsBridgeCachedPages() {
    for (int index = 0; index < directory.getPageCount(); index += 3) {
      offerPage(index);
    }
    var _ = fixture.applyRate(version, 1000);
    fixture.runTasks();

    assertThat(fixture.listCachedKeys(version)).hasSize(directory.getPageCount());
    assertThat(fixture.readBytes / fixture.readCount)
        .isGreaterThan(RangeFetcher.MAX_LENGTH * 3 / 4);
  }

  @Test
  void missesAreAnsweredBeforeTheArrivedPagesAreConverted() {
    offerPage(0);
    fixture.readExecutor = reads::add;
    var _ = fixture.applyRate(version, 1000);
    fixture.runTasks();
    int id = directory.getFirstKey(directory.getPageCount() / 3) << 16;
    LongSupplier countPages = () -> fixture.cache.getStatistics().pageCount();

    var waiting = fixture.cache.load(version, id).thenApply(_ -> countPages.getAsLong());
    fixture.runTasks();
    completeReads();
    var late = fixture.cache.load(version, id + 1).thenApply(_ -> countPages.getAsLong());
    fixture.runTasks();

    assertThat(waiting.join()).isLessThan(10);
    assertThat(late.join()).isLessThan(10);
    assertThat(countPages.getAsLong()).isGreaterThan(directory.getPageCount() / 3);
  }

  @Test
  void slowTasksLeaveHalfOfTheThreadToArrivedPages() {
    var otherTaskCount = new AtomicLong();
    LongSupplier countPages = () -> fixture.cache.getStatistics().pageCount();
    // Each other task takes as long as ten pages.
    fixture.cache.controller.pageLoader.setNanoClock(
        () -> countPages.getAsLong() + 10 * otherTaskCount.get());
    offerPage(0);
    var _ = fixture.applyRate(version, 1000);
    fixture.cache.cacheThread.execute(
        new Runnable() {
          @Override
          public void run() {
            if (countPages.getAsLong() < directory.getPageCount()
                && otherTaskCount.incrementAndGet() < directory.getPageCount()) {
              fixture.cache.cacheThread.execute(this);
            }
          }
        });
    fixture.runTasks();

    assertThat(10 * otherTaskCount.get()).isLessThan(directory.getPageCount() * 5 / 4);
  }

  @Test
  void failingVersionHasOneReadAtATimeUntilOneSucceeds() {
    offerPage(0);
    fixture.readExecutor = reads::add;
    fixture.readError = ErrorCode.STORE_UNAVAILABLE;
    var _ = fixture.applyRate(version, 1000);
    fixture.runTasks();
    assertThat(reads).hasSizeGreaterThan(4);

    for (int attempt = 0; attempt < 10; attempt++) {
      completeReads();
      fixture.runTicks(20);
      assertThat(reads).hasSize(1);
    }

    fixture.readError = null;
    completeReads();
    fixture.runTasks();
    assertThat(reads).hasSizeGreaterThan(4);
  }

  @Test
  void damagedPageCostsOneReadInEachSweepAndDoesNotStopTheOthers() {
    offerPage(0);
    fixture.objects.get(version.getObjectKey())[directory.getOffset(1) + 100] ^= 1;
    var _ = fixture.applyRate(version, 1000);
    fixture.runTicks(100);
    assertThat(fixture.listCachedKeys(version))
        .hasSizeGreaterThan(directory.getPageCount() * 9 / 10);

    fixture.readCount = 0;
    fixture.runTicks(500);
    assertThat(fixture.readCount).isBetween(1, 10);
  }

  @Test
  void paceFollowsTheHitsPerByte() {
    offerPage(0);
    var _ = fixture.applyRate(version, 1);
    fixture.runTicks(2);
    long slowBytes = fixture.readBytes;
    assertThat(slowBytes).isBetween(1L << 20, 7L << 20);

    fixture.readBytes = 0;
    var _ = fixture.applyRate(version, 32);
    fixture.runTicks(2);
    assertThat(fixture.readBytes).isGreaterThan(3 * slowBytes);
  }
}
