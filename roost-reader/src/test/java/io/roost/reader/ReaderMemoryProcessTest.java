package io.roost.reader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.devstore.cluster.LocalCluster;
import io.roost.devstore.cluster.ManagedProcess;
import io.roost.protocol.HostPort;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Overloads a reader with TLS on both sides, through {@code bin/roost}, which must be built. */
@EnabledIfEnvironmentVariable(named = "ROOST_TEST_MEMORY", matches = "1")
@Timeout(300)
class ReaderMemoryProcessTest {
  private static final int CONNECTION_COUNT = 600;
  private static final int ROUND_COUNT = 2;
  private static final int LAST_PART_LENGTH = 1000;
  private static final List<String> IDS =
      LongStream.range(4_000_000_000L, 4_000_010_000L).mapToObj(Long::toString).toList();
  private static final String MEMBER_ID = IDS.get(42);
  private static final String BATCH =
      TextSocket.encodeCommand(
          Stream.concat(Stream.of("SMISMEMBER", "vip"), IDS.stream()).toArray(String[]::new));

  @TempDir private static Path directory;
  private static LocalCluster cluster;
  private static SSLContext clientTls;

  @BeforeAll
  static void startStore() throws Exception {
    var certificate = TestCertificate.createIn(directory);
    clientTls = certificate.createClientContext();
    SSLContext.setDefault(clientTls);
    cluster = new LocalCluster(directory);
    cluster.enableTls(certificate.certificateFile(), certificate.keyFile());
    cluster.setEnvironment("AWS_CA_BUNDLE", certificate.certificateFile().toString());
    cluster.setEnvironment("ROOST_WARM_UP", "5");
    cluster.startStore(directory.resolve("data"), LocalCluster.ANY_PORT, List.of("--latency", "0"));
    Path input = Files.writeString(directory.resolve("vip.txt"), MEMBER_ID + "\n");
    Process publisher =
        cluster.createCommand("publisher", List.of("publish", "vip", input.toString())).start();
    assertThat(publisher.waitFor()).isZero();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesBatchesWithinMemoryLimit(boolean hasShenandoah) throws Exception {
    Path jdk = Path.of(System.getProperty("java.home"));
    cluster.setEnvironment(
        "JAVA_HOME", (hasShenandoah ? jdk : createJdkWithoutShenandoah(jdk)).toString());
    ManagedProcess reader =
        cluster.startReaders(1, List.of("--memory-limit", "512MiB", "--id", "reader")).getFirst();
    List<TextSocket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < CONNECTION_COUNT) {
        sockets.add(new TextSocket(new Socket(), HostPort.parse(reader.getAddress()), clientTls));
        assertThat(sockets.getLast().executeCommand("PING")).isEqualTo("+PONG");
      }
      for (int round = 0; round < ROUND_COUNT; round++) {
        assertThat(sendBatches(sockets)).isBetween(1, CONNECTION_COUNT - 1);
      }
      double unusedCacheBytes =
          readMetric(reader, "roost_cache_capacity_bytes")
              - readMetric(reader, "roost_cache_used_bytes");
      assertThat(readMetric(reader, "roost_memory_peak_resident_bytes") + unusedCacheBytes)
          .isLessThan(512 << 20);
      assertThat(reader.getLogFile()).content().doesNotContain("\tat ");
    } finally {
      reader.kill();
      for (TextSocket socket : sockets) {
        socket.close();
      }
    }
  }

  /** Has a partial batch on all sockets at once, and returns how many batches were answered. */
  private static int sendBatches(List<TextSocket> sockets) throws IOException {
    int splitIndex = BATCH.length() - LAST_PART_LENGTH;
    for (String part : List.of(BATCH.substring(0, splitIndex), BATCH.substring(splitIndex))) {
      for (TextSocket socket : sockets) {
        socket.sendText(part);
      }
    }
    int answeredCount = 0;
    for (TextSocket socket : sockets) {
      String header = socket.readLine();
      if (("*" + IDS.size()).equals(header)) {
        answeredCount++;
        for (String id : IDS) {
          assertThat(socket.readLine()).isEqualTo(id.equals(MEMBER_ID) ? ":1" : ":0");
        }
      } else {
        assertThat(header).startsWith("-TRYAGAIN overloaded retry_after_ms=");
      }
    }
    return answeredCount;
  }

  private static double readMetric(ManagedProcess reader, String name) throws IOException {
    try (var page = reader.getUri().resolve("/metrics").toURL().openStream()) {
      return new String(page.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith(name + " "))
          .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
          .findFirst()
          .orElseThrow();
    }
  }

  /**
   * Returns a JDK directory whose {@code java} runs {@code jdk} but rejects Shenandoah's options.
   */
  private static Path createJdkWithoutShenandoah(Path jdk) throws IOException {
    Path home = directory.resolve("jdk");
    Path java = Files.createDirectories(home.resolve("bin")).resolve("java");
    Files.copy(jdk.resolve("release"), home.resolve("release"));
    Files.writeString(
        java,
        """
        #!/bin/sh
        case "$*" in *Shenandoah*) echo 'Option -XX:+UseShenandoahGC not supported'; exit 1 ;; esac
        exec '%s/bin/java' "$@"
        """
            .formatted(jdk));
    assertThat(java.toFile().setExecutable(true)).isTrue();
    return home;
  }
}
