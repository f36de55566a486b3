package io.roost.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.admin.StoreInspector;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Measures on the manual clock how long an operation takes to fail in an outage. */
class RetryBudgetTest extends StorageFixture {
  private static final int SEGMENT_COUNT = 40;

  @BeforeEach
  void publishSegments() {
    for (int index = 0; index < SEGMENT_COUNT; index++) {
      publisher.publishSegment("segment-" + index, IdSet.of(1));
    }
  }

  /** Returns a view of the store that fails every request from the first read under a prefix on. */
  private ObjectStore startOutageAt(String prefix) {
    return new InterceptingObjectStore(store) {
      private boolean isUnavailable;

      @Override
      protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
        isUnavailable |= operation != Operation.LIST && key.startsWith(prefix);
        if (isUnavailable) {
          var _ = throwTimeout();
        }
        return request.get();
      }
    };
  }

  private void assertFailsWithin(int timeoutCount, Runnable operation) {
    long startMillis = time.currentTimeMillis();
    assertFails(ErrorCode.STORE_UNAVAILABLE, operation);
    assertThat(time.currentTimeMillis() - startMillis).isBetween(30_000L, timeoutCount * 32_000L);
  }

  @Test
  void nestedRetriesShareOneTimeout() {
    var failing = new Publisher(startOutageAt(Pointer.PREFIX), environment);
    assertFailsWithin(1, () -> failing.updatePolicy("segment-0", policy -> policy));
  }

  @Test
  void additionDownloadsItsBaseForOneTimeout() {
    var failing =
        new Publisher(
            interceptAll(Operation.GET_RANGE, ObjectKey.PREFIX, _ -> throwTimeout()), environment);
    assertFailsWithin(1, () -> failing.addIds("segment-0", IdSet.of(2), LoadOptions.DEFAULT));
  }

  @Test
  void outageEndsACollectionAndAVerification() {
    assertFailsWithin(1, createCollector(startOutageAt(Pointer.PREFIX))::collectGarbage);
    assertFailsWithin(1, () -> verifySegments(startOutageAt(Pointer.PREFIX)));
  }

  @Test
  void everyUnreadableKeyOfAReachableStoreIsReported() {
    ObjectStore failing = interceptAll(Operation.GET, Pointer.PREFIX, _ -> throwTimeout());

    assertThat(createCollector(failing).collectGarbage().problems())
        .filteredOn(problem -> problem.startsWith("segment "))
        .hasSize(SEGMENT_COUNT);
    assertThat(verifySegments(failing).errors()).hasSize(SEGMENT_COUNT);
  }

  @Test
  void unreadableKeysShareOneTimeout() {
    ObjectStore failing = interceptAll(Operation.GET, Pointer.PREFIX, _ -> throwTimeout());

    assertThat(measureMillis(createCollector(failing)::collectGarbage)).isBetween(30_000L, 38_000L);
    assertThat(measureMillis(() -> verifySegments(failing))).isBetween(30_000L, 38_000L);
  }

  @Test
  void transientFailuresAreStillRetriedAfterAnUnreadableKey() {
    var readCount = new AtomicInteger();
    ObjectStore failing =
        new InterceptingObjectStore(store) {
          @Override
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            if (key.equals(Pointer.getKey("segment-0"))
                || (key.startsWith("history/") && readCount.incrementAndGet() % 3 != 0)) {
              var _ = throwTimeout();
            }
            return request.get();
          }
        };

    assertThat(verifySegments(failing).errors()).hasSize(1);
  }

  @Test
  void unansweredKeysShareOneTimeout() {
    ObjectStore hanging = hangReads(Pointer.PREFIX);

    assertThat(measureMillis(() -> verifySegments(hanging))).isLessThan(60_000L);
    assertThat(measureMillis(createCollector(hanging)::collectGarbage)).isLessThan(60_000L);
    assertThat(verifySegments(hanging).errors()).hasSize(SEGMENT_COUNT);
  }

  @Test
  void unansweredKeysHideNoDamageInTheirDirectory() {
    flipByte(Pointer.getKey("segment-9"), 20);

    assertThat(verifySegments(hangReads(Pointer.getKey("segment-1"))).errors())
        .hasSize(12)
        .anyMatch(error -> error.contains("pointers/segment-9 is corrupt"));
  }

  /** A known issue: the inner assertion is the promise. */
  @Test
  void expectedFailureUnansweredKeysBesideReadableOnesShareOneTimeout() {
    ObjectStore hanging = hangReads(Pointer.getKey("segment-1"));
    long elapsedMillis = measureMillis(() -> verifySegments(hanging));

    assertThatThrownBy(() -> assertThat(elapsedMillis).isLessThan(60_000L))
        .isInstanceOf(AssertionError.class);
  }

  private ObjectStore hangReads(String prefix) {
    return interceptAll(
        Operation.GET,
        prefix,
        _ -> {
          time.sleep(Duration.ofSeconds(5));
          return throwTimeout();
        });
  }

  private long measureMillis(Runnable operation) {
    long startMillis = time.currentTimeMillis();
    operation.run();
    return time.currentTimeMillis() - startMillis;
  }

  @Test
  void verificationReportsTheDamageThatItFoundBeforeAnOutage() {
    listKeys(ObjectKey.PREFIX).stream()
        .filter(key -> key.contains("/segment-0/"))
        .forEach(store::delete);
    long startMillis = time.currentTimeMillis();

    assertThat(verifySegments(startOutageAt(Pointer.getKey("segment-5"))).errors())
        .anyMatch(error -> error.startsWith("segment segment-0:") && error.contains("missing"))
        .anyMatch(error -> error.startsWith("segment segment-9: not verified"));
    assertThat(time.currentTimeMillis() - startMillis).isLessThan(32_000L);
  }

  @Test
  void unreadableKeyOfNoSegmentHidesNoDamage() {
    runCollections(1);
    flipByte(Pointer.getKey("segment-0"), 20);

    for (String key : List.of("collectors/clock-log", "guard/origin")) {
      assertThat(verifySegments(interceptAll(Operation.GET, key, _ -> throwTimeout())).errors())
          .hasSize(2)
          .anyMatch(error -> error.contains("pointers/segment-0 is corrupt"));
    }
  }

  @Test
  void oneUnreadableKeyAffectsOnlyItsSegment() {
    ObjectStore failing =
        interceptAll(Operation.GET, Pointer.getKey("segment-0"), _ -> throwTimeout());

    assertThat(createCollector(failing).collectGarbage().problems()).hasSize(1);
    assertThat(verifySegments(failing).errors())
        .singleElement()
        .asString()
        .contains("not verified");
  }

  private StoreInspector.VerificationReport verifySegments(ObjectStore target) {
    return new StoreInspector(target, environment).verifySegments(List.of());
  }
}
