package io.roost.reader.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.HostPort;
import io.roost.storage.store.InMemoryObjectStore;
import org.junit.jupiter.api.Test;

final class PlannerLeaseTest {
  private static final Registration FIRST = new Registration(new HostPort("localhost", 1), 1);
  private static final Registration SECOND = new Registration(new HostPort("localhost", 2), 2);

  private long secondClockMillis = 1_000_000;
  private final InMemoryObjectStore store = new InMemoryObjectStore();
  private final PlannerLease first = new PlannerLease(store, FIRST, () -> 1_000_000);
  private final PlannerLease second = new PlannerLease(store, SECOND, () -> secondClockMillis);

  @Test
  void passesOnlyWhenItIsExpiredAndItsHolderIsUnreachable() {
    assertThat(first.findPlanner(true, null)).contains(FIRST);
    assertThat(second.findPlanner(true, FIRST)).contains(FIRST);

    secondClockMillis += 3_600_000;
    assertThat(second.findPlanner(true, null)).contains(FIRST);
    assertThat(second.findPlanner(true, FIRST)).contains(FIRST);
    secondClockMillis += PlannerLease.RENEWAL_TIMEOUT.toMillis() - 1;
    assertThat(second.findPlanner(true, FIRST)).contains(FIRST);
    assertThat(first.findPlanner(false, null)).as("without a majority").contains(FIRST);
    secondClockMillis++;
    assertThat(second.findPlanner(true, null)).contains(FIRST);
    assertThat(second.findPlanner(true, FIRST)).contains(SECOND);
    assertThat(first.findPlanner(true, null)).as("despite the clock skew").contains(SECOND);
  }

  @Test
  void isNotRewrittenWhileItsHolderIsReachable() {
    assertThat(second.findPlanner(true, null)).contains(SECOND);
    String etag = store.get(PlannerLease.KEY).orElseThrow().etag();

    secondClockMillis += 3_600_000;
    assertThat(first.findPlanner(true, null)).contains(SECOND);
    assertThat(second.findPlanner(true, null)).contains(SECOND);

    assertThat(store.get(PlannerLease.KEY).orElseThrow().etag()).isEqualTo(etag);
  }

  @Test
  void staysWithAnUnreachableHolderThatAnswersRequests() {
    for (int round = 0; round < 5; round++) {
      assertThat(first.findPlanner(true, null)).contains(FIRST);
      secondClockMillis += PlannerLease.RENEWAL_TIMEOUT.toMillis();
      assertThat(second.findPlanner(true, FIRST)).contains(FIRST);
    }
  }

  @Test
  void passesAtOnceAfterARelease() {
    assertThat(first.findPlanner(true, null)).contains(FIRST);
    first.release();

    assertThat(second.findPlanner(true, FIRST)).contains(SECOND);
  }
}
