package io.roost.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bench.report.RunSettings;
import io.roost.bench.report.TestSettings;
import io.roost.protocol.RoostException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ScenarioTest {
  private static final RunSettings SETTINGS = TestSettings.createSettings(120, 180, 1);

  @ParameterizedTest
  @CsvSource({
    "kill,KILL,180,30",
    "rolling-restart@0,ROLLING_RESTART,0,30",
    "pause@299+5,PAUSE,299,5"
  })
  void parsesKindStartAndDuration(String text, Scenario.Kind kind, int start, int duration) {
    assertThat(Scenario.parse(text, SETTINGS)).isEqualTo(new Scenario(kind, start, duration));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "stop", "kill@", "kill@300", "kill+0", "kill@99999999999999999999"})
  void refusesInvalidText(String text) {
    assertThatThrownBy(() -> Scenario.parse(text, SETTINGS))
        .isInstanceOf(RoostException.class)
        .hasMessageStartingWith("scenario");
  }
}
