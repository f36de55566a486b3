package io.roost.simulation.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.roost.cache.SegmentCache;
import io.roost.cache.load.RangeFetcher;
import io.roost.protocol.Member;
import io.roost.storage.SegmentVersion;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A fleet with its clients, network and store. The caller starts readers, injects faults, sends
 * checks and advances the clock. The same settings and calls always give the same run. Not
 * thread-safe, but clusters share nothing.
 */
public final class SimulatedCluster {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(500);
  private static final long VERSION_SWITCH_NANOS = MILLISECONDS.toNanos(1200);

  public final ClusterSettings settings;
  public final VirtualClock clock = new VirtualClock();
  public final SimulatedNetwork network;
  public final SimulatedStore store;

  final SimulatedCatalog catalog;
  final MemorySegment readBuffer = MemorySegment.ofArray(new byte[RangeFetcher.MAX_LENGTH]);
  ClusterCounters counters;

  /** Nothing reads these. */
  final ClusterCounters retryCounters;

  private final SplittableRandom random;
  private final @Nullable SimulatedReader[] readers;
  private final List<SimulatedClient> clients = new ArrayList<>();

  /** Creates a cluster in which no reader runs yet. */
  public SimulatedCluster(ClusterSettings settings, SimulatedCatalog catalog) {
    this.settings = settings;
    this.catalog = catalog;
    random = new SplittableRandom(settings.seed());
    readers = new SimulatedReader[settings.readerCount()];
    counters = new ClusterCounters(settings.readerCount());
    retryCounters = new ClusterCounters(settings.readerCount());
    network = new SimulatedNetwork(this, random.split());
    store = new SimulatedStore(this, random.split());
    for (int zone = 0; zone < settings.zoneCount(); zone++) {
      clients.add(new SimulatedClient(this, zone, random.nextLong()));
    }
  }

  /** Call it before the first cluster of a command. Injected faults cause many log lines. */
  public static void disableLogging() {
    System.setProperty("org.slf4j.simpleLogger.log.io.roost.reader.fleet", "off");
  }

  /** Starts a process on a machine that has none, with the id of the machine's earlier ones. */
  public void startReader(int machineIndex) {
    startReader(machineIndex, "reader-" + machineIndex);
  }

  public void startReader(int machineIndex, String memberId) {
    if (findReader(machineIndex) != null) {
      throw new IllegalStateException("machine " + machineIndex + " already runs a reader");
    }
    readers[machineIndex] = new SimulatedReader(this, machineIndex, memberId, random);
  }

  /** Returns the machine's process, which may be paused, or null if it has none. */
  public @Nullable SimulatedReader findReader(int machineIndex) {
    SimulatedReader reader = readers[machineIndex];
    return reader == null || reader.process.hasExited() ? null : reader;
  }

  public List<SimulatedReader> listReaders() {
    return IntStream.range(0, readers.length)
        .mapToObj(this::findReader)
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns the members that each zone's client routes to. */
  public List<List<Member>> listClientMembers() {
    return clients.stream().map(client -> client.router.getMembers()).toList();
  }

  /**
   * Sends a check from a random zone, and returns whether it waits for a real cache to load a page.
   *
   * @param isDecisive whether the operand at an index makes the others unnecessary
   */
  public boolean runCheck(int[] segmentIndexes, int id, IntPredicate isDecisive) {
    var operands = new SegmentVersion[segmentIndexes.length];
    Arrays.setAll(operands, i -> catalog.getServedVersion(segmentIndexes[i]));
    return chooseClient().runCheck(operands, id, isDecisive);
  }

  /** Sends a batch of ids in unsigned order, and returns how many miss in real caches. */
  public int runBatch(int segmentIndex, int[] sortedIds) {
    return chooseClient().runBatch(catalog.getServedVersion(segmentIndex), sortedIds);
  }

  /** Replaces a segment by a version with the same pages. */
  public void publishVersion(int segmentIndex) {
    SegmentVersion version = catalog.addVersion(segmentIndex);
    for (SimulatedReader reader : listReaders()) {
      SegmentCache cache = reader.cache;
      if (cache != null) {
        reader.process.schedule(
            random.nextLong(POLL_INTERVAL_NANOS) + store.sampleLatency(),
            () -> cache.onNewVersion(version));
      }
    }
    clock.schedule(VERSION_SWITCH_NANOS, () -> catalog.serveVersion(version));
  }

  /** Returns the number of readers that each real cache stands for. */
  public double getMissWeight() {
    return Math.max(1, (double) settings.readerCount() / settings.realCacheCount());
  }

  /** Starts a new period. A check that fails later is still counted in the period of its start. */
  public ClusterCounters takeCounters() {
    ClusterCounters taken = counters;
    counters = new ClusterCounters(settings.readerCount());
    return taken;
  }

  private SimulatedClient chooseClient() {
    return clients.get(random.nextInt(clients.size()));
  }
}
