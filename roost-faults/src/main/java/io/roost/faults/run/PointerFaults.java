package io.roost.faults.run;

import io.roost.faults.load.Commands;
import io.roost.faults.load.PublishLoad;
import io.roost.faults.load.QueryLoad;
import io.roost.faults.load.TaskGroup;
import io.roost.faults.model.Operand;
import io.roost.faults.model.Segment;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.Response;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/**
 * Restores, deletes or corrupts a pointer, lets publishers, collectors and readers find the damage,
 * and runs {@code roost repair}.
 *
 * <p>A pointer is damaged only while its version is acknowledged. An unacknowledged version may
 * have no other record, and no promise covers its loss.
 */
record PointerFaults(
    Testbed testbed, PublishLoad publishes, QueryLoad queries, SplittableRandom random) {
  /** More versions than a pointer's short history holds. */
  private static final int LONG_RESTORE_VERSION_COUNT = 10;

  /** Damage to segment 0 would hide why a forbidden request failed. */
  private static final int FIRST_DELETED_INDEX = 1;

  private static final int MAX_LOAD_COUNT = 20;

  List<FaultAction> listRestores() {
    return List.of(
        testbed.nameFault("pointer-restored-by-1", duration -> restorePointer(1, duration)),
        testbed.nameFault(
            "pointer-restored-by-10",
            duration -> restorePointer(LONG_RESTORE_VERSION_COUNT, duration)));
  }

  /** These use other segments than {@link #listRestores}, so one of each can be active at once. */
  List<FaultAction> listLosses() {
    return List.of(
        testbed.nameFault(
            "pointer-deleted", duration -> destroyPointer(testbed.backups::deleteObject, duration)),
        testbed.nameFault(
            "pointer-corrupt",
            duration ->
                destroyPointer(key -> testbed.backups.corruptObject(key, random), duration)));
  }

  /** Deletes a pointer at version 1, before publishing starts. Returns the rest of the fault. */
  TaskGroup.Task deleteFirstPointer() {
    Segment segment = Segment.ALL.get(FIRST_DELETED_INDEX);
    long startMicros = testbed.trace.getTimeMicros();
    testbed.backups.deleteObject(getKey(segment));
    FaultAction rebuildAndRepair =
        duration -> {
          rebuildCatalog();
          Thread.sleep(duration);
          repairPointer(segment, 0, startMicros);
        };
    return () ->
        testbed
            .nameFault("pointer-deleted-at-version-1", rebuildAndRepair)
            .injectFault(Testbed.TWO_COLLECTIONS_DURATION);
  }

  private Segment chooseSegment(int indexParity) {
    return Segment.ALL.get(
        (random.nextInt(FIRST_DELETED_INDEX + 1, Segment.HOT_COUNT) & ~1) | indexParity);
  }

  private static String getKey(Segment segment) {
    return "pointers/" + segment.name();
  }

  private void restorePointer(int versionCount, Duration duration)
      throws IOException, InterruptedException {
    Segment segment = chooseSegment(0);
    List<String> keys = List.of(getKey(segment));
    long restoredVersion;
    long startMicros;
    try (var _ = publishes.lockSegment(segment)) {
      restoredVersion = publishVersion(segment);
      Map<String, byte[]> backup = testbed.backups.copyObjects(keys);
      for (int index = 0; index < versionCount; index++) {
        publishVersion(segment);
      }
      startMicros = testbed.trace.getTimeMicros();
      testbed.backups.restoreObjects(keys, backup);
    }
    exposeDamage(duration);
    repairPointer(segment, restoredVersion, startMicros);
  }

  private void destroyPointer(Consumer<String> damage, Duration duration)
      throws IOException, InterruptedException {
    Segment segment = chooseSegment(1);
    long startMicros;
    try (var _ = publishes.lockSegment(segment)) {
      publishVersion(segment);
      startMicros = testbed.trace.getTimeMicros();
      damage.accept(getKey(segment));
    }
    exposeDamage(duration);
    repairPointer(segment, 0, startMicros);
  }

  private void exposeDamage(Duration duration) throws IOException, InterruptedException {
    if (random.nextBoolean()) {
      rebuildCatalog();
    }
    Thread.sleep(duration);
  }

  /**
   * The command may fail because of the damage. Queries show whether the catalog is still right.
   */
  private void rebuildCatalog() throws IOException, InterruptedException {
    testbed.commands.runCommand(List.of("rebuild-catalog"), Commands.TIMEOUT);
  }

  /**
   * Publishes on {@code staleVersion}, which the damaged pointer shows, and then repairs the
   * pointer. Afterwards publishes must succeed and every reader must answer.
   */
  private void repairPointer(Segment segment, long staleVersion, long damageStartMicros)
      throws IOException, InterruptedException {
    publishes.replaceVersion(segment, staleVersion, random);
    Response response = testbed.commands.retryCommand(List.of("repair", segment.name()));
    long endMicros = testbed.trace.getTimeMicros();
    testbed.trace.writeEvent(
        new Event.PointerDamage(segment.index(), damageStartMicros, endMicros));
    if (response.outcome() != Outcome.SUCCESS) {
      testbed.trace.writeEvent(
          new Event.Crash("repair " + segment.name(), endMicros, response.toString()));
      return;
    }
    queries.readFromEachReader(new Operand(segment, Operand.Constraint.NONE, 0));
    try (var _ = publishes.lockSegment(segment)) {
      publishVersion(segment);
    }
  }

  /** Publishes until a version is acknowledged, and returns the segment's version. */
  private long publishVersion(Segment segment) throws InterruptedException {
    for (int loadCount = 1; ; loadCount++) {
      long baseVersion = publishes.getPublishedVersions().get(segment.index());
      Response response = publishes.replaceVersion(segment, baseVersion, random);
      if (response.outcome() == Outcome.SUCCESS) {
        return response.value();
      }
      if (loadCount == MAX_LOAD_COUNT) {
        testbed.trace.writeEvent(
            new Event.Crash(
                "publish " + segment.name(), testbed.trace.getTimeMicros(), response.toString()));
        return baseVersion;
      }
    }
  }
}
