package io.roost.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class CarrierPoolTest {
  @ParameterizedTest
  @ValueSource(longs = {0, 100_000, 50_000_000})
  void runsTasksThatWaitForEachOtherWhileCarriersExpire(long idleTimeoutNanos) throws Exception {
    Queue<Thread> carriers = new ConcurrentLinkedQueue<>();
    var pool =
        new CarrierPool(
            loop -> {
              Thread carrier = Thread.ofPlatform().daemon().unstarted(loop);
              carriers.add(carrier);
              return carrier;
            },
            idleTimeoutNanos);
    var barrier = new Phaser(4);

    for (int phase = 0; phase < 200; phase++) {
      for (int index = 0; index < 4; index++) {
        pool.execute(barrier::arriveAndAwaitAdvance);
      }
      assertThat(barrier.awaitAdvanceInterruptibly(phase)).isEqualTo(phase + 1);
    }

    for (Thread carrier : carriers) {
      carrier.join();
    }
  }

  @Test
  void recoversAfterTheSystemRefusesAThread() throws Exception {
    var isRefusing = new AtomicBoolean(true);
    var pool =
        new CarrierPool(
            loop ->
                new Thread(loop) {
                  @Override
                  public void start() {
                    if (isRefusing.getAndSet(false)) {
                      throw new OutOfMemoryError("unable to create native thread");
                    }
                    super.start();
                  }
                },
            0);
    var runCount = new AtomicInteger();

    assertThatThrownBy(() -> pool.execute(runCount::incrementAndGet))
        .isInstanceOf(OutOfMemoryError.class);

    assertThat(CompletableFuture.supplyAsync(runCount::incrementAndGet, pool).get()).isOne();
  }
}
