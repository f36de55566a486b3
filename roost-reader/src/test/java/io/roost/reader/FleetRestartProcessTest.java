package io.roost.reader;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.devstore.Fault;
import io.roost.devstore.FaultRule;
import io.roost.devstore.StoreControlClient;
import io.roost.devstore.StoreStatistics;
import io.roost.devstore.cluster.LocalCluster;
import io.roost.devstore.cluster.ManagedProcess;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/**
 * Kills and restarts all readers under load, through {@code bin/roost}, which must be built. A
 * delayed snapshot stands for a large catalog, and request counts show a collapse at any speed.
 */
@EnabledIfEnvironmentVariable(named = "ROOST_TEST_RESTART", matches = "1")
@Timeout(300)
class FleetRestartProcessTest {
  private static final int SEGMENT_COUNT = 300;
  private static final int READER_COUNT = 3;
  private static final int SENDER_COUNT = 24;

  /** Under the readers' store timeout of 2 s. */
  private static final int SNAPSHOT_DELAY_MILLIS = 1000;

  @TempDir private Path directory;
  private final Queue<String> wrongAnswers = new ConcurrentLinkedQueue<>();
  private final AtomicInteger consecutiveAnswerCount = new AtomicInteger();
  private volatile boolean isLoadStopped;

  @Test
  void restartedReadersLoadTheCatalogBeforeTheyReadPointers() throws Exception {
    try (var cluster = new LocalCluster(directory);
        var http = HttpClient.newHttpClient();
        var senders = Executors.newVirtualThreadPerTaskExecutor()) {
      ManagedProcess store =
          cluster.startStore(
              directory.resolve("data"), LocalCluster.ANY_PORT, List.of("--latency", "5"));
      String launcher = System.getenv("ROOST_TEST_LAUNCHER");
      if (launcher != null) {
        cluster.setLauncher(Path.of(launcher));
      }
      publishSegments(cluster);
      List<ManagedProcess> readers =
          cluster.startReaders(READER_COUNT, List.of("--memory-limit=512MiB"));
      try (var control = new StoreControlClient(store.getUri())) {
        for (int i = 0; i < SENDER_COUNT; i++) {
          ManagedProcess reader = readers.get(i % READER_COUNT);
          senders.execute(() -> sendChecks(http, reader));
        }
        waitForAnswers();

        readers.forEach(ManagedProcess::kill);
        control.addFault(
            FaultRule.of(Fault.SLOW_RESPONSE, 1)
                .withKeyPrefix("catalog/snapshots/")
                .withDelayMillis(SNAPSHOT_DELAY_MILLIS));
        StoreStatistics before = control.getStatistics();
        readers.forEach(ManagedProcess::start);
        readers.forEach(ManagedProcess::waitUntilReady);
        waitForAnswers();

        assertThat(wrongAnswers).isEmpty();
        assertThat(
                control
                    .getStatistics()
                    .subtract(before)
                    .filterByKeyPrefix("pointers/")
                    .getRequestCount())
            .as("pointer reads since the restart")
            .isLessThan(SENDER_COUNT);
      } finally {
        isLoadStopped = true;
      }
    }
  }

  /** Segment {@code s-N} has the single id N. */
  private void publishSegments(LocalCluster cluster) throws IOException, InterruptedException {
    Path inputDirectory = Files.createDirectory(directory.resolve("inputs"));
    for (int i = 0; i < SEGMENT_COUNT; i++) {
      Files.writeString(inputDirectory.resolve("s-" + i + ".txt"), i + "\n");
    }
    List<String> arguments = List.of("publish-all", inputDirectory.toString());
    Process publisher =
        cluster
            .createCommand("publisher", arguments)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("publisher.log").toFile())
            .start();
    assertThat(publisher.waitFor()).isZero();
  }

  private void waitForAnswers() {
    consecutiveAnswerCount.set(0);
    waitUntil(() -> consecutiveAnswerCount.get() > 1000);
  }

  private void sendChecks(HttpClient http, ManagedProcess reader) {
    try {
      while (!isLoadStopped) {
        if (trySendCheck(http, reader)) {
          consecutiveAnswerCount.incrementAndGet();
        } else {
          consecutiveAnswerCount.set(0);
        }
        Thread.sleep(20);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean trySendCheck(HttpClient http, ManagedProcess reader) throws InterruptedException {
    int segmentIndex = ThreadLocalRandom.current().nextInt(SEGMENT_COUNT);
    boolean isMember = ThreadLocalRandom.current().nextBoolean();
    String path =
        "/v1/contains?q=s-%d&id=%d".formatted(segmentIndex, segmentIndex + (isMember ? 0 : 1));
    HttpResponse<String> response;
    try {
      response =
          http.send(
              HttpRequest.newBuilder(reader.getUri().resolve(path))
                  .timeout(Duration.ofSeconds(10))
                  .build(),
              HttpResponse.BodyHandlers.ofString());
    } catch (IOException _) {
      return false;
    }
    boolean isRefused = response.statusCode() == 429 || response.statusCode() == 503;
    if (!isRefused && !(response.statusCode() == 200 && response.body().contains(":" + isMember))) {
      wrongAnswers.add(path + " gave " + response.body());
    }
    return !isRefused;
  }
}
