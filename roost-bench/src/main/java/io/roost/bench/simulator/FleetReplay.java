package io.roost.bench.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.roost.bench.driver.Scenario;
import io.roost.bench.workload.CheckStream;
import io.roost.bench.workload.Query;
import io.roost.bench.workload.SideTraffic;
import io.roost.bench.workload.Traffic;
import io.roost.bitmap.PageDirectory;
import io.roost.cache.CacheSettings;
import io.roost.cache.SegmentCache;
import io.roost.cache.load.DirectoryRequest;
import io.roost.cache.load.PageRequest;
import io.roost.cache.load.PageSource;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.protocol.placement.LocalAssignment.FillSource;
import io.roost.protocol.placement.SegmentPlacement;
import io.roost.storage.SegmentVersion;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** A fleet of real {@link SegmentCache} instances and the real planner, over a modelled store. */
final class FleetReplay extends Replay {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
  private static final long VERSION_SWITCH_NANOS = MILLISECONDS.toNanos(1200);
  private static final int MAX_BATCH_READ_COUNT = 64;

  /** The caches of the sampled readers, which come first. */
  private final List<SegmentCache> caches = new ArrayList<>();

  private final SegmentVersion[] servedVersions;
  private final Map<String, SegmentVersion> latestVersions = new HashMap<>();
  private final SplittableRandom random;
  private final SimulatedStore store;
  private final SimulatedFleet fleet;
  private final SimulatedRouter router;
  private long versionCount;

  FleetReplay(
      Traffic traffic,
      List<ModelObject> objects,
      SimulationSettings settings,
      CacheSettings cache) {
    super(traffic, objects, settings);
    random = new SplittableRandom(traffic.getSettings().seed());
    store = new SimulatedStore(this, random);
    servedVersions =
        IntStream.range(0, objects.size())
            .mapToObj(this::createVersion)
            .toArray(SegmentVersion[]::new);
    for (int reader = 0;
        reader < Math.min(settings.readerCount(), settings.sampledReaderCount());
        reader++) {
      caches.add(createCache(reader, cache));
    }
    fleet =
        new SimulatedFleet(
            this, settings.zoneCount(), caches, cache.dataBytes(), latestVersions::get);
    router = new SimulatedRouter(this, fleet, settings.zoneCount());
    for (Scenario scenario : settings.sideScenarios()) {
      scheduleSideRequest(scenario, scenario.createSideTraffic(traffic));
    }
    scheduleAt(0, this::runMaintenance);
    scheduleAt(
        settings.getWarmUpNanos(),
        () -> {
          fleet.killReaders(settings.killedReaderCount());
          if (settings.restartsFleet()) {
            IntStream.range(0, caches.size())
                .forEach(reader -> caches.set(reader, createCache(reader, cache)));
            fleet.resendPlan();
          }
        });
  }

  @Override
  double countMisses(CheckStream checks) {
    return getWeight() * super.countMisses(checks);
  }

  @Override
  boolean runCheck(Query query, long id) {
    var operands = new SegmentVersion[query.operands().size()];
    Arrays.setAll(operands, i -> servedVersions[query.operands().get(i).getIndex()]);
    int[] readers = new int[operands.length];
    int coordinator = router.routeCheck(operands, (int) id, readers);
    recordCopies(operands[0], (int) id);
    int missedOperands = 0;
    int remoteOperands = 0;
    for (int i = 0; i < operands.length; i++) {
      if (readers[i] != coordinator) {
        remoteOperands |= 1 << i;
      } else if (!probeCache(coordinator, operands[i], (int) id)) {
        missedOperands |= 1 << i;
      } else if (isDecisive(query, i, id)) {
        return false;
      }
    }
    boolean isDecided = false;
    for (int remaining = missedOperands | remoteOperands;
        remaining != 0;
        remaining &= remaining - 1) {
      int i = Integer.numberOfTrailingZeros(remaining);
      if (probeCache(readers[i], operands[i], (int) id)) {
        isDecided |= isDecisive(query, i, id);
      } else {
        missedOperands |= 1 << i;
        SegmentCache cache = caches.get(readers[i]);
        statistics.recordLoad(nowNanos, cache.needsTwoReads(operands[i], (int) id));
        failOnError(cache.load(operands[i], (int) id));
      }
    }
    return missedOperands != 0 && !isDecided;
  }

  @Override
  void publishVersion(int segmentIndex) {
    SegmentVersion version = createVersion(segmentIndex);
    for (SegmentCache cache : listLiveCaches()) {
      scheduleAt(
          nowNanos + random.nextLong(POLL_INTERVAL_NANOS) + store.sampleLatency(),
          () -> cache.onNewVersion(version));
    }
    scheduleAt(nowNanos + VERSION_SWITCH_NANOS, () -> servedVersions[segmentIndex] = version);
  }

  private void scheduleSideRequest(Scenario scenario, SideTraffic requests) {
    if (requests.hasNext()) {
      SideTraffic.Request request = requests.next();
      scheduleAt(
          request.timeNanos(),
          () -> {
            long[] ids = request.ids();
            int missCount =
                ids.length > 1
                    ? runBatch(request.query(), ids)
                    : runCheck(request.query(), ids[0]) ? 1 : 0;
            statistics.recordSideRequest(scenario, getWeight() * missCount / ids.length);
            scheduleSideRequest(scenario, requests);
          });
    }
  }

  /** Returns the misses of a batch on one segment, whose ids go to their first live replicas. */
  private int runBatch(Query query, long[] ids) {
    SegmentVersion version = servedVersions[query.operands().getFirst().getIndex()];
    SegmentPlacement placement = router.locateVersion(version);
    Map<Integer, IntStream.Builder> missesByReader = new TreeMap<>();
    int missCount = 0;
    for (long id : Arrays.stream(ids).sorted().toArray()) {
      int reader = router.chooseReader(placement, (int) id, SimulatedRouter.NO_ZONE);
      if (!probeCache(reader, version, (int) id)) {
        missesByReader.computeIfAbsent(reader, _ -> IntStream.builder()).accept((int) id);
        missCount++;
      }
    }
    missesByReader.forEach((reader, misses) ->
        failOnError(
            caches.get(reader).loadAll(version, misses.build().toArray(), MAX_BATCH_READ_COUNT)));
    return missCount;
  }

  /** Ends the simulation if {@code task} fails. */
  private void failOnError(CompletableFuture<?> task) {
    var _ =
        task.whenComplete((_, failure) -> {
          if (failure != null) {
            scheduleAt(nowNanos, task::join);
          }
        });
  }

  private SegmentCache createCache(int reader, CacheSettings cache) {
    return new SegmentCache(
        cache,
        new SizeOnlyStore(cache.dataBytes()),
        new ReaderSource(reader),
        task -> scheduleAt(nowNanos, task));
  }

  /** Returns whether the probe hits. A reader without a cache always does. */
  private boolean probeCache(int reader, SegmentVersion version, int id) {
    if (reader >= caches.size()) {
      fleet.recordProbe(version.segment());
      return true;
    }
    return caches.get(reader).probe(version, id) != SegmentCache.NOT_CACHED;
  }

  /** Notes if the page has one replica and no standby copy. */
  private void recordCopies(SegmentVersion version, int id) {
    if (nowNanos < settings.getWarmUpNanos()) {
      return;
    }
    SegmentPlacement placement = router.locateVersion(version);
    if (placement.getChoiceCount() == 1) {
      statistics.routing.recordSingleCopy(1);
    } else if (placement.getReplicaCount() == 1
        && !holdsPage(placement.getChoice(id, 1), version, id >>> 16)) {
      statistics.routing.recordSingleCopy(getWeight());
    }
  }

  /** Returns true also for an empty key or a reader without a cache. */
  private boolean holdsPage(int reader, SegmentVersion version, int key) {
    PageDirectory directory = getObject(version).directory;
    int page = reader < caches.size() ? directory.findPage(key) : -1;
    return page < 0 || caches.get(reader).hasPage(version, directory.getFirstKey(page));
  }

  private List<SegmentCache> listLiveCaches() {
    return caches.subList(0, Math.min(caches.size(), fleet.getAliveCount()));
  }

  /** Returns the number of readers that each sampled one stands for. */
  private double getWeight() {
    return Math.max(1, (double) fleet.getAliveCount() / caches.size());
  }

  private void runMaintenance() {
    for (SegmentCache cache : listLiveCaches()) {
      cache.runMaintenance();
      statistics.recordCache(nowNanos, cache.getStatistics());
    }
    scheduleAt(nowNanos + MILLISECONDS.toNanos(100), this::runMaintenance);
  }

  /** The nonce of a simulated version is its segment's index. */
  private SegmentVersion createVersion(int segmentIndex) {
    String name = traffic.getDataset().getSegments().get(segmentIndex).getName();
    var version =
        new SegmentVersion(
            name, ++versionCount, 0, segmentIndex, objects.get(segmentIndex).descriptor);
    latestVersions.put(name, version);
    return version;
  }

  private ModelObject getObject(SegmentVersion version) {
    return objects.get((int) version.nonce());
  }

  /** Fills from the peer that the assignment names, unless that peer lacks the first page. */
  private final class ReaderSource implements PageSource {
    private final int reader;

    ReaderSource(int reader) {
      this.reader = reader;
    }

    @Override
    public CompletableFuture<FetchedRange> readPages(PageRequest request) {
      return readRange(
          request.version(),
          request.pages().getFirst().firstKey(),
          request.getOffset(),
          request.getLength(),
          request.priority());
    }

    @Override
    public CompletableFuture<FetchedRange> readDirectory(DirectoryRequest request) {
      SegmentVersion version = request.version();
      return readRange(
          version,
          version.object().firstKey(),
          request.getOffset(),
          request.getLength(),
          request.priority());
    }

    private CompletableFuture<FetchedRange> readRange(
        SegmentVersion version, int firstKey, int offset, int length, Priority priority) {
      FillSource source =
          fleet
              .getAssignment(reader)
              .getRoles(version.segment(), version.chooseLayout())
              .findPageSource(firstKey, fleet::isAlive);
      boolean isFromPeer =
          source != null && holdsPage((int) source.member().incarnation() - 1, version, firstKey);
      return store.readRange(getObject(version), offset, length, priority, isFromPeer, getWeight());
    }
  }
}
