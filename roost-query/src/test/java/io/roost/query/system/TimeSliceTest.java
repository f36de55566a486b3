package io.roost.query.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class TimeSliceTest {
  @Test
  void shortensOnlyTheCallingThreadsSlice() {
    long defaultNanos = TimeSlice.getSliceNanos();
    assumeTrue(defaultNanos > 0, "needs Linux 6.12");

    List<Long> ownAndChildNanos =
        callOnNewThread(() -> {
          TimeSlice.requestShortSlice();
          return List.of(TimeSlice.getSliceNanos(), callOnNewThread(TimeSlice::getSliceNanos));
        });

    assertThat(ownAndChildNanos).containsExactly(TimeSlice.SHORT_SLICE_NANOS, defaultNanos);
    assertThat(TimeSlice.getSliceNanos()).isEqualTo(defaultNanos);
  }

  private static <T> T callOnNewThread(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, Thread.ofPlatform()::start).join();
  }
}
