package io.roost.storage.publish;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageFixture;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.store.InterceptingObjectStore;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A guard holds a base version in memory only after its caller could reserve that memory. */
class BaseMemoryTest extends StorageFixture {
  @Test
  void aRollbackAppliesThePolicyWithoutHoldingItsBase() {
    publisher.publishSegment("a", IdSet.of(0, 1, 99_999_980));
    publisher.publishSegment(
        "a", IdSet.of(IntStream.range(0, 5_000_000).map(index -> 20 * index).toArray()));
    publisher.updatePolicy("a", _ -> new SegmentPolicy(0.5, Duration.ZERO));
    List<Integer> bufferLengths = new ArrayList<>();
    var observed =
        new InterceptingObjectStore(store) {
          @Override
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            return request.get();
          }

          @Override
          public void getRange(String key, long offset, MemorySegment destination) {
            bufferLengths.add(((byte[]) destination.heapBase().orElseThrow()).length);
            super.getRange(key, offset, destination);
          }
        };

    assertThatThrownBy(
            () -> new Publisher(observed, environment).rollBackSegment("a", 1, LoadOptions.DEFAULT))
        .hasMessageContaining("would remove 4999998 of the 5000000 ids");
    assertThat(bufferLengths).hasSizeGreaterThan(3).allMatch(length -> length <= 4 << 20);
  }

  @Test
  void aPolicyThatIsSetDuringAReplacementReservesTheBase() {
    SegmentVersion base = publisher.publishSegment("a", IdSet.of(1, 2)).data();
    Load load = publisher.beginLoad("a", LoadOptions.DEFAULT);
    List<SegmentVersion> reserved = new ArrayList<>();
    load.setBeforeBaseDownload(reserved::add);
    publisher.updatePolicy("a", _ -> new SegmentPolicy(0.5, Duration.ZERO));

    load.publishIds(IdSet.of(1));

    assertThat(reserved).containsExactly(base);
  }
}
