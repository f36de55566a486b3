package io.roost.cache;

import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.VersionIndex;
import io.roost.cache.policy.CacheClock;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides which version of a replaced segment gets the room in a full cache. Confined to the cache
 * thread.
 *
 * <p>A page that is displaced before a switch misses for over a second, while a page that is loaded
 * at the switch misses for about an eighth of that. So until its first probe, a new version ranks
 * at an eighth of its hits. From then on the old version does, and so gives up its own pages first.
 * See journal/decisions/replacing-a-hot-segment.md.
 */
final class VersionSwitches {
  private static final float UNSERVED_WEIGHT = 0.125f;

  /** An old version without a probe for this long is worth nothing. */
  private static final int IDLE_TICKS = 3;

  private final Set<String> switchingSegments = new LinkedHashSet<>();
  private final CacheClock clock;
  private final VersionIndex index;
  private final Consumer<CachedVersion> rateVersion;

  VersionSwitches(CacheClock clock, VersionIndex index, Consumer<CachedVersion> rateVersion) {
    this.clock = clock;
    this.index = index;
    this.rateVersion = rateVersion;
  }

  /** Sets the weight of a new record, whose predecessor is replaced. */
  void startSwitch(CachedVersion next) {
    switchingSegments.add(next.version.segment());
    next.rankWeight = computeWeight(next, /* isSuperseded= */ false);
  }

  /** Rates the versions whose weights have changed. Returns whether that has freed any pages. */
  boolean updateWeights() {
    boolean hasFreedPages = false;
    for (String segment : switchingSegments) {
      hasFreedPages |= updateWeights(segment);
    }
    switchingSegments.removeIf(segment -> !hasUnretiredPredecessor(index.findNewest(segment)));
    return hasFreedPages;
  }

  /** As above, for one segment. */
  boolean updateWeights(String segment) {
    boolean hasFreedPages = false;
    boolean isSuperseded = false;
    for (CachedVersion cached = index.findNewest(segment); cached != null; cached = cached.older) {
      float weight = computeWeight(cached, isSuperseded);
      if (weight != cached.rankWeight) {
        cached.rankWeight = weight;
        rateVersion.accept(cached);
        hasFreedPages |= weight == 0 && cached.cachedHitRate > 0;
      }
      isSuperseded |= cached.lastProbeTick > 0;
    }
    return hasFreedPages;
  }

  private float computeWeight(CachedVersion cached, boolean isSuperseded) {
    if (cached.isRetired || cached.isAnnouncedPin) {
      return 1;
    } else if (isSuperseded) {
      return clock.getTick() - cached.lastProbeTick < IDLE_TICKS ? UNSERVED_WEIGHT : 0;
    }
    CachedVersion older = cached.older;
    // A derived version answers for its predecessor.
    boolean awaitsSwitch =
        cached.lastProbeTick == 0 && older != null && !older.isRetired && older.successor == null;
    return awaitsSwitch ? UNSERVED_WEIGHT : 1;
  }

  private static boolean hasUnretiredPredecessor(@Nullable CachedVersion newest) {
    CachedVersion older = newest == null ? null : newest.older;
    return older != null && (!older.isRetired || hasUnretiredPredecessor(older));
  }
}
