package io.roost.cache;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReservationBudgetTest {
  private static final int PAGE_BYTES = 8192;
  private static final int CAPACITY_PAGE_COUNT = 400;

  @Test
  void reservesHalfOfCacheUnderContinuousHints() {
    var budget = new ReservationBudget((long) CAPACITY_PAGE_COUNT * PAGE_BYTES);
    List<CachedPage> pages =
        IntStream.range(0, 2 * CAPACITY_PAGE_COUNT)
            .mapToObj(key -> new CachedPage(key, key, PAGE_BYTES, 1))
            .toList();
    for (int tick = 0; tick < 4 * Hints.RESERVATION_TICKS; tick++) {
      int reservedCount = 0;
      for (CachedPage page : pages) {
        budget.reservePage(page, tick);
        reservedCount += page.reservedUntilTick > tick ? 1 : 0;
      }
      assertThat(reservedCount).as("tick %d", tick).isEqualTo(CAPACITY_PAGE_COUNT / 2);
    }
  }
}
