package io.roost.query.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.query.admission.Budget.Reservation;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class BudgetTest {
  private final Budget root = new Budget("root", 2000);
  private final Budget budget = root.addChild("pages", 1600);

  @Test
  void reservesHeadroomForLightClients() {
    Reservation heavy = budget.reserveBytes("heavy", 1400);
    assertThat(heavy.tryResize(1401)).isFalse();
    assertThat(budget.tryReserveBytes("heavy", 1)).isNull();
    assertThat(budget.tryReserveBytes("light", 101)).isNull();
    assertThat(budget.tryReserveBytes("light", 100)).isNotNull();
  }

  @Test
  void busyClientsConvergeToEqualShares() {
    Map<String, Queue<Reservation>> held = Map.of("a", new ArrayDeque<>(), "b", new ArrayDeque<>());
    for (int round = 0; round < 1000; round++) {
      // The first client offers ten times as many requests.
      for (String client : "aaaaaaaaaab".split("", 0)) {
        Optional.ofNullable(budget.tryReserveBytes(client, 10)).ifPresent(held.get(client)::add);
      }
      Optional.ofNullable(held.get(round % 2 == 0 ? "a" : "b").poll())
          .ifPresent(Reservation::close);
    }

    assertThat(held.get("b").size()).isBetween(65, 75);
  }

  @Test
  void parentBoundsItsChildren() {
    Reservation sibling = root.addChild("exports", 1600).reserveBytes("a", 1000);
    assertThatThrownBy(() -> budget.reserveBytes("b", 1001))
        .hasMessage("The budget pages has 0 of 1600 bytes in use: cannot reserve 1001 bytes");
    sibling.close();
    sibling.close();
    assertThat(root.getUsedBytes()).isZero();
    assertThat(budget.tryReserveBytes("b", 1001)).isNotNull();
  }
}
