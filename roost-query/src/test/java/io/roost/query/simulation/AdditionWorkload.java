package io.roost.query.simulation;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.Addition;
import io.roost.storage.publish.AdditionBatch;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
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
  private final RandomGenerator random;
  private final Consumer<String> eventCounter;
  private final Map<String, List<Integer>> sharedIdsBySegment = new HashMap<>();
  private final Map<String, Long> acknowledgedVersions = new HashMap<>();
  private int lastId = 1_000_000;

  AdditionWorkload(PromiseChecker checker, RandomGenerator random, Consumer<String> eventCounter) {
    this.checker = checker;
    this.random = random;
    this.eventCounter = eventCounter;
  }

  void publishBatch(Publisher publisher, String segment) {
    Map<Addition, Integer> ids = new LinkedHashMap<>();
    List<Integer> sharedIds = sharedIdsBySegment.computeIfAbsent(segment, _ -> new ArrayList<>());
    Supplier<Addition> factory =
        () -> {
          int id = drawId(sharedIds);
          Addition addition =
              publisher.beginAddition(segment, LoadOptions.DEFAULT.withLoadId("add-" + id));
          addition.setIds(IdSet.of(id));
          checker.registerAddition(segment, "add-" + id, id);
          ids.put(addition, id);
          return addition;
        };
    AdditionBatch batch = publisher.createBatch(factory.get());
    var attemptCount = new AtomicInteger();
    batch.publishAdditions(() -> {
      if (attemptCount.incrementAndGet() > 1) {
        eventCounter.accept("addition_rebased");
      }
      while (random.nextBoolean()) {
        checker.check(batch.tryAdd(factory.get()), "errors", "a small batch was full");
      }
    });
    ids.forEach((addition, id) -> checkResult(addition, "add-" + id, sharedIds.contains(id)));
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

  private void checkResult(Addition addition, String loadId, boolean isShared) {
    try {
      VersionRecord record = addition.awaitResult();
      checker.checkAcknowledgement(loadId, record);
      Long earlierVersion = acknowledgedVersions.put(loadId, record.version());
      checker.check(
          earlierVersion == null || earlierVersion == record.version(),
          "P3",
          loadId + " was acknowledged with two versions");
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
          code != ErrorCode.CONFLICT
              && code != ErrorCode.INTERNAL
              && code != ErrorCode.INVALID_ARGUMENT,
          "errors",
          loadId + " failed with " + failure);
      if (code != ErrorCode.OUTCOME_UNKNOWN && !isShared) {
        checker.checkFailure(loadId);
      }
    }
  }
}
