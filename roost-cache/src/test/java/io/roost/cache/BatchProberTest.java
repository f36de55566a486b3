package io.roost.cache;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.placement.SegmentLoad;
import io.roost.storage.SegmentVersion;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;

class BatchProberTest {
  private final CacheFixture fixture = new CacheFixture(16 << 20, 4 << 20);
  private final BatchProber prober = fixture.cache.createProber();
  private final byte[] results = new byte[BatchProber.MAX_ID_COUNT];

  @Test
  void agreesWithRoaringBitmapOnEveryFormOfPageAndOrderOfIds() {
    for (int seed = 1; seed <= 300; seed++) {
      var random = new SplittableRandom(seed);
      RoaringBitmap expected = CacheFixture.createMixedSet(random);
      int[] members = expected.toArray();
      SegmentVersion version = fixture.addObject("s" + seed, 1, members);
      for (int batch = 0; batch < 20; batch++) {
        int[] ids = generateIds(random, members);
        prober.probeIds(version, ids, ids.length, results, true);
        for (int i = 0; i < ids.length; i++) {
          if (results[i] != fixture.cache.probe(version, ids[i])
              || (results[i] != SegmentCache.NOT_CACHED
                  && (results[i] == SegmentCache.PRESENT) != expected.contains(ids[i]))) {
            throw new AssertionError(
                "seed %d, id %d: %d, singly %d"
                    .formatted(seed, ids[i], results[i], fixture.cache.probe(version, ids[i])));
          }
        }
        // Later batches find more and more pages.
        Arrays.stream(ids).limit(4L << (batch / 3)).forEach(id -> fixture.checkId(version, id));
      }
      fixture.cache.onDelete(version.segment());
      fixture.runTasks();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void countsEveryProbeOfABusyVersion(boolean isAscending) {
    int[] members = IntStream.range(0, 200_000).map(i -> 50 * i).toArray();
    SegmentVersion version = fixture.addObject("s", 1, members);
    IntStream.range(0, 200).forEach(i -> fixture.checkId(version, members[1000 * i]));
    var random = new SplittableRandom(1);
    long reportedCount = 0;
    for (int tick = 0; tick < 200; tick++) {
      int[] ids =
          isAscending
              ? Arrays.copyOfRange(members, 1000 * tick, 1000 * tick + 1000)
              : random.ints(1000, 0, 10_000_000).toArray();
      prober.probeIds(version, ids, ids.length, results, true);
      fixture.runMaintenance();
      var loads = fixture.cache.drainLoad();
      fixture.runTasks();
      reportedCount += loads.resultNow().stream().mapToLong(SegmentLoad::probeCount).sum();
    }
    // The first two reports count a batch as one probe.
    assertThat(reportedCount).isEqualTo(200 + 2 + 198 * 1000);
  }

  @Test
  void busyVersionGivesNoAnswerFromMemoryThatAnotherHasTaken() {
    int[] members = IntStream.range(0, 1 << 20).map(i -> 20 * i).toArray();
    SegmentVersion busy = fixture.addObject("busy", 1, members);
    int[] ids = new SplittableRandom(1).ints(1000, 0, members.length).map(i -> 20 * i).toArray();
    Arrays.stream(ids).forEach(id -> fixture.checkId(busy, id));
    for (int tick = 0; tick < 50; tick++) {
      prober.probeIds(busy, ids, ids.length, results, true);
      fixture.runMaintenance();
    }
    assertThat(Arrays.copyOf(results, ids.length)).containsOnly(SegmentCache.PRESENT);

    fixture.cache.setMemoryLimit(0);
    fixture.runTasks();
    fixture.cache.setMemoryLimit(Long.MAX_VALUE);
    SegmentVersion other =
        fixture.addObject("other", 1, Arrays.stream(members).map(id -> id + 1).toArray());
    Arrays.stream(ids).forEach(id -> fixture.checkId(other, id));

    prober.probeIds(busy, ids, ids.length, results, true);
    assertThat(Arrays.copyOf(results, ids.length)).doesNotContain(SegmentCache.ABSENT);
  }

  /** Returns members and their neighbours: shuffled, ascending, or in stretches of both. */
  private static int[] generateIds(SplittableRandom random, int[] members) {
    int[] ids = new int[random.nextInt(1, BatchProber.MAX_ID_COUNT + 1)];
    for (int i = 0; i < ids.length; ) {
      int rank = random.nextInt(members.length);
      int kind = random.nextInt(5);
      int end = Math.min(ids.length, i + (1 << random.nextInt(10)));
      for (int step = 0; i < end; i++, step++) {
        ids[i] =
            switch (kind) {
              case 0 -> random.nextInt();
              case 1 -> members[random.nextInt(members.length)] + random.nextInt(-1, 2);
              case 2 -> members[(rank + step) % members.length];
              case 3 -> members[rank] + step - 3;
              default -> members[rank] ^ random.nextInt(1 << 16);
            };
      }
    }
    return ids;
  }
}
