package io.roost.cli.warmup;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintStream;
import java.time.Duration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ReaderWarmUpTest {
  /** A reader only logs a failed warm-up, so nothing else would reveal a broken one. */
  @Test
  void getsAnswersInEveryProtocolAndStopsItsReaders() throws Exception {
    Set<Thread> earlierThreads = Thread.getAllStackTraces().keySet();
    var warmUp = new ReaderWarmUp(false);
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
    var warmUp = new ReaderWarmUp(false);
    warmUp.runWithoutLogging(Integer.MAX_VALUE, Duration.ofMillis(100));
    assertThat(System.err).isSameAs(standardError);
  }
}
