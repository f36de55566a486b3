package io.roost.reader.fleet;

import static io.roost.reader.fleet.planner.FleetTimeouts.MESSAGE_TIMEOUT;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.HostPort;
import io.roost.storage.store.InMemoryObjectStore;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

final class PlannerLeaseTest {
  private static final Registration FIRST = new Registration(new HostPort("localhost", 1), 1);
  private static final Registration SECOND = new Registration(new HostPort("localhost", 2), 2);

  private long secondClockMillis = 1_000_000;
  private final InMemoryObjectStore store = new InMemoryObjectStore();
  private final FleetStore fleetStore = new FleetStore(store, Runnable::run, Runnable::run);
  private final Contender first = new Contender(FIRST, () -> 1_000_000);
  private final Contender second = new Contender(SECOND, () -> secondClockMillis);

  private final class Contender {
    private final Registration self;
    private final LongSupplier wallClockMillis;

    Contender(Registration self, LongSupplier wallClockMillis) {
      this.self = self;
      this.wallClockMillis = wallClockMillis;
    }

    /** Reads the lease, writes its update if there is one, and returns the holder. */
    Optional<Registration> findPlanner(boolean mayAcquire, Registration unreachable) {
      PlannerLease update =
          fleetStore.readLease().join().findUpdate(self, unreachable, wallClockMillis.getAsLong());
      if (mayAcquire && update != null) {
        fleetStore.writeLease(update).join();
      }
      return Optional.ofNullable(fleetStore.readLease().join().holder());
    }

    void release() {
      fleetStore.writeLease(fleetStore.readLease().join().createRelease(self)).join();
    }
  }

  @Test
  void passesOnlyWhenItIsExpiredAndItsHolderIsUnreachable() {
    assertThat(first.findPlanner(true, null)).contains(FIRST);
    assertThat(second.findPlanner(true, FIRST)).contains(FIRST);

    secondClockMillis += 3_600_000;
    assertThat(second.findPlanner(true, null)).contains(FIRST);
    assertThat(second.findPlanner(true, FIRST)).contains(FIRST);
    secondClockMillis += MESSAGE_TIMEOUT.toMillis() - 1;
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
      secondClockMillis += MESSAGE_TIMEOUT.toMillis();
      assertThat(second.findPlanner(true, FIRST)).contains(FIRST);
    }
  }

  @Test
  void passesAtOnceAfterARelease() {
    assertThat(first.findPlanner(true, null)).contains(FIRST);
    first.release();

    assertThat(second.findPlanner(true, null)).contains(SECOND);
  }

  @Test
  void passesAtOnceToALaterProcessAtTheSameAddress() {
    assertThat(first.findPlanner(true, null)).contains(FIRST);
    var restarted = new Registration(FIRST.address(), 3);
    assertThat(new Contender(restarted, () -> 1_000_000).findPlanner(true, null))
        .contains(restarted);
  }
}
