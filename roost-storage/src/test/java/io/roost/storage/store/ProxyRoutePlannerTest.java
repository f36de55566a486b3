package io.roost.storage.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Selects routes without resolving a name or opening a connection. */
class ProxyRoutePlannerTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          https://s3.store.test      | ''                   | http://secure.test:3128
          http://s3.store.test       | ''                   | http://plain.test:80
          https://127.0.0.1:9000     | ''                   | direct
          https://[::1]:9000         | ''                   | direct
          https://s3.store.test      | *                    | direct
          https://s3.store.test      | a.test, STORE.test   | direct
          https://s3.store.test      | .store.test          | direct
          https://s3.store.test      | *.store.test         | direct
          https://s3.store.test      | s3.store.test:443    | direct
          https://s3.store.test      | s3.store.test:9000   | http://secure.test:3128
          https://s3.otherstore.test | store.test           | http://secure.test:3128
          https://192.0.2.127        | 192.0.2.0/25         | direct
          https://192.0.2.128        | 192.0.2.0/25         | http://secure.test:3128
          https://[2001:db8::1]      | 2001:db8::/32        | direct
          https://s3.store.test      | 192.0.2.0/25         | http://secure.test:3128
          """)
  void selectsProxy(URI target, String exclusions, String expectedProxy) {
    var planner =
        new ProxyRoutePlanner(
            Map.of(
                "HTTPS_PROXY",
                "http://secure.test:3128",
                "http_proxy",
                "plain.test",
                "NO_PROXY",
                exclusions));
    assertThat(Objects.toString(planner.selectProxy(target), "direct")).isEqualTo(expectedProxy);
  }

  @Test
  void refusesUnsupportedProxyWithoutShowingPassword() {
    var planner = new ProxyRoutePlanner(Map.of("HTTPS_PROXY", "socks5://user:hunter2@proxy.test"));
    assertThat(planner.selectProxy(URI.create("https://localhost"))).isNull();
    assertThatThrownBy(() -> planner.selectProxy(URI.create("https://store.test")))
        .hasMessageContaining("HTTPS_PROXY")
        .hasMessageNotContaining("hunter2");
  }
}
