package io.roost.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class QueryParametersTest {
  /** Netty passes each byte of the request line as one character. */
  @Test
  void decodesEscapedAndUnescapedUtf8Alike() {
    var parameters = new QueryParameters("/?a=m%C3%BCller&b=m\u00c3\u00bcller");

    assertThat(parameters.getRequired("a")).isEqualTo("müller");
    assertThat(parameters.getRequired("b")).isEqualTo("müller");
  }

  @Test
  void refusesInvalidUtf8() {
    assertThatThrownBy(() -> new QueryParameters("/?load_id=m%F6ller").getOptional("load_id"))
        .hasMessage("load_id is not percent-encoded UTF-8");
  }
}
