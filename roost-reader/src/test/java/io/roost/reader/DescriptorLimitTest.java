package io.roost.reader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.client.connection.ConnectionOptions;
import io.roost.server.DescriptorLimit;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DescriptorLimitTest {
  @ParameterizedTest
  @CsvSource({"1024, 128", "4096, 2048", "18359, 16311", "1048576, 16311", "-1, 16311"})
  void reservesDescriptors(long descriptorCount, int expectedCount) {
    assertThat(new DescriptorLimit(descriptorCount).limitConnectionCount(16_311, 2048))
        .isEqualTo(expectedCount);
  }

  @Test
  void readerDerivesItsConnectionLimitFromTheProcessLimit() throws Exception {
    Process process =
        new ProcessBuilder(
                "sh",
                "-c",
                "ulimit -n 1024 && exec \"$@\"",
                "sh",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-cp",
                System.getProperty("java.class.path"),
                DescriptorLimitTest.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("maxConnections=128,");
  }

  static void main() {
    System.out.println(
        ReaderFleet.createSettings(new ConnectionOptions("", null), null).getListenerSettings());
  }
}
