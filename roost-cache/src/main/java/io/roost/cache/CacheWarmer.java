package io.roost.cache;

import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.PageTable;
import io.roost.cache.policy.Announcements;
import io.roost.cache.policy.Announcements.Operand;
import io.roost.protocol.placement.LocalAssignment.Role;
import io.roost.storage.SegmentVersion;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Applies {@link Announcements} to a cache, and measures their progress. Thread-safe. */
public final class CacheWarmer {
  /** An announced version. Unless it is pinned, the announcement passes on to newer ones. */
  public record Target(SegmentVersion version, boolean isPinned) {
    private Operand toOperand() {
      return new Operand(
          version.segment(), isPinned ? version.version() : Announcements.CURRENT_VERSION);
    }
  }

  /**
   * The stored size of the pages of which this reader is a replica, and of those that are cached.
   *
   * @param isLoading whether prefetch will load more of them
   */
  public record Progress(long replicaBytes, long cachedBytes, boolean isLoading) {
    public static final Progress NONE = new Progress(0, 0, false);

    public Progress add(Progress other) {
      return new Progress(
          replicaBytes + other.replicaBytes,
          cachedBytes + other.cachedBytes,
          isLoading || other.isLoading);
    }
  }

  private final SegmentCache cache;
  private final CacheController controller;

  public CacheWarmer(SegmentCache cache) {
    this.cache = cache;
    controller = cache.controller;
  }

  /** Counts {@code targets} as probed for {@code seconds}, and starts to load them. */
  public void announceSend(List<Target> targets, int seconds) {
    cache.cacheThread.execute(() -> {
      for (Target target : targets) {
        controller.ranker.announcements.addOperand(target.toOperand(), seconds);
        CachedVersion cached = findVersion(controller, target.toOperand());
        boolean isKnown = cached != null && cached.version.version() >= target.version.version();
        if (cached != null && isKnown) {
          controller.versions.rateVersion(cached);
        } else if (controller.index.getRole(target.version) == Role.REPLICA) {
          controller.versions.rateVersion(controller.versions.getOrAddVersion(target.version));
        }
      }
      controller.versions.prefetcher.startReads();
    });
  }

  public CompletableFuture<Progress> measureProgress(List<Target> targets) {
    return CompletableFuture.supplyAsync(
        () -> targets.stream().map(this::measureTarget).reduce(Progress.NONE, Progress::add),
        cache.cacheThread);
  }

  /** Reports the announced probes, and ends announcements. */
  static void runTick(CacheController controller) {
    controller.ranker.announcements.runTick((operand, probeCount, hasExpired) -> {
      CachedVersion cached = findVersion(controller, operand);
      if (cached != null && hasExpired) {
        controller.versions.rateVersion(cached);
      } else if (cached != null && probeCount > 0) {
        controller.counter.reportAnnouncedLoad(cached, probeCount);
      }
    });
  }

  private static @Nullable CachedVersion findVersion(CacheController controller, Operand operand) {
    CachedVersion cached = controller.index.findNewest(operand.segment());
    while (cached != null
        && operand.version() != Announcements.CURRENT_VERSION
        && operand.version() != cached.version.version()) {
      cached = cached.older;
    }
    return cached;
  }

  private Progress measureTarget(Target target) {
    CachedVersion cached = findVersion(controller, target.toOperand());
    if (cached == null) {
      boolean isReplica = controller.index.getRole(target.version) == Role.REPLICA;
      return new Progress(isReplica ? target.version.object().length() : 0, 0, false);
    }
    // The reads that were in flight may have kept out pages for which there is room now.
    controller.versions.prefetcher.considerVersion(cached);
    controller.versions.prefetcher.startReads();
    PageTable table = cached.table;
    int minRank = controller.versions.prefetcher.getMinRank(Role.REPLICA);
    long replicaBytes = 0;
    long cachedBytes = 0;
    boolean isLoading = cached.isDerivable && !cached.isReplaced;
    for (int entry = 0; entry < table.getEntryCount(); entry++) {
      if (table.getRole(entry) != Role.REPLICA) {
        continue;
      }
      replicaBytes += table.getLength(entry);
      if (DerivedPages.isCached(table.getPage(entry))) {
        cachedBytes += table.getLength(entry);
      } else if (cached.isAnnounced) {
        isLoading |=
            table.isBeingRead(entry) || controller.ranker.getPrefetchRank(cached, entry) >= minRank;
      }
    }
    return new Progress(replicaBytes, cachedBytes, isLoading);
  }
}
