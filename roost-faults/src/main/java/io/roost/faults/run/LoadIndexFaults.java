package io.roost.faults.run;

import io.roost.faults.load.TaskGroup;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Trace;
import io.roost.faults.update.UpdateLoad;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Damages the index of combined load ids. The harness never repairs it. */
record LoadIndexFaults(Testbed testbed, SplittableRandom random) {
  private static final Duration INTERVAL = Duration.ofSeconds(1);

  void startDamaging(TaskGroup tasks) {
    tasks.startLoop(
        "load-index-faults",
        INTERVAL,
        () -> {
          switch (random.nextInt(3)) {
            case 0 ->
                damageKeys(
                    "load-index-marker-deleted", "first-version", testbed.backups::deleteObject);
            case 1 -> damageKeys("load-index-deleted", "", testbed.backups::deleteObject);
            default ->
                damageKeys(
                    "load-index-corrupt", "", key -> testbed.backups.corruptObject(key, random));
          }
        });
  }

  private void damageKeys(String name, String keyPrefix, Consumer<String> damage)
      throws IOException, InterruptedException {
    String segment =
        UpdateLoad.UPDATE_SEGMENTS.get(random.nextInt(UpdateLoad.UPDATE_SEGMENTS.size()));
    damageKeys(segment, name, keyPrefix, damage);
  }

  void deleteFirstIndex() throws IOException, InterruptedException {
    damageKeys(
        UpdateLoad.UPDATE_SEGMENTS.getFirst(),
        "load-index-deleted",
        "",
        testbed.backups::deleteObject);
  }

  private void damageKeys(String segment, String name, String keyPrefix, Consumer<String> damage)
      throws IOException, InterruptedException {
    List<String> keys = testbed.backups.listKeys("history/" + segment + "/combined/" + keyPrefix);
    if (!keys.isEmpty()) {
      testbed.recordFault(
          name, Event.Effect.LOAD_INDEX_DAMAGE, Trace.ANY_READER, () -> keys.forEach(damage));
    }
  }
}
