package io.roost.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bench.report.RunSettings;
import io.roost.bench.report.TestSettings;
import io.roost.protocol.RoostException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScenarioTest {
  private static final RunSettings SETTINGS = TestSettings.createSettings(120, 180, 1);

  @ParameterizedTest
  @CsvSource({
    "kill,KILL,1,180,30",
    "rolling-restart@0,ROLLING_RESTART,all,0,0",
    "restart:zone+60,RESTART,zone,180,60",
    "stall:2@299+5,STALL,2,299,5"
  })
  void parsesKindTargetStartAndDuration(
      String text, Scenario.Kind kind, String target, int start, int duration) {
    assertThat(Scenario.parse(text, SETTINGS))
        .isEqualTo(new Scenario(kind, FaultTarget.parse(target), start, duration, null));
  }

  @ParameterizedTest
  @CsvSource({"2,fa", "zone,cf", "all,abcdef"})
  void selectsReaders(String target, String expected) {
    List<String> readers = List.of("a", "b", "c", "d", "e", "f");

    assertThat(String.join("", FaultTarget.parse(target).selectReaders(readers, 3, 5)))
        .isEqualTo(expected);
  }

  @Test
  void outageOfAllReadersStartsAnotherWarmUp() {
    var run = new RunContext(SETTINGS, Instant.now().minusSeconds(200));
    assertThat(run.isFleetWarm(TimeUnit.SECONDS.toNanos(199))).isTrue();

    run.beginOutage();
    assertThat(run.isFleetWarm(TimeUnit.SECONDS.toNanos(199))).isFalse();

    run.endOutage();
    assertThat(run.isFleetWarm(TimeUnit.SECONDS.toNanos(319))).isFalse();
    assertThat(run.isFleetWarm(TimeUnit.SECONDS.toNanos(500))).isTrue();
  }

  @Test
  void shardHasOneZoneUnlessThereAreFewerShardsThanZones() {
    assertThat(new Zones(3).listClientZones(new Shard(4, 24))).containsExactly(1);
    assertThat(new Zones(3).listClientZones(Shard.WHOLE)).containsExactly(0, 1, 2);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "stop",
        "kill@",
        "kill@300",
        "kill+0",
        "kill:0",
        "kill:rack",
        "republish:2",
        "kill@99999999999999999999"
      })
  void refusesInvalidText(String text) {
    assertThatThrownBy(() -> Scenario.parse(text, SETTINGS))
        .isInstanceOf(RoostException.class)
        .hasMessageStartingWith("scenario");
  }
}
