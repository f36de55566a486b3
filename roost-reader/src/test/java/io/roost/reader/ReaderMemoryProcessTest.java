package io.roost.reader;

import static io.roost.devstore.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.devstore.cluster.LocalCluster;
import io.roost.devstore.cluster.ManagedProcess;
import io.roost.protocol.HostPort;
import io.roost.query.memory.ResidentMemory;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.BitSetUtil;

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

  /** The segment {@code dense} has a random half of these ids. At 256 MiB it exceeds the cache. */
  private static final long DENSE_ID_LIMIT = 1L << 31;

  private static final int CLIENT_COUNT = 16;
  private static final int MAX_ATTEMPT_COUNT = 30;
  private static final Pattern REFUSAL = Pattern.compile("-TRYAGAIN \\w+ retry_after_ms=(\\d+)");
  private static final String REFUSAL_METRIC = "roost_request_errors_total{code=\"overloaded\"}";

  @TempDir private static Path directory;
  private static LocalCluster cluster;
  private static SSLContext clientTls;

  private final LongAdder answerCount = new LongAdder();
  private volatile boolean isLoadStopped;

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
    publishFile("vip", Files.writeString(directory.resolve("vip.txt"), MEMBER_ID + "\n"));
  }

  private static void publishFile(String segment, Path input) throws Exception {
    Process publisher =
        cluster.createCommand("publisher", List.of("publish", segment, input.toString())).start();
    assertThat(publisher.waitFor()).isZero();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesBatchesWithinMemoryLimit(boolean hasShenandoah) throws Exception {
    ManagedProcess reader = startReader(hasShenandoah);
    List<TextSocket> sockets = new ArrayList<>();
    try {
      while (sockets.size() < CONNECTION_COUNT) {
        sockets.add(new TextSocket(new Socket(), HostPort.parse(reader.getAddress()), clientTls));
        assertThat(sockets.getLast().executeCommand("PING")).isEqualTo("+PONG");
      }
      for (int round = 0; round < ROUND_COUNT; round++) {
        assertThat(sendBatches(reader, sockets)).isBetween(1, CONNECTION_COUNT - 1);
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

  @Test
  void shrinksFullCacheForUnbudgetedNativeMemory() throws Exception {
    long[] words = new SplittableRandom(1).longs(DENSE_ID_LIMIT / Long.SIZE).toArray();
    Path input = directory.resolve("dense.roaring");
    try (var output =
        new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(input)))) {
      BitSetUtil.bitmapOf(words).serialize(output);
    }
    publishFile("dense", input);
    ManagedProcess reader = startReader(/* hasShenandoah= */ true);
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Future<Void>> clients =
          IntStream.range(0, CLIENT_COUNT)
              .mapToObj(seed -> executor.submit(() -> verifyAnswers(reader, words, seed)))
              .toList();
      try {
        waitUntil(() -> isCacheFull(reader));
        for (int step = 0; step < 3; step++) {
          answerCount.reset();
          NativeAllocationAgent.allocateIn(reader.getPid(), 20, Duration.ofSeconds(10), directory);
          assertThat(answerCount.sum()).isPositive();
        }
        // The burst finds nothing free but the monitor's margin.
        waitUntil(() -> isCacheFull(reader));
        NativeAllocationAgent.allocateIn(reader.getPid(), 15, Duration.ofMillis(100), directory);
        answerCount.reset();
        waitUntil(() -> answerCount.sum() > 10 * CLIENT_COUNT && isCacheFull(reader));
      } finally {
        isLoadStopped = true;
        for (Future<Void> client : clients) {
          client.get();
        }
      }
      assertThat(ResidentMemory.read(ProcessHandle.of(reader.getPid()).orElseThrow()).peakBytes())
          .isBetween(448L << 20, 512L << 20);
      assertThat(readMetric(reader, "roost_memory_reclaimed_bytes_total")).isPositive();
      assertThat(reader.getLogFile()).content().doesNotContain("\tat ");
    } finally {
      reader.kill();
    }
  }

  /** Sends batches and range counts on {@code dense}, whose bits are {@code words}. */
  private Void verifyAnswers(ManagedProcess reader, long[] words, int seed) throws Exception {
    var random = new SplittableRandom(seed);
    try (var socket =
        new TextSocket(new Socket(), HostPort.parse(reader.getAddress()), clientTls)) {
      while (!isLoadStopped) {
        long[] ids = random.longs(50, 0, DENSE_ID_LIMIT).toArray();
        String header =
            executeWithRetries(
                socket,
                Stream.concat(
                        Stream.of("SMISMEMBER", "dense"),
                        LongStream.of(ids).mapToObj(Long::toString))
                    .toArray(String[]::new));
        assertThat(header).isEqualTo("*" + ids.length);
        for (long id : ids) {
          assertThat(socket.readLine()).isEqualTo(":" + ((words[(int) (id >>> 6)] >>> id) & 1));
        }
        int firstWord = random.nextInt(words.length);
        int endWord = Math.min(firstWord + 100_000, words.length);
        long expectedCount =
            IntStream.range(firstWord, endWord).map(i -> Long.bitCount(words[i])).sum();
        assertThat(
                executeWithRetries(
                    socket,
                    "BITCOUNT",
                    "dense",
                    Long.toString(8L * firstWord),
                    Long.toString(8L * endWord - 1)))
            .isEqualTo(":" + expectedCount);
        answerCount.increment();
      }
    }
    return null;
  }

  /** The clients can overload a small machine, whose reader then refuses with a retry hint. */
  private static String executeWithRetries(TextSocket socket, String... arguments)
      throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      String reply = socket.executeCommand(arguments);
      Matcher refusal = REFUSAL.matcher(reply);
      if (!refusal.lookingAt() || attempt == MAX_ATTEMPT_COUNT) {
        return reply;
      }
      Thread.sleep(Long.parseLong(refusal.group(1)));
    }
  }

  private static boolean isCacheFull(ManagedProcess reader) {
    return readMetric(reader, "roost_cache_used_bytes")
        > 0.98 * readMetric(reader, "roost_cache_capacity_bytes");
  }

  private static ManagedProcess startReader(boolean hasShenandoah) throws IOException {
    Path jdk = Path.of(System.getProperty("java.home"));
    cluster.setEnvironment(
        "JAVA_HOME", (hasShenandoah ? jdk : createJdkWithoutShenandoah(jdk)).toString());
    return cluster
        .startReaders(1, List.of("--memory-limit", "512MiB", "--id", "reader"))
        .getFirst();
  }

  /** Has a partial batch on all sockets at once, and returns how many batches were answered. */
  private static int sendBatches(ManagedProcess reader, List<TextSocket> sockets)
      throws IOException {
    int splitIndex = BATCH.length() - LAST_PART_LENGTH;
    double initialRefusalCount = readMetric(reader, REFUSAL_METRIC);
    for (TextSocket socket : sockets) {
      socket.sendText(BATCH.substring(0, splitIndex));
    }
    // A reader that lags would otherwise find each batch whole in the kernel's buffers.
    waitUntil(() -> readMetric(reader, REFUSAL_METRIC) > initialRefusalCount);
    for (TextSocket socket : sockets) {
      socket.sendText(BATCH.substring(splitIndex));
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

  private static double readMetric(ManagedProcess reader, String name) {
    try (var page = reader.getUri().resolve("/metrics").toURL().openStream()) {
      return new String(page.readAllBytes(), UTF_8)
          .lines()
          .filter(line -> line.startsWith(name + " "))
          .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
          .findFirst()
          .orElseThrow();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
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
