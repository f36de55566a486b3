package io.roost.client.connection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CheckWindowTest {
  private static final int TIMEOUT_NANOS = 100;

  private final CheckWindow window = new CheckWindow();

  /** Each fills the window, and starts at the instant of its index. */
  private final List<Call<?>> checks =
      IntStream.range(0, 4)
          .<Call<?>>mapToObj(i -> TestCalls.createCheck(i, 10_000, i + TIMEOUT_NANOS, () -> true))
          .toList();

  @BeforeEach
  void addChecks() {
    assertThat(checks.stream().map(check -> window.add(check, check.requestId)))
        .containsExactly(true, false, false, false);
    assertThat(window.pollSendable(4)).isNull();
    window.remove(checks.get(0));
  }

  @Test
  void sendsHeldChecksInOrderAndSkipsCancelledOnes() {
    window.remove(checks.get(2));
    assertThat(window.pollSendable(10)).isSameAs(checks.get(1));
    assertThat(window.pollSendable(10)).isNull();

    window.remove(checks.get(1));
    assertThat(window.pollSendable(10)).isSameAs(checks.get(3));
  }

  @Test
  void sendsTheNewestFirstOnceTheOldestHasUsedHalfOfItsTimeout() {
    assertThat(window.pollSendable(60)).isSameAs(checks.get(3));
  }

  @Test
  void sendsNoExpiredCheck() {
    assertThat(window.pollSendable(3 + TIMEOUT_NANOS)).isNull();
  }

  @Test
  void reportsEachHeldCheckAsOverdueOnce() {
    assertThat(window.pollOverdue(2)).isSameAs(checks.get(1));
    assertThat(window.pollOverdue(2)).isSameAs(checks.get(2));
    assertThat(window.pollOverdue(2)).isNull();
  }
}
