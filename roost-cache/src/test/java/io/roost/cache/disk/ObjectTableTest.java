package io.roost.cache.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

final class ObjectTableTest {
  private static final long LAST_ID = BlockRun.DIRECTORY_POSITION - 1;

  @Test
  void returnsTheRunsThatAMapDoes() {
    var table = new ObjectTable(64 << 10);
    Map<ObjectId, List<BlockRun>> expected = new HashMap<>();
    var random = new SplittableRandom(1);

    for (int i = 0; i < 50_000; i++) {
      var id = new ObjectId(random.nextInt(1500), random.nextInt(3));
      List<BlockRun> runs = random.nextInt(3) == 0 ? List.of() : createRuns(id, random);
      table.putRuns(id, runs, (byte) 0);
      expected.compute(id, (_, _) -> runs.isEmpty() ? null : runs);
    }

    Map<ObjectId, List<BlockRun>> actual = new HashMap<>();
    table.forEachObject(
        () -> 255,
        object -> actual.put(object.getId(), table.findObject(object.getId()).getRuns()));
    assertThat(actual).isEqualTo(expected).hasSize(table.getObjectCount());
    Set<ObjectId> lowRanked = new HashSet<>();
    table.forEachObject(() -> 99, object -> lowRanked.add(object.getId()));
    expected.values().removeIf(runs -> runs.stream().allMatch(run -> run.rank() > 99));
    assertThat(lowRanked).isEqualTo(expected.keySet());
    table.forEachObject(() -> 255, object -> table.putRuns(object.getId(), List.of(), (byte) 0));
    assertThat(table.getObjectCount()).isZero();
    assertThat(table.getHeapShare()).isZero();
  }

  @Test
  void aSmallObjectWithItsDirectoryTakesUnder40Bytes() {
    var table = new ObjectTable(1 << 20);
    var directory =
        new BlockRun(7, BlockRun.DIRECTORY_POSITION, BlockRun.DIRECTORY_POSITION + 99, 42, 1, 150);

    table.putRuns(
        new ObjectId(1, 7), List.of(new BlockRun(7, 0, LAST_ID, 10, 32, 190), directory), (byte) 0);

    assertThat(table.getHeapShare()).isLessThan(40.0 / (1 << 20));
  }

  @Test
  void aLookupDuringChangesFindsAStableObjectAndNeverAnotherOnesRuns() {
    // All objects share one bucket, and two take turns in one entry.
    var table = new ObjectTable(100);
    putObject(table, 0);
    var isDone = new AtomicBoolean();
    var lookups =
        CompletableFuture.runAsync(() -> {
          while (!isDone.get()) {
            assertThat(table.findObject(new ObjectId(0, 0))).isNotNull();
            DiskObject object = table.findObject(new ObjectId(0, 1));
            assertThat(object == null ? 1 : object.getRuns().getFirst().firstBlock()).isOne();
          }
        });

    for (int i = 0; i < 2_000_000 && !lookups.isDone(); i++) {
      putObject(table, 1 + i % 2);
      table.putRuns(new ObjectId(0, 1 + i % 2), List.of(), (byte) 0);
    }

    isDone.set(true);
    lookups.join();
  }

  private static void putObject(ObjectTable table, int number) {
    table.putRuns(
        new ObjectId(0, number), List.of(new BlockRun(number, 0, LAST_ID, number, 1, 0)), (byte) 0);
  }

  /** Each field is at times just beyond what an inline entry can hold. */
  private static List<BlockRun> createRuns(ObjectId id, SplittableRandom random) {
    var ids =
        new BlockRun(
            id.objectHash() + random.nextInt(9) / 8,
            random.nextInt(9) / 8,
            LAST_ID - random.nextInt(9) / 8,
            random.nextInt(1 << 30),
            random.nextInt(140),
            random.nextInt(256));
    var directory =
        new BlockRun(
            id.objectHash(),
            BlockRun.DIRECTORY_POSITION,
            BlockRun.DIRECTORY_POSITION + random.nextInt(2500),
            ids.getEndBlock() + random.nextInt(9) / 8,
            1 + random.nextInt(9) / 8,
            random.nextInt(256));
    return List.of(List.of(ids), List.of(directory), List.of(ids, directory))
        .get(random.nextInt(3));
  }
}
