package io.roost.storage.gc;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.storage.StorageFixture;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.StoreException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Collections with more segments than one of them audits. */
class LargeCollectionTest extends StorageFixture {
  private static final int SEGMENT_COUNT = GarbageCollector.MAX_AUDIT_COUNT + 200;

  @Test
  void marksNeedNoPointerAndKeepTheRetentionTime() {
    var readCount = new AtomicInteger();
    GarbageCollector counting =
        createCollector(
            interceptAll(
                Operation.GET,
                "pointers/",
                request -> {
                  readCount.incrementAndGet();
                  return request.get();
                }));
    for (int version = 1; version <= 2; version++) {
      for (int index = 0; index < SEGMENT_COUNT; index++) {
        publisher.publishSegment("s" + index, IdSet.of(version));
      }
    }

    counting.collectGarbage();
    assertThat(readCount).hasValue(GarbageCollector.MAX_AUDIT_COUNT);
    assertThat(listKeys("gc/")).hasSize(SEGMENT_COUNT);

    time.sleep(CollectorOptions.DEFAULT.retention());
    counting.collectGarbage();
    assertThat(listKeys("data/")).hasSize(2 * SEGMENT_COUNT);

    time.sleep(Duration.ofMinutes(1));
    counting.collectGarbage();
    assertThat(listKeys("data/")).hasSize(SEGMENT_COUNT).allMatch(key -> key.contains("/2-"));

    readCount.set(0);
    assertThat(counting.collectGarbage().problems()).isEmpty();
    assertThat(readCount).hasValue(GarbageCollector.MAX_AUDIT_COUNT);
    assertThat(listKeys("gc/")).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void aNewCollectorReachesEveryIdleSegmentWhoseLifetimeHasEnded(int collectionCount) {
    IntStream.range(0, SEGMENT_COUNT)
        .forEach(index -> publisher.publishSegment("s" + index, IdSet.of(1)));
    for (int index = 0; index < 100; index++) {
      Duration expireAfter = Duration.ofDays(index % 2 == 0 ? 0 : 1);
      Duration updateRetention = Duration.ofDays(index % 2 == 0 ? 1 : 0);
      publisher.updatePolicy(
          "s" + index,
          policy -> policy.withChanges(null, null, null, updateRetention, expireAfter));
      publisher.addIds("s" + index, IdSet.of(2), LoadOptions.DEFAULT);
    }
    // The second collection deletes the replaced versions, after which every segment is idle.
    runCollections(collectionCount);
    time.sleep(Duration.ofDays(2));

    assertThat(createCollector(store).collectGarbage().actions())
        .filteredOn(action ->
            action.kind() == CollectorAction.Kind.DELETE_UPDATE_IDS
                || action.kind() == CollectorAction.Kind.EXPIRE_SEGMENT)
        .hasSize(100);
    runCollections(3);
    assertThat(listKeys("gc/")).isEmpty();
  }

  @Test
  void throttlingLowersTheRequestLimitUntilItEnds() {
    var isThrottled = new AtomicBoolean(true);
    var yielding =
        new YieldingStore(
            interceptAll(
                Operation.GET,
                "",
                request -> {
                  if (isThrottled.get()) {
                    throw new StoreException(StoreException.Kind.THROTTLED, "injected SlowDown");
                  }
                  return request.get();
                }));

    assertFails(ErrorCode.STORE_UNAVAILABLE, () -> yielding.get("a"));
    assertThat(yielding.getLimit()).isEqualTo(YieldingStore.INITIAL_LIMIT / 2);
    for (int count = 0; count < 10; count++) {
      assertFails(ErrorCode.STORE_UNAVAILABLE, () -> yielding.get("a"));
    }
    assertThat(yielding.getLimit()).isEqualTo(YieldingStore.MIN_LIMIT);

    isThrottled.set(false);
    IntStream.range(0, 200_000).forEach(_ -> yielding.get("a"));
    assertThat(yielding.getLimit()).isEqualTo(YieldingStore.MAX_LIMIT);
  }
}
