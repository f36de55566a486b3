package io.roost.cache;

import io.roost.cache.index.CachedVersion;
import io.roost.cache.policy.CacheClock;
import java.util.ArrayList;
import java.util.List;

/**
 * Visits every version once in five seconds, a few in each tick. Most visits take constant time:
 * only a version that is due or idle is rated again. Confined to the cache thread.
 */
final class VersionSweeper {
  private static final int SWEEP_TICKS = 5 * CacheClock.TICKS_PER_SECOND;

  private final CacheController controller;
  private List<CachedVersion> remainingVersions = new ArrayList<>();
  private int versionsPerTick;

  VersionSweeper(CacheController controller) {
    this.controller = controller;
  }

  void sweepNextVersions() {
    if (controller.clock.getTick() % SWEEP_TICKS == 0) {
      remainingVersions = controller.index.listVersions();
      versionsPerTick = Math.ceilDiv(remainingVersions.size(), SWEEP_TICKS);
    }
    for (int i = 0; i < versionsPerTick && !remainingVersions.isEmpty(); i++) {
      visitVersion(remainingVersions.removeLast());
    }
  }

  private void visitVersion(CachedVersion cached) {
    VersionLifecycle versions = controller.versions;
    if (controller.popularity.hasOldKeyWeights(cached.history)
        || cached.nextRatingTick <= controller.clock.getTick()
        || controller.popularity.hasGoneIdle(cached.history)) {
      versions.rateVersion(cached);
    } else {
      versions.prefetcher.considerVersion(cached);
    }
    if (cached.history.hitCount == 0
        && cached.pinCount == 0
        && !cached.isAnnouncedPin
        && cached.isRetired) {
      versions.removeVersion(cached);
    }
  }
}
