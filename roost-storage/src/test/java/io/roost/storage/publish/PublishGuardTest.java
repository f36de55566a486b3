package io.roost.storage.publish;

import static io.roost.storage.publish.LoadOptions.DEFAULT;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.SegmentObject;
import io.roost.protocol.ErrorCode;
import io.roost.storage.StorageFixture;
import io.roost.storage.metadata.SegmentPolicy;
import java.time.Duration;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class PublishGuardTest extends StorageFixture {
  @BeforeEach
  void publishBase() {
    publisher.publishSegment("opted-out", createRange(0, 100));
  }

  @Test
  void emptySetNeedsAllowEmpty() {
    assertFails(ErrorCode.GUARD_REFUSED, () -> publisher.publishSegment("opted-out", IdSet.of()));

    assertThat(
            publisher.publishSegment("opted-out", IdSet.of(), DEFAULT.withAllowEmpty(true)).notes())
        .containsKey("allow_empty");
  }

  @Test
  void limitCountsRemovedIdsEvenIfTheSetGrows() {
    setMaxRemovedShare(0.29);

    assertFails(
        ErrorCode.GUARD_REFUSED, () -> publisher.publishSegment("opted-out", createRange(30, 999)));
    assertThat(publisher.publishSegment("opted-out", createRange(29, 999)).version()).isEqualTo(2);
  }

  @Test
  void policyBindsDeleteAndRollbackUnlessOverridden() {
    setMaxRemovedShare(0);
    publisher.publishSegment("opted-out", createRange(0, 101));

    assertFails(ErrorCode.GUARD_REFUSED, () -> publisher.rollBackSegment("opted-out", 1, DEFAULT));
    assertFails(ErrorCode.GUARD_REFUSED, () -> publisher.deleteSegment("opted-out", DEFAULT));
    assertThat(publisher.deleteSegment("opted-out", DEFAULT.withOverridePolicy(true)).notes())
        .containsKey("override_policy");
  }

  @Test
  void policyBindsALoadThatStartedEarlier() {
    Load load = publisher.beginLoad("opted-out", DEFAULT);
    setMaxRemovedShare(0);

    assertFails(ErrorCode.GUARD_REFUSED, () -> load.publishIds(createRange(1, 100)));
  }

  @Test
  void collectedBaseIsReportedAsAConflict() {
    setMaxRemovedShare(0);
    Load load = publisher.beginLoad("opted-out", DEFAULT);
    publisher.publishSegment("opted-out", createRange(0, 101));
    runCollections(2);

    assertFails(ErrorCode.CONFLICT, () -> load.publishIds(createRange(0, 102)));
  }

  @Test
  void diffAgreesWithRoaringBitmap() {
    long seed = 20270108;
    Random random = new Random(seed);
    for (int round = 0; round < 50; round++) {
      int[] base = random.ints(1 << random.nextInt(16), 0, 1 << random.nextInt(10, 24)).toArray();
      int[] next = random.ints(1 << random.nextInt(16), 0, 1 << random.nextInt(10, 24)).toArray();
      RoaringBitmap baseBitmap = RoaringBitmap.bitmapOf(base);
      RoaringBitmap nextBitmap = RoaringBitmap.bitmapOf(next);

      assertThat(
              SetDiff.compute(
                  SegmentObject.encode(IdSet.of(base)), SegmentObject.encode(IdSet.of(next))))
          .as("seed %d, round %d", seed, round)
          .isEqualTo(
              new SetDiff(
                  RoaringBitmap.andNotCardinality(nextBitmap, baseBitmap),
                  RoaringBitmap.andNotCardinality(baseBitmap, nextBitmap)));
    }
  }

  private void setMaxRemovedShare(double share) {
    publisher.updatePolicy("opted-out", _ -> new SegmentPolicy(share, Duration.ZERO));
  }

  private static IdSet createRange(int start, int end) {
    return IdSet.of(IntStream.range(start, end).toArray());
  }
}
