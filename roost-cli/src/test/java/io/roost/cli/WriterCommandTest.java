package io.roost.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class WriterCommandTest {
  @ParameterizedTest
  @ValueSource(strings = {"", "read-secret"})
  void refusesToPublishWithReadToken(String publishToken) throws Exception {
    var command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "--class-path=" + System.getProperty("java.class.path"),
            Main.class.getName(),
            "writer",
            "--store=s3://roost",
            "--listen=127.0.0.1:0");
    try (var store = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      command.environment().clear();
      command
          .environment()
          .putAll(
              Map.of(
                  "ROOST_TOKEN", "read-secret",
                  "ROOST_PUBLISH_TOKEN", publishToken,
                  "ROOST_ENDPOINT", "http://127.0.0.1:" + store.getLocalPort(),
                  "AWS_ACCESS_KEY_ID", "test",
                  "AWS_SECRET_ACCESS_KEY", "test",
                  "AWS_EC2_METADATA_DISABLED", "true"));
      Process writer = command.start();
      try {
        assertThat(writer.errorReader().readLine())
            .contains("Set ROOST_PUBLISH_TOKEN")
            .doesNotContain("read-secret");
        assertThat(writer.waitFor()).isEqualTo(2);
      } finally {
        writer.destroyForcibly();
      }
    }
  }
}
