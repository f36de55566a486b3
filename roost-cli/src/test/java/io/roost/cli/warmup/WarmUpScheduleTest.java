package io.roost.cli.warmup;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.client.connection.ConnectionOptions;
import io.roost.protocol.HostPort;
import io.roost.query.memory.MemoryPlan;
import io.roost.reader.ReaderServer;
import io.roost.reader.ReaderSettings;
import io.roost.storage.store.InMemoryObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class WarmUpScheduleTest {
  private static final long MIB = 1 << 20;

  @ParameterizedTest
  @CsvSource({
    "0, false, reader",
    "15, false, reader 15",
    "60, false, 45 reader 15",
    "60, true, 45 reader"
  })
  void runsOnlyWhatExceedsThePlannersTimeoutBeforeTheReader(
      int timeoutSeconds, boolean completesAllRounds, String expectedEvents) throws Exception {
    List<String> events = new ArrayList<>();
    var schedule =
        new WarmUpSchedule(
            Duration.ofSeconds(timeoutSeconds),
            (timeout, _) -> {
              events.add(Long.toString(timeout.toSeconds()));
              return completesAllRounds;
            });

    schedule.runBeforeReader();
    events.add("reader");
    try (ReaderServer reader = createReader(112 * MIB, schedule.getEnd())) {
      schedule.runBesideReader(reader);
    }

    assertThat(String.join(" ", events)).isEqualTo(expectedEvents);
    assertThat(schedule.getEnd()).isDone();
  }

  @Test
  void endsTheRoundsIfTheHeapHoldsOnlyTheReader() throws Exception {
    var schedule =
        new WarmUpSchedule(
            Duration.ofSeconds(5),
            (_, end) -> {
              waitUntil(end::isDone);
              return false;
            });
    try (ReaderServer reader = createReader(40 * MIB, schedule.getEnd())) {
      schedule.runBesideReader(reader);
      waitUntil(reader::isReady);
    }
  }

  private static ReaderServer createReader(long heapBytes, CompletableFuture<Void> warmUp) {
    var memory = MemoryPlan.create(512 * MIB, heapBytes, 12 * MIB, 16 * MIB);
    var address = new HostPort(SampleFleet.HOST, 0);
    var options = new ConnectionOptions("", null);
    var store = new InMemoryObjectStore();
    return new ReaderServer(
        new ReaderSettings(address, null, null, "", memory, 1, options, null),
        null,
        (_, _, _) -> store,
        warmUp);
  }
}
