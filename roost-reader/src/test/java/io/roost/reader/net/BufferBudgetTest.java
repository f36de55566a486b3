package io.roost.reader.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.RoostException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BufferBudgetTest {
  private final AtomicLong nanos = new AtomicLong();
  private final BufferBudget budget = new BufferBudget(1000, nanos::get);
  private final List<PartialRequest> requests =
      Stream.generate(PartialRequest::new).limit(4).toList();
  private final List<Integer> evictedIndexes = new ArrayList<>();

  @BeforeEach
  void interleaveThreeRequests() {
    for (int index = 0; index < 9; index++) {
      requests.get(index % 3).receiveBytes(100);
    }
  }

  @Test
  void evictsNewestLargeRequestWhileOlderOnesReceiveInput() {
    requests.get(3).receiveBytes(200);
    assertThat(evictedIndexes).containsExactly(2);
  }

  @Test
  void evictsOldestRequestAfterOthersTookHalfOfBudget() {
    requests.get(3).receiveBytes(400);
    assertThat(evictedIndexes).containsExactly(0);
  }

  @Test
  void evictsOldestRequestAfterTimeoutDespiteInput() {
    nanos.set(TimeUnit.SECONDS.toNanos(6));
    requests.get(0).receiveBytes(1);
    requests.get(3).receiveBytes(200);
    assertThat(evictedIndexes).containsExactly(0);
  }

  @Test
  void evictsNothingIfVictimHasReleasedItsBytes() {
    requests.get(2).byteCount = 0;
    requests.get(3).receiveBytes(200);
    assertThat(evictedIndexes).isEmpty();
  }

  private final class PartialRequest implements BufferBudget.Owner {
    private long byteCount;

    void receiveBytes(long receivedBytes) {
      byteCount += receivedBytes;
      budget.setCharge(this, byteCount, false);
    }

    @Override
    public long getRetainedBytes() {
      return byteCount;
    }

    @Override
    public boolean isReceivingLargeRequest() {
      return true;
    }

    @Override
    public long evict(RoostException error) {
      evictedIndexes.add(requests.indexOf(this));
      return 0;
    }
  }
}
