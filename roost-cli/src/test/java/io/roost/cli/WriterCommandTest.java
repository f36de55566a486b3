package io.roost.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.cli.options.LoadFlags;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

@Timeout(120)
class WriterCommandTest {
  @ParameterizedTest
  @CsvSource({"'', false", "read-secret, false", "read-secret, true"})
  void refusesToPublishWithReadToken(
      String publishToken, boolean hasMetricsFile, @TempDir Path directory) throws Exception {
    List<String> arguments = new ArrayList<>(List.of("writer"));
    if (hasMetricsFile) {
      Path file = Files.writeString(directory.resolve("metrics-tokens"), "metrics-secret");
      arguments.add("--metrics-token-file=" + file);
    }
    assertThat(
            readRefusal(
                arguments,
                Map.of("ROOST_TOKEN", "read-secret", "ROOST_PUBLISH_TOKEN", publishToken)))
        .contains("Set ROOST_PUBLISH_TOKEN")
        .doesNotContain("read-secret");
  }

  @ParameterizedTest
  @CsvSource({"writer, ROOST_PUBLISH_TOKEN", "reader, ROOST_TOKEN"})
  void refusesAnEmptyToken(String service, String variable) throws Exception {
    assertThat(readRefusal(List.of(service, "--token", ""), Map.of(variable, "secret")))
        .contains("--token must not be empty");
    assertThat(readRefusal(List.of(service), Map.of(variable + "_FILE", "")))
        .contains("Set " + variable + "_FILE");
  }

  @Test
  void refusesANoteThatNamesAToken() {
    LoadFlags flags = CommandLine.populateCommand(new LoadFlags(), "--note", "roost.token=mailer");
    assertThatThrownBy(() -> flags.createLoadOptions("test")).hasMessageContaining("is reserved");
  }

  /** Returns the error output of a service that must exit with 2. */
  private static String readRefusal(List<String> arguments, Map<String, String> environment)
      throws Exception {
    var command =
        new ProcessBuilder(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "--enable-native-access=ALL-UNNAMED",
            "-Xmx256m", // A reader's JVM must fit its memory limit.
            "--class-path=" + System.getProperty("java.class.path"),
            Main.class.getName());
    command.command().addAll(arguments);
    command.command().addAll(List.of("--store=s3://roost", "--listen=127.0.0.1:0"));
    try (var store = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
      command.environment().clear();
      command
          .environment()
          .putAll(
              Map.of(
                  "ROOST_ENDPOINT",
                  "http://127.0.0.1:" + store.getLocalPort(),
                  "AWS_ACCESS_KEY_ID",
                  "test",
                  "AWS_SECRET_ACCESS_KEY",
                  "test",
                  "AWS_EC2_METADATA_DISABLED",
                  "true"));
      command.environment().putAll(environment);
      Process writer = command.start();
      try {
        assertThat(writer.waitFor()).isEqualTo(2);
        return writer.errorReader().readAllAsString();
      } finally {
        writer.destroyForcibly();
      }
    }
  }
}
