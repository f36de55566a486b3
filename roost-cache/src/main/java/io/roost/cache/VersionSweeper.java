package io.roost.cache;

import io.roost.cache.CacheSettings.Feature;
import io.roost.cache.index.CachedVersion;
import io.roost.cache.policy.CacheClock;
import io.roost.cache.policy.KeyWeights;
import java.util.ArrayList;
import java.util.List;

/**
 * Visits every version once in five seconds, a few in each tick. Most visits take constant time:
 * only a version that is due or idle is rated again. Confined to the cache thread.
 */
final class VersionSweeper {
  private static final int SWEEP_TICKS = 5 * CacheClock.TICKS_PER_SECOND;

  /** One sweep in this many samples the counts for {@link KeyWeights}. */
  private static final int SWEEPS_PER_SAMPLE = 3;

  private final CacheController controller;
  private final KeyWeights weights;
  private final boolean learnsWeights;
  private List<CachedVersion> remainingVersions = new ArrayList<>();
  private int versionsPerTick;
  private int sweepCount;
  private boolean haveWeightsChanged;

  VersionSweeper(CacheSettings settings, CacheController controller, KeyWeights weights) {
    this.controller = controller;
    this.weights = weights;
    learnsWeights = settings.isEnabled(Feature.KEY_WEIGHTS);
  }

  void sweepNextVersions() {
    if (controller.clock.getTick() % SWEEP_TICKS == 0) {
      haveWeightsChanged = isSampling() && weights.updateFactors();
      sweepCount++;
      remainingVersions = controller.index.listVersions();
      versionsPerTick = Math.ceilDiv(remainingVersions.size(), SWEEP_TICKS);
    }
    for (int i = 0; i < versionsPerTick && !remainingVersions.isEmpty(); i++) {
      visitVersion(remainingVersions.removeLast());
    }
  }

  private boolean isSampling() {
    return learnsWeights && sweepCount % SWEEPS_PER_SAMPLE == 1;
  }

  private void visitVersion(CachedVersion cached) {
    VersionLifecycle versions = controller.versions;
    if (isSampling()) {
      weights.sampleVersion(cached);
    }
    if (haveWeightsChanged
        || cached.nextRatingTick <= controller.clock.getTick()
        || controller.popularity.hasGoneIdle(cached.history)) {
      versions.rateVersion(cached);
    } else {
      versions.prefetcher.considerVersion(cached);
    }
    if (cached.history.hitCount == 0
        && cached.pinCount == 0
        && !cached.isAnnounced
        && cached.isRetired) {
      versions.removeVersion(cached);
    }
  }
}
