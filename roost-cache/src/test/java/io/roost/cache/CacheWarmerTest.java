package io.roost.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.Page;
import io.roost.cache.CacheWarmer.Progress;
import io.roost.cache.CacheWarmer.Target;
import io.roost.protocol.placement.SegmentLoad;
import io.roost.storage.SegmentVersion;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Announced sends on a cache that is full of pages with a hit every 10 s. */
class CacheWarmerTest {
  private static final int[] IDS = IntStream.range(0, 1_000_000).map(i -> i * 1000).toArray();

  private final CacheFixture fixture = new CacheFixture(16 << 20, 4 << 20);
  private final CacheWarmer warmer = new CacheWarmer(fixture.cache);
  private final SegmentVersion audience = fixture.addObject("audience", 1, IDS);
  private final int pageCount = fixture.parseDirectory(audience).getPageCount();

  @BeforeEach
  void fillCache() {
    addRatedSegments("filler", 12, 0.1f);
    CacheStatistics statistics = fixture.cache.getStatistics();
    assertThat(statistics.cachedBytes()).isGreaterThan(statistics.capacityBytes() * 9 / 10);
  }

  private List<SegmentVersion> addRatedSegments(String prefix, int count, float pageRate) {
    List<SegmentVersion> versions = copySegments(prefix, count);
    for (SegmentVersion version : versions) {
      var _ = fixture.applyRate(version, pageRate * pageCount);
    }
    fixture.runTicks(10);
    return versions;
  }

  private List<SegmentVersion> copySegments(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(i -> fixture.copyObject(prefix + i, 1, audience))
        .toList();
  }

  private Progress warmVersions(List<SegmentVersion> versions, boolean isPinned) {
    List<Target> targets = versions.stream().map(version -> new Target(version, isPinned)).toList();
    warmer.announceSend(targets, 60);
    Progress progress = measureProgress(targets);
    assertThat(progress.isLoading()).isTrue();
    for (int poll = 0; poll < 10 && progress.isLoading(); poll++) {
      progress = measureProgress(targets);
    }
    assertThat(progress.isLoading()).isFalse();
    return progress;
  }

  private Progress measureProgress(List<Target> targets) {
    CompletableFuture<Progress> progress = warmer.measureProgress(targets);
    fixture.runTasks();
    return progress.resultNow();
  }

  private boolean isCached(SegmentVersion version) {
    return fixture.listCachedKeys(version).length == pageCount;
  }

  @Test
  void keepsAnOperandThroughNewVersionsUntilItsTimeEnds() {
    Progress progress = warmVersions(List.of(audience), false);
    assertThat(progress.cachedBytes()).isPositive().isEqualTo(progress.replicaBytes());

    SegmentVersion next = fixture.copyObject("audience", 2, audience);
    fixture.cache.onNewVersion(next);
    fixture.runTicks(500);
    assertThat(isCached(next)).isTrue();
    assertThat(fixture.cache.hasVersion(audience)).isFalse();

    fixture.runTicks(200);
    assertThat(fixture.listCachedKeys(next)).hasSizeLessThan(pageCount / 4);
  }

  @Test
  void aBacklogOfRequestsTakesOneTaskOfTheCacheThread() {
    List<Target> targets = List.of(new Target(audience, false));
    List<CompletableFuture<Progress>> measurements = new ArrayList<>();
    for (int i = 0; i < 1000; i++) {
      warmer.announceSend(targets, 60);
      measurements.add(warmer.measureProgress(targets));
    }
    assertThat(fixture.getTaskCount()).isOne();

    fixture.runTasks();
    assertThat(measurements).allMatch(progress -> progress.resultNow().isLoading());
  }

  @Test
  void refusesTargetsBeyondTheQueueLimitUntilTheirRequestIsCancelled() {
    CompletableFuture<Progress> backlog =
        warmer.measureProgress(
            copySegments("queued", 4096).stream().map(next -> new Target(next, false)).toList());
    List<Target> targets = List.of(new Target(audience, false));
    assertThatThrownBy(() -> warmer.announceSend(targets, 60)).hasMessageContaining("4096");

    backlog.cancel(false);
    warmer.announceSend(targets, 60);
    assertThat(measureProgress(targets).isLoading()).isTrue();
  }

  @Test
  void keepsAPinnedVersionThatHasBeenReplaced() {
    var _ = warmVersions(List.of(audience), true);
    SegmentVersion next = fixture.copyObject("audience", 2, audience);
    fixture.cache.onNewVersion(next);
    fixture.runTicks(500);
    assertThat(isCached(audience)).isTrue();
  }

  @Test
  void takesAtMostHalfOfTheCacheAndSaysWhatFits() {
    Progress progress = warmVersions(copySegments("large", 20), false);
    double cachedSegmentCount = 20.0 * progress.cachedBytes() / progress.replicaBytes();
    double segmentsPerCache = (double) fixture.cache.getStatistics().pageCount() / pageCount;
    assertThat(cachedSegmentCount / segmentsPerCache).isBetween(0.45, 0.6);
  }

  @Test
  void displacesNoHotterPage() {
    List<SegmentVersion> hot = addRatedSegments("hot", 7, 3);
    Progress progress = warmVersions(copySegments("large", 4), false);
    assertThat(hot).allMatch(this::isCached);
    assertThat(progress.cachedBytes()).isPositive().isLessThan(progress.replicaBytes());
  }

  @Test
  void reportsATenthOfItsProbesToThePlanner() {
    var _ = warmVersions(List.of(audience), false);
    fixture.runTicks(100);
    CompletableFuture<List<SegmentLoad>> loads = fixture.cache.drainLoad();
    fixture.runTasks();
    assertThat(loads.resultNow()).extracting(SegmentLoad::segment).containsExactly("audience");
    int fullPageCount = audience.object().length() / Page.MAX_LENGTH;
    assertThat(loads.resultNow().getFirst().probeCount())
        .isBetween(fullPageCount - 1, fullPageCount + 1);
  }
}
