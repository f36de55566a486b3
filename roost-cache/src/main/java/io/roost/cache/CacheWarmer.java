package io.roost.cache;

import io.roost.cache.index.CachedVersion;
import io.roost.cache.index.PageTable;
import io.roost.cache.policy.Announcements;
import io.roost.cache.policy.Announcements.Operand;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.LocalAssignment.Role;
import io.roost.storage.SegmentVersion;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@link Announcements} to a cache, and measures their progress. Thread-safe.
 *
 * <p>Both visit every page of a target. So all requests for a target share its next visit, and the
 * cache thread's queue holds one visit at a time, which is the most that a miss waits for.
 */
public final class CacheWarmer {
  private static final int MAX_QUEUED_TARGET_COUNT = 4096;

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

  /** What the requests for one target need from its next visit. */
  private static final class Visit {
    /** The duration of the longest announcement, or 0 if there is none. */
    int announcedSeconds;

    final Set<CompletableFuture<Progress>> measurements =
        Collections.newSetFromMap(new IdentityHashMap<>(1));
  }

  private final SegmentCache cache;
  private final CacheController controller;

  // Guarded by this, like the fields of each queued visit.
  private final SequencedMap<Target, Visit> visits = new LinkedHashMap<>();
  private boolean isVisitScheduled;

  public CacheWarmer(SegmentCache cache) {
    this.cache = cache;
    controller = cache.controller;
  }

  /**
   * Counts {@code targets} as probed for {@code seconds}, and starts to load them.
   *
   * @throws RoostException {@code overloaded} if too many other targets are queued
   */
  public synchronized void announceSend(List<Target> targets, int seconds) {
    checkCapacity(targets);
    for (Target target : targets) {
      Visit visit = queueVisit(target);
      visit.announcedSeconds = Math.max(visit.announcedSeconds, seconds);
    }
  }

  /**
   * Returns the total progress of {@code targets}. Cancelling the future drops its queued work.
   *
   * @throws RoostException {@code overloaded} if too many other targets are queued
   */
  public synchronized CompletableFuture<Progress> measureProgress(List<Target> targets) {
    checkCapacity(targets);
    var result = new CompletableFuture<Progress>();
    CompletableFuture<Progress> total = CompletableFuture.completedFuture(Progress.NONE);
    for (Target target : targets) {
      var measurement = new CompletableFuture<Progress>();
      queueVisit(target).measurements.add(measurement);
      total = total.thenCombine(measurement, Progress::add);
      var _ = result.handle((_, _) -> removeMeasurement(target, measurement));
    }
    var _ =
        total.handle((progress, failure) ->
            failure == null ? result.complete(progress) : result.completeExceptionally(failure));
    return result;
  }

  private void checkCapacity(List<Target> targets) {
    long newCount = targets.stream().filter(target -> !visits.containsKey(target)).count();
    if (visits.size() + newCount > MAX_QUEUED_TARGET_COUNT) {
      throw new RoostException(
          ErrorCode.OVERLOADED,
          "More than " + MAX_QUEUED_TARGET_COUNT + " versions are queued for warming");
    }
  }

  private Visit queueVisit(Target target) {
    if (!isVisitScheduled) {
      isVisitScheduled = true;
      cache.cacheThread.execute(this::runNextVisit);
    }
    return visits.computeIfAbsent(target, _ -> new Visit());
  }

  /** Returns whether {@code measurement} was still queued. */
  @SuppressWarnings("UndefinedEquals") // measurements compares by identity.
  private synchronized boolean removeMeasurement(
      Target target, CompletableFuture<Progress> measurement) {
    Visit visit = visits.get(target);
    if (visit == null || !visit.measurements.remove(measurement)) {
      return false;
    }
    if (visit.measurements.isEmpty() && visit.announcedSeconds == 0) {
      visits.remove(target);
    }
    return true;
  }

  private void runNextVisit() {
    Map.Entry<Target, Visit> next;
    synchronized (this) {
      next = visits.pollFirstEntry();
      isVisitScheduled = next != null;
    }
    if (next == null) {
      return;
    }
    Visit visit = next.getValue();
    try {
      if (visit.announcedSeconds > 0) {
        announceTarget(next.getKey(), visit.announcedSeconds);
      }
      if (!visit.measurements.isEmpty()) {
        Progress progress = measureTarget(next.getKey());
        visit.measurements.forEach(measurement -> measurement.complete(progress));
      }
    } catch (RuntimeException failure) {
      visit.measurements.forEach(measurement -> measurement.completeExceptionally(failure));
      throw failure;
    } finally {
      cache.cacheThread.execute(this::runNextVisit);
    }
  }

  private void announceTarget(Target target, int seconds) {
    controller.ranker.announcements.addOperand(target.toOperand(), seconds);
    CachedVersion cached = findVersion(controller, target.toOperand());
    boolean isKnown = cached != null && cached.version.version() >= target.version.version();
    if (cached != null && isKnown) {
      controller.versions.rateVersion(cached);
    } else if (controller.index.getRole(target.version) == Role.REPLICA) {
      controller.versions.rateVersion(controller.versions.getOrAddVersion(target.version));
    }
    controller.versions.prefetcher.startReads();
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
