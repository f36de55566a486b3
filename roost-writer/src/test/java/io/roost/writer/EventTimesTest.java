package io.roost.writer;

import static io.roost.writer.input.TestInputs.assertFails;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.ErrorCode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EventTimesTest {
  @ParameterizedTest
  @CsvSource({
    "2020-01-01T00:00:00.123456789999Z, 2020-01-01T00:00:00.123456789Z",
    "2016-12-31T23:59:60Z, 2016-12-31T23:59:59.999999999Z",
    "2017-01-01 05:29:60.5+05:30, 2016-12-31T23:59:59.999999999Z"
  })
  void acceptsLeapSecondsAndLongFractions(String text, String expected) {
    assertThat(EventTimes.parseTime("as_of", text)).isEqualTo(expected);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"2016-12-31T10:15:60Z", "2016-12-31T23:59:60+01:00", "2016-12-31T23:59:61Z"})
  void refusesAnotherSecondAfter59(String text) {
    assertFails(() -> EventTimes.parseTime("as_of", text), ErrorCode.INVALID_ARGUMENT, text);
  }
}
