package io.roost.bench.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.roost.bench.workload.CheckKind;
import io.roost.bench.workload.CheckStream;
import io.roost.bench.workload.Query;
import io.roost.bench.workload.Traffic;
import io.roost.cache.CacheEnvironment;
import io.roost.cache.CacheSettings;
import io.roost.cache.CachedPage;
import io.roost.cache.PageStore;
import io.roost.cache.SegmentCache;
import io.roost.cache.WarmHint;
import io.roost.cache.load.RangeFetcher;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.load.StorePageSource;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.Partitioning;
import io.roost.protocol.Placement;
import io.roost.storage.SegmentVersion;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A fleet of real {@link SegmentCache} instances over a modelled store. Pages hold no bytes. */
final class FleetReplay extends Replay {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
  private static final long VERSION_SWITCH_NANOS = MILLISECONDS.toNanos(1200);
  private static final long MIN_LATENCY_NANOS = MILLISECONDS.toNanos(20);
  private static final long MAX_LATENCY_NANOS = MILLISECONDS.toNanos(80);

  /** 90 MB/s on one connection. */
  private static final long NANOS_PER_BYTE = 11;

  private final List<SegmentCache> caches = new ArrayList<>();
  private final SegmentVersion[] servedVersions;
  private final Map<String, Integer> indexesByName = new HashMap<>();
  private final Map<String, ModelObject> objectsByKey = new HashMap<>();
  private final MemorySegment buffer = MemorySegment.ofArray(new byte[RangeFetcher.MAX_LENGTH]);
  private final SplittableRandom random;
  private Placement placement;
  private long versionCount;
  private long storeBusyUntilNanos;

  FleetReplay(
      Traffic traffic,
      List<ModelObject> objects,
      SimulationSettings settings,
      CacheSettings cache) {
    super(traffic, objects, settings);
    random = new SplittableRandom(traffic.getSettings().seed());
    placement = createPlacement(settings.readerCount());
    servedVersions =
        IntStream.range(0, objects.size())
            .mapToObj(this::createVersion)
            .toArray(SegmentVersion[]::new);
    for (int reader = 0; reader < settings.readerCount(); reader++) {
      var environment = new Environment(reader);
      caches.add(
          new SegmentCache(
              cache,
              new SizeOnlyStore(cache.dataBytes()),
              new StorePageSource(environment),
              environment,
              task -> scheduleAt(nowNanos, task)));
    }
    scheduleAt(0, this::runMaintenance);
    scheduleAt(settings.getWarmUpNanos(), this::killReaders);
  }

  @Override
  double countMisses(CheckStream checks) {
    double weight =
        checks.getKind() == CheckKind.ZIPF
            ? getWeight(getOwner(getVersion(checks.getQuery(), 0), checks.getId()))
            : 1;
    return weight == 0 ? 0 : weight * super.countMisses(checks);
  }

  private double getWeight(int reader) {
    int sampledCount = Math.min(settings.sampledReaderCount(), caches.size());
    return reader < sampledCount ? (double) caches.size() / sampledCount : 0;
  }

  @Override
  boolean runCheck(Query query, long id) {
    int lastOperand = query.operands().size() - 1;
    int coordinator = getOwner(getVersion(query, lastOperand), id);
    int missedOperands = 0;
    int remoteOperands = 0;
    for (int operand = 0; operand <= lastOperand; operand++) {
      SegmentVersion version = getVersion(query, operand);
      if (getOwner(version, id) != coordinator) {
        remoteOperands |= 1 << operand;
      } else if (caches.get(coordinator).probe(version, (int) id) == SegmentCache.NOT_CACHED) {
        missedOperands |= 1 << operand;
      } else if (isDecisive(query, operand, id)) {
        return false;
      }
    }
    boolean isDecided = false;
    for (int remaining = missedOperands | remoteOperands;
        remaining != 0;
        remaining &= remaining - 1) {
      int operand = Integer.numberOfTrailingZeros(remaining);
      SegmentVersion version = getVersion(query, operand);
      SegmentCache cache = caches.get(getOwner(version, id));
      if (cache.probe(version, (int) id) == SegmentCache.NOT_CACHED) {
        missedOperands |= 1 << operand;
        var _ =
            cache
                .load(version, (int) id)
                .whenComplete((_, failure) -> {
                  if (failure != null) {
                    scheduleAt(
                        nowNanos,
                        () -> {
                          throw new IllegalStateException("load failed for " + version, failure);
                        });
                  }
                });
      } else {
        isDecided |= isDecisive(query, operand, id);
      }
    }
    return missedOperands != 0 && !isDecided;
  }

  @Override
  void publishVersion(int segmentIndex) {
    SegmentVersion version = createVersion(segmentIndex);
    for (SegmentCache cache : caches) {
      scheduleAt(
          nowNanos + random.nextLong(POLL_INTERVAL_NANOS) + sampleLatency(),
          () -> cache.onNewVersion(version));
    }
    scheduleAt(nowNanos + VERSION_SWITCH_NANOS, () -> servedVersions[segmentIndex] = version);
  }

  private CompletableFuture<FetchedRange> readRange(
      double weight,
      String objectKey,
      long offset,
      int length,
      Priority priority,
      Consumer<MemorySegment> verifier) {
    ModelObject object = Objects.requireNonNull(objectsByKey.get(objectKey));
    var range =
        new FetchedRange() {
          @Override
          public MemorySegment getBytes() {
            MemorySegment bytes = buffer.asSlice(0, length);
            object.readRange((int) offset, bytes);
            return bytes;
          }

          @Override
          public void close() {}
        };
    statistics.recordRead(nowNanos, length, weight);
    storeBusyUntilNanos =
        Math.max(storeBusyUntilNanos, nowNanos - SECONDS.toNanos(1))
            + (long) (weight * 1e9 / settings.storeReadsPerSecond());
    long startNanos =
        priority == Priority.CHECK ? nowNanos : Math.max(nowNanos, storeBusyUntilNanos);
    var result = new CompletableFuture<FetchedRange>();
    scheduleAt(
        startNanos + sampleLatency() + length * NANOS_PER_BYTE,
        () -> {
          if (offset + length > object.descriptor.directoryOffset()) {
            verifier.accept(range.getBytes());
          }
          result.complete(range);
        });
    return result;
  }

  private long sampleLatency() {
    return random.nextLong(MIN_LATENCY_NANOS, MAX_LATENCY_NANOS);
  }

  private void runMaintenance() {
    caches.forEach(SegmentCache::runMaintenance);
    scheduleAt(nowNanos + MILLISECONDS.toNanos(100), this::runMaintenance);
  }

  private void killReaders() {
    caches.subList(caches.size() - settings.killedReaderCount(), caches.size()).clear();
    placement = createPlacement(caches.size());
    caches.forEach(SegmentCache::onPlacementChange);
  }

  private static Placement createPlacement(int readerCount) {
    return new Placement(
        IntStream.range(0, readerCount)
            .mapToObj(i -> new Member("reader-%05d".formatted(i), new HostPort("localhost", i + 1)))
            .toList());
  }

  private SegmentVersion createVersion(int segmentIndex) {
    String name = traffic.getDataset().getSegments().get(segmentIndex).getName();
    var version =
        new SegmentVersion(name, ++versionCount, 0, 0, objects.get(segmentIndex).descriptor);
    indexesByName.put(name, segmentIndex);
    objectsByKey.put(version.getObjectKey(), objects.get(segmentIndex));
    return version;
  }

  private SegmentVersion getVersion(Query query, int operand) {
    return servedVersions[query.operands().get(operand).getIndex()];
  }

  private int getOwner(SegmentVersion version, long id) {
    return placement.getOwnerIndex(
        Partitioning.getSlot(
            version.segment(), version.getLayout(), placement.getMemberCount(), (int) id));
  }

  private final class Environment implements CacheEnvironment, RangeFetcher {
    private final int reader;

    Environment(int reader) {
      this.reader = reader;
    }

    @Override
    public CompletableFuture<FetchedRange> fetch(
        String objectKey,
        long offset,
        int length,
        Priority priority,
        Consumer<MemorySegment> verifier) {
      return readRange(getWeight(reader), objectKey, offset, length, priority, verifier);
    }

    @Override
    public int getReaderCount() {
      return placement.getMemberCount();
    }

    @Override
    public boolean ownsSlot(int slot) {
      return placement.getOwnerIndex(slot) == reader;
    }

    @Override
    public void sendHint(WarmHint hint) {
      SegmentVersion version =
          servedVersions[Objects.requireNonNull(indexesByName.get(hint.segment()))];
      var _ = caches.get(placement.getOwnerIndex(hint.slot())).warm(version, hint);
    }
  }

  private record SizeOnlyStore(long capacityBytes) implements PageStore {
    @Override
    public long getCapacityBytes() {
      return capacityBytes;
    }

    @Override
    public void addPage(CachedPage page, MemorySegment source, long offset) {}

    @Override
    public void removePage(CachedPage page) {}

    @Override
    public byte probe(CachedPage page, int id) {
      return page.isCached() ? SegmentCache.ABSENT : SegmentCache.NOT_CACHED;
    }

    @Override
    public boolean copyPage(CachedPage page, MemorySegment destination) {
      return false;
    }
  }
}
