package io.roost.storage.publish;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.StorageFixture;
import io.roost.storage.metadata.CombinedLoads;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.SequentialModel.Kind;
import io.roost.storage.publish.SequentialModel.Request;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.StoreException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Sends copies of loads, cancellations and policy changes through separate publishers that stall at
 * any store request, and whose writes of the pointer lose their response or are applied late. Every
 * commit and every reply is compared with a {@link SequentialModel}.
 */
class LoadProtocolTest extends StorageFixture {
  private static final int REQUEST_COUNT = 40;

  private static final List<Kind> KINDS =
      List.of(
          Kind.ADD,
          Kind.ADD,
          Kind.ADD,
          Kind.ADD,
          Kind.REMOVE,
          Kind.REMOVE,
          Kind.REMOVE,
          Kind.REMOVE,
          Kind.REPLACE,
          Kind.ROLLBACK,
          Kind.ROLLBACK,
          Kind.DELETE);

  private static final List<Kind> EVENT_TIME_KINDS =
      List.of(
          Kind.ADD,
          Kind.ADD,
          Kind.ADD,
          Kind.REMOVE,
          Kind.REMOVE,
          Kind.REMOVE,
          Kind.REPLACE,
          Kind.REPLACE,
          Kind.FREEZE,
          Kind.DELETE);
  private static final String INPUT_NOTE = "input";

  private final Random random = new Random(0);
  private final SeededScheduler scheduler = new SeededScheduler(random);
  private final SequentialModel model = new SequentialModel();
  private final Map<String, Request> requests = new HashMap<>();
  private final Set<Request> failedRequests = new HashSet<>();

  /** A publisher would report an error in its store call as an unknown outcome. */
  private final List<AssertionError> commitErrors = new ArrayList<>();

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("roost.protocol.seeds", 60));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void commitsAndRepliesMatchTheSequentialModel(int seed) {
    runRequests(seed, this::createRequest, this::changePolicy);
  }

  /** Event time is turned on and off while the segment has ids and loads are in progress. */
  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void datedLoadsMatchTheSequentialModel(int seed) {
    runRequests(seed, this::createDatedRequest, this::changeEventTimePolicy);
  }

  private void runRequests(
      int seed, Function<String, Request> requestFactory, Runnable policyChange) {
    random.setSeed(seed * 0x9E3779B97F4A7C15L);
    List<Request> updates = new ArrayList<>();
    for (int index = 0; index < REQUEST_COUNT; index++) {
      Request request = requestFactory.apply("load-" + index);
      requests.put(request.loadId(), request);
      if (request.isUpdate()) {
        updates.add(request);
      }
      for (int copyCount = 1 + random.nextInt(2); copyCount > 0; copyCount--) {
        List<Request> batch = drawBatch(updates);
        scheduler.startTask(() -> {
          if (request.isUpdate()) {
            sendUpdates(batch);
          } else {
            checkReply(request, () -> sendLoad(request));
          }
        });
      }
      if (random.nextInt(5) == 0) {
        scheduler.startTask(() -> cancelLoad(request));
      }
      if (random.nextInt(4) == 0) {
        scheduler.startTask(policyChange);
      }
      scheduler.runSteps(random.nextInt(3) == 0 ? 0 : random.nextInt(60));
    }
    scheduler.runSteps(Integer.MAX_VALUE);

    assertThat(commitErrors).isEmpty();
    assertThat(model.getVersion()).isGreaterThan(1);
  }

  private Request createRequest(String loadId) {
    int version = model.getVersion();
    int targetVersion = Math.max(0, version - random.nextInt(4));
    Kind kind = hasData(version) ? KINDS.get(random.nextInt(KINDS.size())) : Kind.REPLACE;
    if (kind == Kind.ROLLBACK && !hasData(targetVersion)) {
      kind = Kind.ADD;
    }
    return new Request(
        loadId, kind, drawIds(kind == Kind.REPLACE ? 6 : 2), version, targetVersion, null);
  }

  /** Some requests do not fit the policy, and their times lie on both sides of each publication. */
  private Request createDatedRequest(String loadId) {
    int version = model.getVersion();
    Kind kind =
        hasData(version)
            ? EVENT_TIME_KINDS.get(random.nextInt(EVENT_TIME_KINDS.size()))
            : Kind.REPLACE;
    boolean fitsPolicy = random.nextInt(6) > 0;
    boolean isDated =
        switch (kind) {
          case REMOVE, FREEZE -> true;
          case DELETE -> false;
          default -> fitsPolicy == metadata.readPointer("a").pointer().policy().usesEventTime();
        };
    Instant asOf = Instant.ofEpochSecond(time.currentTimeMillis() / 1000 + random.nextInt(-12, 4));
    return new Request(
        loadId, kind, drawIds(kind == Kind.REPLACE ? 6 : 2), version, 0, isDated ? asOf : null);
  }

  private Set<Integer> drawIds(int count) {
    return random.ints(count, 0, SequentialModel.ID_COUNT).boxed().collect(Collectors.toSet());
  }

  private boolean hasData(int version) {
    return version > 0 && model.getState(version).loads().getFirst().kind() != Kind.DELETE;
  }

  /** Returns the latest update between copies of recent ones. */
  private List<Request> drawBatch(List<Request> updates) {
    List<Request> batch = new ArrayList<>();
    for (int count = random.nextInt(4); count >= 0 && !updates.isEmpty(); count--) {
      int age = count == 0 ? 0 : random.nextInt(Math.min(5, updates.size()));
      batch.add(random.nextInt(batch.size() + 1), updates.reversed().get(age));
    }
    return batch;
  }

  private void sendUpdates(List<Request> copies) {
    Publisher target = createPublisher();
    List<PendingUpdate> pending = new ArrayList<>();
    for (Request request : copies) {
      PendingUpdate update;
      try {
        update = target.beginUpdate("a", createOptions(request));
      } catch (RoostException failure) {
        checkFailure(request, failure);
        return;
      }
      IdSet added = request.kind() == Kind.ADD ? createIds(request.ids()) : null;
      IdSet removed = request.kind() == Kind.ADD ? null : createIds(request.ids());
      target.setChange(
          update,
          request.asOf() == null
              ? IdUpdate.of(added, removed)
              : IdUpdate.of(added, removed, request.asOf()));
      // The reply is checked at the moment at which its caller could get it.
      var _ =
          update.result.whenComplete(
              (_, _) -> collectError(() -> checkReply(request, update::awaitResult)));
      pending.add(update);
    }
    UpdateBatch batch = target.createBatch(pending.getFirst());
    pending.stream().skip(1).forEach(update -> assertThat(batch.tryAdd(update)).isTrue());
    batch.publishUpdates(() -> {});
    assertThat(pending).allMatch(update -> update.result.isDone());
  }

  private VersionRecord sendLoad(Request request) {
    LoadOptions options = createOptions(request);
    if (request.asOf() != null) {
      return sendDatedReplacement(request, options.withAllowRemovals(true));
    }
    return request.kind() == Kind.REPLACE
        ? createPublisher()
            .publishSegment("a", createIds(request.ids()), options.withAllowRemovals(true))
        : createPublisher()
            .publishAfterUpdates(
                "a",
                options,
                load ->
                    request.kind() == Kind.DELETE
                        ? load.publishTombstone()
                        : load.publishRollback(request.targetVersion(), _ -> {}));
  }

  private VersionRecord sendDatedReplacement(Request request, LoadOptions options) {
    boolean isFreeze = request.kind() == Kind.FREEZE;
    Set<Integer> input = isFreeze ? drawIds(6) : request.ids();
    var replacement =
        new TimedReplacement(
            createIds(input),
            request.asOf(),
            isFreeze ? Map.of("query", "b") : Map.of(),
            Map.of(
                INPUT_NOTE, input.stream().map(String::valueOf).collect(Collectors.joining(" "))));
    Publisher target = createPublisher();
    var _ = target.searchHistory("a", replacement, options);
    return target.publishReplacement("a", replacement, options);
  }

  private void cancelLoad(Request request) {
    // The first load is never cancelled, so that every run has versions.
    if (model.getVersion() == 0) {
      return;
    }
    try {
      createPublisher()
          .cancelLoad("a", request.loadId())
          .ifPresentOrElse(
              record -> checkReply(request, () -> record),
              () -> {
                assertThat(model.wasApplied(request)).isFalse();
                failedRequests.add(request);
              });
    } catch (RoostException failure) {
      checkFailure(request, failure);
    }
  }

  private void changePolicy() {
    var policy =
        new SegmentPolicy(List.of(0.0, 0.3, 1.0, 1.0).get(random.nextInt(4)), Duration.ZERO);
    sendPolicy(policy);
  }

  private void changeEventTimePolicy() {
    sendPolicy(
        SegmentPolicy.DEFAULT.withChanges(
            random.nextInt(5) == 0 ? 0.3 : 1.0, null, random.nextInt(6) > 0, null, null));
  }

  private void sendPolicy(SegmentPolicy policy) {
    try {
      createPublisher().updatePolicy("a", _ -> policy);
    } catch (RoostException failure) {
      assertThat(failure.getCode())
          .isIn(ErrorCode.CONFLICT, ErrorCode.OUTCOME_UNKNOWN, ErrorCode.SEGMENT_NOT_FOUND);
    }
  }

  private void checkReply(Request request, Supplier<VersionRecord> reply) {
    try {
      VersionRecord record = reply.get();
      assertThat(model.getState((int) record.version()).loads()).contains(request);
    } catch (RoostException failure) {
      checkFailure(request, failure);
    }
  }

  private void checkFailure(Request request, RoostException failure) {
    if (failure.getCode().isRetryable() || failure.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
      return;
    }
    assertThat(failure.getCode())
        .as("%s: %s", request, failure)
        .isIn(ErrorCode.CONFLICT, ErrorCode.GUARD_REFUSED, ErrorCode.SEGMENT_NOT_FOUND);
    if (failure.getMessage().contains("a rollback has undone")) {
      assertThat(model.wasApplied(request)).isTrue();
    } else if (!model.wasApplied(request)) {
      assertThat(
              failure.getCode() == ErrorCode.GUARD_REFUSED
                  || failure.getMessage().contains("was cancelled")
                  || model.hasConflict(request))
          .as("%s has a reason for: %s", request, failure)
          .isTrue();
    } else {
      // Only an undone load can fail, and a later rollback may have restored it before the reply.
      assertThat(
              IntStream.rangeClosed(1, model.getVersion())
                  .mapToObj(model::getState)
                  .dropWhile(state -> !state.loads().contains(request)))
          .as("%s was undone before: %s", request, failure)
          .anyMatch(state -> !state.appliedLoadIds().contains(request.loadId()));
    }
    failedRequests.add(request);
  }

  /** Follows a successful write of the pointer. */
  private void checkCommit() {
    Pointer pointer = metadata.readPointer("a").pointer();
    if (pointer.getVersion() == model.getVersion()) {
      return;
    }
    VersionRecord record = pointer.history().getLast();
    List<String> combinedIds = CombinedLoads.listLoadIds(record);
    model.beginVersion();
    for (String storedId : combinedIds.isEmpty() ? List.of(record.loadId()) : combinedIds) {
      Request request = requests.get(storedId.split("~", -1)[0]);
      assertThat(failedRequests).doesNotContain(request);
      assertThat(model.isApplied(request)).as("%s is applied twice", request).isFalse();
      assertThat(model.wasApplied(request) && request.kind() != Kind.ADD).isFalse();
      assertThat(model.hasConflict(request)).as("%s conflicts", request).isFalse();
      Set<Integer> removedIds = new HashSet<>(model.getState(model.getVersion()).ids());
      long maxRemovedCount = pointer.policy().getMaxRemovedCount(removedIds.size());
      if (request.kind() != Kind.DELETE) {
        assertThat(request.asOf() != null).isEqualTo(pointer.policy().usesEventTime());
      }
      if (request.asOf() == null) {
        model.applyLoad(request, record.publishedAt());
      } else if (request.kind() == Kind.FREEZE) {
        model.applyDatedLoad(
            request,
            Stream.of(record.notes().get(INPUT_NOTE).split(" "))
                .map(Integer::valueOf)
                .collect(Collectors.toSet()));
      } else {
        model.applyDatedLoad(request, request.ids());
      }
      removedIds.removeAll(model.getState(model.getVersion()).ids());
      assertThat((long) removedIds.size()).isLessThanOrEqualTo(maxRemovedCount);
    }
    if (!record.isDeleted()) {
      assertContent(
          "a", model.getState(model.getVersion()).ids().stream().mapToInt(id -> id).toArray());
    }
  }

  private void collectError(Runnable check) {
    try {
      check.run();
    } catch (AssertionError error) {
      commitErrors.add(error);
    }
  }

  private Publisher createPublisher() {
    return new Publisher(
        new InterceptingObjectStore(store) {
          @Override
          protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
            scheduler.yieldTask();
            return operation == Operation.PUT && key.startsWith(Pointer.PREFIX)
                ? writePointer(request)
                : request.get();
          }
        },
        environment);
  }

  private <T> T writePointer(Supplier<T> request) {
    Supplier<T> write =
        () -> {
          T result = request.get();
          collectError(this::checkCommit);
          return result;
        };
    switch (random.nextInt(8)) {
      case 0 -> scheduler.startTask(() -> applyLateWrite(write));
      case 1 -> applyLateWrite(write);
      default -> {
        return write.get();
      }
    }
    throw new StoreException(StoreException.Kind.UNAVAILABLE, "injected timeout");
  }

  private static void applyLateWrite(Supplier<?> write) {
    try {
      var _ = write.get();
    } catch (StoreException failure) {
      assertThat(failure.getKind()).isEqualTo(StoreException.Kind.PRECONDITION_FAILED);
    }
  }

  private static LoadOptions createOptions(Request request) {
    return LoadOptions.DEFAULT
        .withLoadId(request.loadId())
        .withStartVersion((long) request.startVersion())
        .withAllowEmpty(true);
  }

  private static IdSet createIds(Set<Integer> ids) {
    return IdSet.of(ids.stream().mapToInt(id -> id).toArray());
  }
}
