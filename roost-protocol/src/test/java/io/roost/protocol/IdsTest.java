package io.roost.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdsTest {
  @ParameterizedTest
  @ValueSource(strings = {"0", "2147483648", "4294967295"})
  void parsesUnsignedId(String text) {
    assertThat(Integer.toUnsignedString(Ids.parseId("id", text))).isEqualTo(text);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "-1", "+1", "1.0", " 1", "4294967296", "18446744073709551617", "١"})
  void rejectsInvalidId(String text) {
    assertThatThrownBy(() -> Ids.parseId("from", text))
        .hasMessageStartingWith("from must be an integer from 0 to 4294967295, got '");
  }
}
