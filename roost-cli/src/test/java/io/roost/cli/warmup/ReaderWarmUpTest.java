package io.roost.cli.warmup;

import static io.roost.devstore.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ReaderWarmUpTest {
  /** A reader only logs a failed warm-up, so nothing else would reveal a broken one. */
  @Test
  void getsAnswersInEveryProtocolAndStopsItsReaders() throws Exception {
    Set<Thread> earlierThreads = Thread.getAllStackTraces().keySet();
    var warmUp = new ReaderWarmUp(null);
    warmUp.runRounds(1);
    assertThat(warmUp.getCompletedRoundCount()).isEqualTo(1);
    waitUntil(() ->
        Thread.getAllStackTraces().keySet().stream()
            .filter(thread -> thread.getName().startsWith("roost-io"))
            .allMatch(earlierThreads::contains));
  }

  @Test
  void stopsAtTimeoutAndRestoresLogging() throws Exception {
    PrintStream standardError = System.err;
    var warmUp = new ReaderWarmUp(null);
    warmUp.runWithoutLogging(Integer.MAX_VALUE, Duration.ofMillis(100), new CompletableFuture<>());
    assertThat(System.err).isSameAs(standardError);
  }

  @Test
  void stopsWhenItsEndIsRequested() throws Exception {
    var warmUp = new ReaderWarmUp(null);
    var end = new CompletableFuture<Void>();
    Thread.startVirtualThread(() -> {
      waitUntil(() -> warmUp.getCompletedRoundCount() > 0);
      end.complete(null);
    });
    warmUp.runWithoutLogging(Integer.MAX_VALUE, Duration.ofDays(1), end);
    assertThat(end).isDone();
  }

  @Test
  void discardsOnlyTheOutputOfMutedThreads() throws Exception {
    PrintStream standardError = System.err;
    var output = new ByteArrayOutputStream();
    System.setErr(new PrintStream(output, true, UTF_8));
    try (var filter = new StandardErrorFilter()) {
      Thread.startVirtualThread(
              () -> {
                filter.muteCurrentThread();
                CompletableFuture.runAsync(
                        () -> System.err.print("sample"), Thread.ofPlatform()::start)
                    .join();
              })
          .join();
      System.err.print("real");
    } finally {
      System.setErr(standardError);
    }
    assertThat(output.toString(UTF_8)).isEqualTo("real");
  }
}
