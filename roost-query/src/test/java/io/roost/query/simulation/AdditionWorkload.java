package io.roost.query.simulation;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.CommittedBase;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.PendingUpdate;
import io.roost.storage.publish.Publisher;
import io.roost.storage.publish.UpdateBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Publishes batches of additions. Half of the load ids are repeated by any process at any time. */
final class AdditionWorkload {
  private final PromiseChecker checker;
  private final UpdateModel updates;
  private final RandomGenerator random;
  private final Consumer<String> eventCounter;
  private final Map<String, List<Integer>> sharedIdsBySegment = new HashMap<>();
  private final Map<String, Long> acknowledgedVersions = new HashMap<>();
  private int lastId = 1_000_000;

  AdditionWorkload(PromiseChecker checker, RandomGenerator random, Consumer<String> eventCounter) {
    this.checker = checker;
    this.updates = checker.getUpdateModel();
    this.random = random;
    this.eventCounter = eventCounter;
  }

  /**
   * Publishes one batch.
   *
   * @param bases by segment, the last commit of {@code publisher}. A writer uses one within
   *     milliseconds, but here it may be minutes old.
   */
  void publishBatch(Publisher publisher, String segment, Map<String, CommittedBase> bases) {
    Map<PendingUpdate, Integer> ids = new LinkedHashMap<>();
    List<Integer> sharedIds = sharedIdsBySegment.computeIfAbsent(segment, _ -> new ArrayList<>());
    Supplier<PendingUpdate> factory =
        () -> {
          int id = drawId(sharedIds);
          // No version has the id 0.
          long startVersion =
              updates.registerAddition(segment, "add-" + id, id, hasRemoval(id) ? id - 1 : 0);
          LoadOptions options =
              LoadOptions.DEFAULT
                  .withLoadId("add-" + id)
                  .withStartVersion(checker.wasDamaged(segment) ? null : startVersion);
          PendingUpdate addition =
              hasRemoval(id) && options.startVersion() == null
                  ? beginRemoval(publisher, segment, options, !sharedIds.contains(id))
                  : publisher.beginUpdate(segment, options, hasRemoval(id));
          addition.setChange(IdUpdate.of(IdSet.of(id), hasRemoval(id) ? IdSet.of(id - 1) : null));
          ids.put(addition, id);
          return addition;
        };
    UpdateBatch batch = publisher.createBatch(factory.get());
    CommittedBase base = bases.remove(segment);
    batch.setPipeline(base, next -> bases.put(segment, next));
    var attemptCount = new AtomicInteger();
    batch.publishUpdates(() -> {
      if (attemptCount.incrementAndGet() > 1) {
        eventCounter.accept("addition_rebased");
      }
      while (random.nextBoolean()) {
        PendingUpdate next = factory.get();
        if (!batch.tryAdd(next)) {
          ids.remove(next);
        }
      }
    });
    if (base != null) {
      eventCounter.accept(
          attemptCount.get() == 1 ? "pipelined_batch" : "pipelined_batch_outdated_or_failed");
    }
    ids.forEach((addition, id) -> checkResult(addition, id, sharedIds.contains(id)));
  }

  /**
   * Begins a removal with a default start, and repeats it with a start version if it is refused.
   *
   * @param isOnlyRun whether no other run of the load id can have recorded a start
   */
  private PendingUpdate beginRemoval(
      Publisher publisher, String segment, LoadOptions options, boolean isOnlyRun) {
    Consumer<Boolean> refusalCheck = updates.expectStartRefusal(segment, options.loadId());
    try {
      PendingUpdate update = publisher.beginUpdate(segment, options, true);
      if (isOnlyRun) {
        refusalCheck.accept(false);
      }
      return update;
    } catch (RoostException failure) {
      if (failure.getCode() != ErrorCode.PRECONDITION_REQUIRED) {
        throw failure;
      }
      refusalCheck.accept(true);
      eventCounter.accept("addition_precondition_required");
      Long startVersion = publisher.startLoad(segment, LoadOptions.DEFAULT).startVersion();
      return publisher.beginUpdate(segment, options.withStartVersion(startVersion), true);
    }
  }

  /** Such a load also removes the id of the previous load, so it may conflict. */
  private static boolean hasRemoval(int id) {
    return id % 5 == 0;
  }

  private int drawId(List<Integer> sharedIds) {
    if (!sharedIds.isEmpty() && random.nextInt(3) == 0) {
      return random.nextBoolean()
          ? sharedIds.getLast()
          : sharedIds.get(random.nextInt(sharedIds.size()));
    }
    lastId++;
    if (random.nextBoolean()) {
      sharedIds.add(lastId);
    }
    return lastId;
  }

  private void checkResult(PendingUpdate addition, int id, boolean isShared) {
    String loadId = "add-" + id;
    try {
      VersionRecord record = addition.awaitResult();
      checker.checkAcknowledgement(loadId, record);
      Long earlierVersion = acknowledgedVersions.put(loadId, record.version());
      checker.check(
          earlierVersion == null
              || earlierVersion == record.version()
              || updates.wasUndone(record.segment(), Math.min(earlierVersion, record.version())),
          "P3",
          loadId + " was acknowledged with two versions");
      if (!record.containsLoad(loadId)) {
        eventCounter.accept("addition_applied_again");
      }
      boolean isArchived =
          record.version() + Pointer.MAX_HISTORY_LENGTH
              < checker.getCommits(record.segment()).size();
      eventCounter.accept(
          record.loadId().equals(loadId)
              ? "addition_single"
              : earlierVersion != null && isArchived
                  ? "addition_repeated_from_index"
                  : "addition_combined");
    } catch (RoostException failure) {
      ErrorCode code = failure.getCode();
      eventCounter.accept("addition_" + code.getWireName());
      checker.checkDamageReport(failure.getMessage());
      checker.check(
          (code != ErrorCode.CONFLICT || hasRemoval(id))
              && code != ErrorCode.INTERNAL
              && code != ErrorCode.INVALID_ARGUMENT,
          "errors",
          loadId + " failed with " + failure);
      // A conflict also ends the other runs of the load id, which have the same start version.
      boolean isFinal =
          !isShared || (code == ErrorCode.CONFLICT && !checker.wasDamaged(addition.getSegment()));
      if (code != ErrorCode.OUTCOME_UNKNOWN && isFinal) {
        checker.checkFailure(addition.getSegment(), loadId, code);
      }
    }
  }
}
