package io.roost.storage.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.storage.metadata.EventTimeState;
import io.roost.storage.metadata.Events;
import java.util.BitSet;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PendingEventsTest {
  /** It takes under a second. With a pass over all events for each version, it takes hours. */
  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void aSmallVersionCostsNoPassOverALargeUpdate() {
    int[] ids = IntStream.range(0, 1_000_000).toArray();
    var pending =
        new PendingEvents(Events.of(ids, IntStream.of(ids).mapToLong(id -> 1L + id).toArray()));

    for (int id = 0; id < 200_000; id++) {
      pending.acceptEvents(Events.of(new int[] {id}, new long[] {2_000_000}));
    }

    assertThat(pending.getMinStamp(new EventTimeState(0, 0, 0, 0, 0))).isEqualTo(200_001);
  }

  @Test
  void exactlyTheSupersededEventsAreMarked() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 1000; round++) {
      Events pending = createEvents(random);
      Events recorded = createEvents(random);
      var indexes = new BitSet();

      pending.markSuperseded(recorded, indexes);

      assertThat(pending.dropIndexes(indexes))
          .usingRecursiveComparison()
          .isEqualTo(pending.selectEvents((id, stamp) -> stamp >= recorded.getStamp(id)));
    }
  }

  private static Events createEvents(SplittableRandom random) {
    int count = random.nextInt(12);
    return Events.of(random.ints(count, -4, 4).toArray(), random.longs(count, 1, 9).toArray());
  }
}
