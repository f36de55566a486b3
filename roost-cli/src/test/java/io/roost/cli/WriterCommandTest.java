package io.roost.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class WriterCommandTest {
  @ParameterizedTest
  @CsvSource({"'', false", "read-secret, false", "read-secret, true"})
  void refusesToPublishWithReadToken(
      String publishToken, boolean hasMetricsFile, @TempDir Path directory) throws Exception {
    var command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "--class-path=" + System.getProperty("java.class.path"),
            Main.class.getName(),
            "writer",
            "--store=s3://roost",
            "--listen=127.0.0.1:0");
    if (hasMetricsFile) {
      Path file = Files.writeString(directory.resolve("metrics-tokens"), "metrics-secret");
      command.command().add("--metrics-token-file=" + file);
    }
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
