package io.roost.storage.publish;

import static java.time.temporal.ChronoUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.storage.StorageFixture;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StoreClockTest extends StorageFixture {
  /** Reports whole seconds, with a round trip of 40 ms. */
  private final ObjectStore remoteStore =
      interceptAll(
          Operation.GET_STORE_TIME,
          "",
          request -> {
            time.sleep(Duration.ofMillis(20));
            Instant storeTime = ((Instant) request.get()).truncatedTo(SECONDS);
            time.sleep(Duration.ofMillis(20));
            return storeTime;
          });

  private final StoreClock clock = new StoreClock(remoteStore, environment);

  @ParameterizedTest
  @ValueSource(longs = {-86_400_001, 0, 1, 19, 480, 979, 999})
  void measurementBoundsTheTimeWithinTwoRoundTripsAndOneInterval(long offsetMillis) {
    storeClockOffset = Duration.ofMillis(offsetMillis);
    long nanos = time.nanoTime();
    long expectedMillis = store.getStoreTime().toEpochMilli();

    assertThat(clock.hadReached(expectedMillis + 1, nanos)).isFalse();
    assertThat(clock.hadReached(expectedMillis - 100, nanos)).isTrue();
    clock.refreshBounds();
    assertThat(clock.getMaxMillis(nanos)).isBetween(expectedMillis, expectedMillis + 100);
  }

  @ParameterizedTest
  @ValueSource(longs = {-5000, 5000})
  void boundsFollowAJump(long jumpMillis) {
    clock.refreshBounds();
    time.sleep(Duration.ofMinutes(1));
    storeClockOffset = Duration.ofMillis(jumpMillis);
    clock.refreshBounds();

    long expectedMillis = store.getStoreTime().toEpochMilli();
    assertThat(clock.getMaxMillis(time.nanoTime())).isBetween(expectedMillis, expectedMillis + 100);
  }

  @Test
  void versionWithoutAMeasurementWaitsForNothingAndHasNoBound() {
    var failing =
        new StoreClock(
            interceptAll(Operation.GET_STORE_TIME, "", _ -> throwTimeout()), environment);
    failing.awaitBounds(time.nanoTime() + 1);

    assertThat(failing.getMaxMillis(time.nanoTime())).isEqualTo(Long.MAX_VALUE);
  }
}
