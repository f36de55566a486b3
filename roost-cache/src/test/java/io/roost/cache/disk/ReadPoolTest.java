package io.roost.cache.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReadPoolTest {
  /** The tests of the disk tier stop its clock, so the speed of their disk changes no result. */
  @ParameterizedTest
  @CsvSource({"0, false", "49, false", "50, true"})
  void aStallCancelsAReadOnceThePoolsClockHasPassedItsTimeout(long millis, boolean isExpected) {
    var nanoTime = new AtomicLong();
    var pool = new ReadPool<ReadPool.Read>(1, new FailureCounter(Path.of("cache")), nanoTime::get);
    var isCancelled = new AtomicBoolean();
    var wasCancelledByStall = new AtomicBoolean();
    pool.submitReads(
        List.of(
            new ReadPool.Read() {
              @Override
              void cancelRead() {
                isCancelled.set(true);
              }
            }),
        /* isCheck= */ true);

    pool.runWorker(
        1,
        _ -> 1,
        _ -> {
          nanoTime.addAndGet(millis * 1_000_000);
          pool.reportStall();
          wasCancelledByStall.set(isCancelled.get());
          pool.close();
        });

    assertThat(wasCancelledByStall.get()).isEqualTo(isExpected);
  }
}
