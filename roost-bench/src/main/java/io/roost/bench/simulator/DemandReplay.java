package io.roost.bench.simulator;

import com.github.benmanes.caffeine.cache.Caffeine;
import io.roost.bench.workload.Query;
import io.roost.bench.workload.TrafficModel;
import io.roost.simulation.cluster.ModelObject;
import io.roost.simulation.cluster.VirtualClock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A general-purpose cache of pages that loads on demand. The model favours it: a read takes no
 * time, directories cost nothing, and cached operands short-circuit.
 */
final class DemandReplay extends Replay {
  enum Policy {
    LRU,
    TINY_LFU
  }

  private final LinkedHashMap<Long, Integer> recentPages = new LinkedHashMap<>(16, 0.75f, true);
  private final Map<Long, Integer> lengthsByPage;
  private final long capacityBytes;
  private final boolean usesEliasFano;
  private final long[] publishCounts;
  private long recentBytes;

  DemandReplay(
      TrafficModel traffic,
      List<ModelObject> objects,
      SimulationSettings settings,
      Policy policy,
      long capacityBytes,
      boolean usesEliasFano) {
    super(traffic, objects, settings, new VirtualClock());
    this.capacityBytes = capacityBytes;
    this.usesEliasFano = usesEliasFano;
    publishCounts = new long[objects.size()];
    lengthsByPage =
        policy == Policy.LRU
            ? recentPages
            : Caffeine.newBuilder()
                .executor(Runnable::run)
                .maximumWeight(capacityBytes)
                .<Long, Integer>weigher((_, length) -> length)
                .build()
                .asMap();
  }

  @Override
  double countMisses(Query query, long id) {
    int missedOperands = 0;
    for (int operand = query.operands().size() - 1; operand >= 0; operand--) {
      int segment = query.operands().get(operand).getIndex();
      int page = objects.get(segment).directory.findPage((int) (id >>> 16));
      if (page >= 0 && lengthsByPage.get(getPageKey(segment, page)) == null) {
        missedOperands |= 1 << operand;
      } else if (isDecisive(query, operand, id)) {
        return 0;
      }
    }
    for (int remaining = missedOperands; remaining != 0; remaining &= remaining - 1) {
      loadPage(query.operands().get(Integer.numberOfTrailingZeros(remaining)).getIndex(), id);
    }
    return missedOperands != 0 ? 1 : 0;
  }

  private void loadPage(int segment, long id) {
    ModelObject object = objects.get(segment);
    int page = object.directory.findPage((int) (id >>> 16));
    int length =
        usesEliasFano
            ? object.getCachedLength(settings.cache(), page)
            : object.directory.getLength(page);
    statistics.recordRead(getNowNanos(), object.directory.getLength(page));
    lengthsByPage.put(getPageKey(segment, page), length);
    recentBytes += length;
    while (recentBytes > capacityBytes && !recentPages.isEmpty()) {
      recentBytes -= recentPages.sequencedValues().removeFirst();
    }
  }

  @Override
  void publishVersion(int segmentIndex) {
    publishCounts[segmentIndex]++;
  }

  /** The odd multiplier keeps keys distinct and spreads their hash codes. */
  private long getPageKey(int segment, int page) {
    return ((publishCounts[segment] << 40) | ((long) segment << 16) | page) * 0x9E3779B97F4A7C15L;
  }
}
