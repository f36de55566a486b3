package io.roost.client.connection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PendingCallsTest {
  private final PendingCalls calls = new PendingCalls();
  private final List<Integer> reportedIds = new ArrayList<>();
  private boolean acceptsReports;

  private Call<?> addCall(int requestId, long deadlineNanos) {
    Call<?> call =
        TestCalls.createCheck(
            requestId, 1, deadlineNanos, () -> reportedIds.add(requestId) && acceptsReports);
    calls.add(call);
    return call;
  }

  @Test
  void ordersActiveCallsByDeadline() {
    Call<?> late = addCall(1, 60);
    Call<?> early = addCall(2, 5);
    assertThat(calls.findEarliest()).isSameAs(early);

    assertThat(calls.deactivate(early)).isTrue();
    assertThat(calls.deactivate(early)).isFalse();
    assertThat(calls.findEarliest()).isSameAs(late);
    assertThat(calls.find(2)).isSameAs(early);
    assertThat(calls.removeAll()).containsExactly(late);
  }

  @Test
  void repeatsFewReportsWhileCallsDeclineAndAllOnceTheyAccept() {
    List<Integer> requestIds = IntStream.range(0, 1000).boxed().toList();
    requestIds.forEach(requestId -> addCall(requestId, 1));
    calls.remove(addCall(1000, 1));
    calls.reportUnresponsive(false);
    assertThat(reportedIds).isEqualTo(requestIds);

    reportedIds.clear();
    addCall(1001, 1);
    calls.reportUnresponsive(false);
    assertThat(reportedIds).hasSizeLessThan(20).contains(1001);

    reportedIds.clear();
    acceptsReports = true;
    calls.reportUnresponsive(false);
    calls.reportUnresponsive(false);
    assertThat(reportedIds).hasSize(1001).doesNotHaveDuplicates();
  }

  @Test
  void keepsItsCallsWhenItShrinks() {
    Call<?> kept = addCall(0, 1);
    IntStream.range(1, 1000).mapToObj(id -> addCall(id, 0)).toList().forEach(calls::remove);

    assertThat(calls.shrinkCapacity()).isTrue();
    assertThat(calls.find(0)).isSameAs(kept);
    assertThat(calls.findEarliest()).isSameAs(kept);
  }
}
