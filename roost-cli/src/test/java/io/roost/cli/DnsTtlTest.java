package io.roost.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DnsTtlTest {
  private static final String NEGATIVE_TTL = "sun.net.inetaddr.negative.ttl";
  private static final Duration OVER_DEFAULT_TTL = Duration.ofMillis(1100);

  @ParameterizedTest
  @ValueSource(strings = {"-Dunrelated", "-D" + NEGATIVE_TTL + "=0"})
  void resolvesANewOrChangedAddressAfterTheTtl(String option, @TempDir Path directory)
      throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.net.hosts.file=" + Files.createFile(directory.resolve("hosts")),
                option,
                "--class-path=" + System.getProperty("java.class.path"),
                DnsTtlTest.class.getName())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();

    assertThat(process.waitFor()).isZero();
  }

  /** Runs in its own JVM, which reads the TTLs only once. */
  static void main() throws IOException, InterruptedException {
    Path hostsFile = Path.of(System.getProperty("jdk.net.hosts.file"));
    Duration negativeTtl =
        System.getProperty(NEGATIVE_TTL) == null ? OVER_DEFAULT_TTL : Duration.ZERO;
    Main.applyDnsTtls();
    assertThatThrownBy(DnsTtlTest::resolveStore).isInstanceOf(UnknownHostException.class);

    Files.writeString(hostsFile, "127.0.0.1 store.test\n");
    Thread.sleep(negativeTtl);
    assertThat(resolveStore()).isEqualTo("127.0.0.1");

    Files.writeString(hostsFile, "127.0.0.2 store.test\n");
    Thread.sleep(OVER_DEFAULT_TTL);
    assertThat(resolveStore()).isEqualTo("127.0.0.2");
  }

  private static String resolveStore() throws UnknownHostException {
    return InetAddress.getAllByName("store.test")[0].getHostAddress();
  }
}
