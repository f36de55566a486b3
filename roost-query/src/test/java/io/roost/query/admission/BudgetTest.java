package io.roost.query.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.query.admission.Budget.Reservation;
import org.junit.jupiter.api.Test;

class BudgetTest {
  private final Budget root = new Budget("root", 2000, 100);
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
