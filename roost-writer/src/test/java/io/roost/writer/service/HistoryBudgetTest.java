package io.roost.writer.service;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.protocol.ErrorCode;
import io.roost.storage.metadata.VersionRecord;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorCompletionService;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class HistoryBudgetTest {
  private static final int MAX_RECORD_COUNT = 1024;
  private static final VersionRecord RECORD =
      new VersionRecord(
          "a",
          1,
          null,
          "load",
          Instant.EPOCH,
          "",
          Map.of("n", "x".repeat(HistoryBudget.MAX_NOTE_LENGTH / MAX_RECORD_COUNT - 1)));

  private final HistoryBudget budget = new HistoryBudget();

  @Test
  void refusesAnOversizedPageAndReleasesItsCharge() {
    assertThatThrownBy(() -> readRecords(MAX_RECORD_COUNT + 1))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_ARGUMENT);
    assertThat(readRecords(MAX_RECORD_COUNT)).isEqualTo(MAX_RECORD_COUNT);
  }

  @Test
  void concurrentPagesShareTheBudget() {
    var _ =
        budget.runRead(onRecord -> {
          int recordCount = chargeRecords(onRecord, MAX_RECORD_COUNT);
          assertThatThrownBy(() -> readRecords(1))
              .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
          return recordCount;
        });
    assertThat(readRecords(1)).isOne();
  }

  @Test
  void queuesRequestsUpToTheLimitAndRefusesTheNext() throws Exception {
    var gate = new CompletableFuture<Boolean>();
    var requests = new ExecutorCompletionService<Boolean>(Thread::startVirtualThread);
    for (int i = 0; i <= HistoryBudget.MAX_REQUEST_COUNT; i++) {
      var _ = requests.submit(() -> budget.runRead(_ -> gate.join()));
    }
    assertThat(requests.take().exceptionNow())
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);

    gate.complete(true);
    for (int i = 0; i < HistoryBudget.MAX_REQUEST_COUNT; i++) {
      assertThat(requests.take().get()).isTrue();
    }
  }

  private int readRecords(int recordCount) {
    return budget.runRead(onRecord -> chargeRecords(onRecord, recordCount));
  }

  private static int chargeRecords(Consumer<VersionRecord> onRecord, int recordCount) {
    for (int i = 0; i < recordCount; i++) {
      onRecord.accept(RECORD);
    }
    return recordCount;
  }
}
