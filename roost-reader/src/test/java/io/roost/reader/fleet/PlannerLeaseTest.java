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
    assertThat(second.findPlanner(true, FIRST)).contains(SECOND);
    assertThat(first.findPlanner(true, null)).as("despite the clock skew").contains(SECOND);
  }

  @Test
  void passesAtOnceAfterARelease() {
    assertThat(first.findPlanner(true, null)).contains(FIRST);
    first.release();

    assertThat(second.findPlanner(true, FIRST)).contains(SECOND);
  }
}
