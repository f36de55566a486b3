package io.roost.bench.report;

import io.roost.bench.workload.Scale;
import io.roost.bench.workload.Variant;
import io.roost.bench.workload.Workload;

/** Settings of short runs at smoke scale. */
public final class TestSettings {
  private TestSettings() {}

  public static RunSettings createSettings(int warmUpSeconds, int measuredSeconds, int shardCount) {
    return new RunSettings(
        Scale.SMOKE.createDatasetSettings(1, Variant.STANDARD),
        Scale.SMOKE.createTrafficSettings(1, Workload.SEND, Variant.STANDARD),
        RunSettings.ClientKind.JAVA,
        /* zoneCount= */ 3,
        /* echoSeconds= */ 2,
        warmUpSeconds,
        measuredSeconds,
        shardCount,
        /* driversPerShard= */ 1);
  }
}
