package io.roost.bench.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.roost.bench.workload.Dataset;
import io.roost.bench.workload.DatasetSettings;
import io.roost.bench.workload.IdSpace;
import io.roost.bench.workload.Scale;
import io.roost.bench.workload.Shape;
import io.roost.bench.workload.SyntheticSegment;
import io.roost.bench.workload.TenantTraffic;
import io.roost.bench.workload.Traffic;
import io.roost.bench.workload.TrafficSettings;
import io.roost.bench.workload.Variant;
import io.roost.bench.workload.Workload;
import io.roost.bitmap.IdSet;
import io.roost.bitmap.SegmentObject;
import io.roost.cache.CacheSettings;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class CacheSimulatorTest {
  @ParameterizedTest
  @EnumSource(Shape.class)
  void modelHasTheSizeOfTheEncodedObject(Shape shape) {
    for (int cardinality : new int[] {3_000, 200_000, 3_000_000}) {
      var segment =
          new SyntheticSegment(
              0, "a", shape, cardinality, new IdSpace(0, Dataset.STANDARD_ID_COUNT), cardinality);
      int[] ids =
          IntStream.range(0, cardinality).map(rank -> (int) segment.getMember(rank)).toArray();
      int expectedLength = SegmentObject.encode(IdSet.of(ids)).getDescriptor().length();
      assertThat(SegmentModels.createObject(segment).descriptor.length())
          .isCloseTo(expectedLength, withinPercentage(1));
    }
  }

  @Test
  void oneReaderHoldsAllOperandsOfATenantsCheck() {
    var dataset =
        new Dataset(new DatasetSettings(5, 4000, 20_000, new IdSpace(0, 300_000_000), 60));
    var settings =
        new TrafficSettings(5, Workload.TENANTS, Variant.STANDARD, 1000, 1, 4, 1, 3600, 0, 0, 0);
    var simulator =
        new CacheSimulator(
            new TenantTraffic(dataset, settings, 25, 10),
            new SimulationSettings(
                6,
                3,
                6,
                CacheSettings.of(64 << 20, 8 << 20),
                0.1,
                5500,
                25,
                10,
                0,
                false,
                List.of()));
    assertThat(simulator.simulateFleet(Set.of()).getForwardedRatio()).isLessThan(0.01);
  }

  @Test
  void policyComesCloseToTheLowestPossibleMissRatio() {
    var dataset = new Dataset(Scale.SMOKE.createDatasetSettings(5, Variant.STANDARD));
    var traffic =
        new Traffic(dataset, Scale.SMOKE.createTrafficSettings(5, Workload.FLAT, Variant.STANDARD));
    var simulator =
        new CacheSimulator(
            traffic,
            new SimulationSettings(
                1,
                1,
                1,
                CacheSettings.of(512 << 10, 8 << 20),
                0,
                5500,
                120,
                120,
                0,
                false,
                List.of()));
    double bound = simulator.computeBound();
    assertThat(bound).isGreaterThan(0.005);
    assertThat(simulator.simulateFleet(Set.of()).getMissRatio())
        .isBetween(0.9 * bound, 1.25 * bound);
  }
}
