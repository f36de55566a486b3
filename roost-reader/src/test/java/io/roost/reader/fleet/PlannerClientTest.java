package io.roost.reader.fleet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.LoadReport;
import io.roost.reader.fleet.planner.MemberStatus;
import io.roost.storage.store.InMemoryObjectStore;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** This reader's clock is an hour ahead, and the planner answers no request for a renewal. */
final class PlannerClientTest {
  private static final Registration PLANNER = new Registration(new HostPort("localhost", 1), 1);
  private static final long RENEWAL_TIMEOUT_SECONDS = PlannerLease.RENEWAL_TIMEOUT.toSeconds();
  private static final Member MEMBER = new Member("self", new HostPort("localhost", 2), 2, "");
  private static final Registration SELF = Registration.of(MEMBER);
  private static final ReportMessage REPORT =
      new ReportMessage(
          new MemberStatus(MEMBER, false, false, 1 << 20, 0, List.of()),
          new LoadReport(List.of(), Map.of()),
          List.of(),
          0);

  private long elapsedSeconds;
  private ErrorCode reportError = ErrorCode.CONFLICT;
  private final InMemoryObjectStore store = new InMemoryObjectStore();
  private final PlannerLease plannerLease = new PlannerLease(store, PLANNER, () -> 1_000_000);
  private final PlannerClient client =
      new PlannerClient(
          new MemberRegistry(store, SELF, () -> 0),
          new PlannerLease(store, SELF, () -> 4_600_000 + 1000 * elapsedSeconds),
          (_, _) -> CompletableFuture.failedFuture(new RoostException(reportError, "injected")),
          () -> TimeUnit.SECONDS.toNanos(elapsedSeconds),
          () -> {
            throw new IllegalStateException("started a planner");
          });

  @BeforeEach
  void giveLeaseToPlanner() {
    store.delete(PlannerLease.KEY);
    assertThat(plannerLease.findPlanner(true, SELF)).contains(PLANNER);
  }

  @Test
  void leavesTheLeaseWithAStartingPlannerForTenSeconds() {
    assertLeavesLease(12 + RENEWAL_TIMEOUT_SECONDS);
    assertTakesLease();
  }

  @Test
  void takesTheLeaseOfAnUnreachablePlannerOnlyAfterANewFailure() {
    reportError = ErrorCode.READER_UNAVAILABLE;
    assertLeavesLease(1 + RENEWAL_TIMEOUT_SECONDS);
    assertTakesLease();

    elapsedSeconds += 60;
    giveLeaseToPlanner();
    reportError = ErrorCode.CONFLICT;
    assertLeavesLease(10);
  }

  /** Sends {@code reportCount} reports, one a second. */
  private void assertLeavesLease(long reportCount) {
    for (int i = 0; i < reportCount; i++, elapsedSeconds++) {
      assertThat(client.sendReport(REPORT, Assignment.EMPTY)).isNull();
      assertThat(plannerLease.findPlanner(false, null)).contains(PLANNER);
    }
  }

  private void assertTakesLease() {
    assertThatThrownBy(() -> client.sendReport(REPORT, Assignment.EMPTY))
        .hasMessage("started a planner");
    assertThat(plannerLease.findPlanner(false, null)).contains(SELF);
  }
}
