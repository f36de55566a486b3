package io.roost.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NegativeDnsTtlTest {
  @Test
  void theSystemPropertyOverridesTheSecurityFile(@TempDir Path directory) throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Djdk.net.hosts.file=" + Files.createFile(directory.resolve("hosts")),
                "-Dsun.net.inetaddr.negative.ttl=0",
                "--class-path=" + System.getProperty("java.class.path"),
                NegativeDnsTtlTest.class.getName())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();

    assertThat(process.waitFor()).isZero();
  }

  /** Resolves a name that has just been created. The JVM reads the TTL only once. */
  static void main() throws IOException {
    Main.applyNegativeDnsTtl();
    assertThatThrownBy(() -> InetAddress.getAllByName("peer.test"))
        .isInstanceOf(UnknownHostException.class);
    Files.writeString(Path.of(System.getProperty("jdk.net.hosts.file")), "127.0.0.1 peer.test\n");
    assertThat(InetAddress.getAllByName("peer.test")).hasSize(1);
  }
}
