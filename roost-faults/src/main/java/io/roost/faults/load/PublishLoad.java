package io.roost.faults.load;

import io.roost.faults.model.Formula;
import io.roost.faults.model.Operand;
import io.roost.faults.model.Query;
import io.roost.faults.model.SeededContent;
import io.roost.faults.model.Segment;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.Response;
import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * Publishes, updates, deletes and rolls back segments, often as races between loads on one base.
 */
public final class PublishLoad {
  private static final int WORKER_COUNT = 8;
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(800);
  private static final Duration QUERY_LOAD_INTERVAL = Duration.ofSeconds(3);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(300);
  private static final int MAX_ATTEMPT_COUNT = 20;
  private static final int MAX_REPEAT_DELAY_MILLIS = 600;

  private final Publishers publishers;
  private final SplittableRandom rootRandom;
  private final AtomicLongArray publishedVersions = new AtomicLongArray(Segment.ALL.size());
  private final AtomicLong loadCount = new AtomicLong();

  /** By segment index. A race holds the read lock, and {@link #lockSegment} the write lock. */
  private final List<ReentrantReadWriteLock> segmentLocks =
      Segment.ALL.stream().map(_ -> new ReentrantReadWriteLock(true)).toList();

  public PublishLoad(Publishers publishers, long seed) {
    this.publishers = publishers;
    this.rootRandom = new SplittableRandom(seed);
  }

  /** Returns a live view of the highest version known to exist, by segment index. */
  public AtomicLongArray getPublishedVersions() {
    return publishedVersions;
  }

  /** Publishes version 1 of every segment. */
  public void createSegments() {
    try (var loads = new TaskGroup()) {
      for (Segment segment : Segment.ALL) {
        SplittableRandom random = rootRandom.split();
        loads.startTask(
            "create-" + segment.name(),
            () -> {
              Response response = replaceVersion(segment, 0, random);
              if (response.outcome() != Outcome.SUCCESS) {
                throw new IllegalStateException("The first publish returned " + response);
              }
            });
      }
    }
  }

  public void startPublishing(TaskGroup tasks, boolean includesDeletes) {
    for (int worker = 0; worker < WORKER_COUNT; worker++) {
      SplittableRandom random = rootRandom.split();
      tasks.startLoop(
          "publisher-" + worker,
          ROUND_INTERVAL,
          () -> {
            Segment segment =
                Segment.ALL.get(
                    random.nextInt(
                        random.nextInt(10) == 0 ? Segment.ALL.size() : Segment.HOT_COUNT));
            if (includesDeletes && random.nextInt(25) == 0) {
              raceLoads(segment, Event.LoadKind.DELETE, random);
              tasks.awaitStop(Duration.ofMillis(random.nextInt(4000)));
            }
            raceLoads(segment, chooseKind(random), random);
          });
    }
  }

  /**
   * Starts loads whose attempts overlap while their source changes: additions that name no base,
   * and query loads. {@code queries} reads each query load's result whole.
   */
  public void startOverlappingRepeats(TaskGroup tasks, QueryLoad queries) {
    SplittableRandom addRandom = rootRandom.split();
    tasks.startLoop(
        "repeated-additions",
        ROUND_INTERVAL,
        () -> {
          Segment segment = Segment.ALL.get(addRandom.nextInt(Segment.HOT_COUNT));
          try (var additions = new TaskGroup()) {
            // Concurrent additions on one writer are combined into one version.
            for (int remaining = addRandom.nextInt(4); remaining > 0; remaining--) {
              SplittableRandom random = addRandom.split();
              Event.Load load =
                  createLoad(segment, Event.Load.UNNAMED_BASE, Event.LoadKind.ADD, random);
              additions.startTask(
                  load.loadId(), () -> runShared(segment, () -> completeLoad(load, random)));
            }
            overlapRepeats(
                createLoad(segment, Event.Load.UNNAMED_BASE, Event.LoadKind.ADD, addRandom),
                segment,
                addRandom);
          }
        });
    SplittableRandom queryRandom = rootRandom.split();
    tasks.startLoop(
        "query-loads",
        QUERY_LOAD_INTERVAL,
        () -> {
          Segment segment = Segment.ALL.get(queryRandom.nextInt(Segment.SMALL_COUNT));
          Query query = generateSourceQuery(queryRandom);
          long baseVersion =
              queryRandom.nextBoolean()
                  ? Event.Load.UNNAMED_BASE
                  : publishedVersions.get(segment.index());
          overlapRepeats(
                  new Event.Load(
                      segment.index(), createLoadId(), baseVersion, Event.LoadKind.QUERY, 0, query),
                  query.operands().getLast().segment(),
                  queryRandom)
              .forEach(version ->
                  queries.readFromEachReader(
                      new Operand(segment, Operand.Constraint.PINNED, version)));
        });
  }

  private Query generateSourceQuery(SplittableRandom random) {
    Formula formula = QueryGenerator.FORMULAS.get(random.nextInt(QueryGenerator.FORMULAS.size()));
    List<Operand> operands = new ArrayList<>();
    while (operands.size() < formula.getOperandCount()) {
      Segment segment =
          !operands.isEmpty() && random.nextInt(6) == 0
              ? operands.getFirst().segment()
              : Segment.ALL.get(random.nextInt(Segment.SMALL_COUNT));
      long previousVersion = Math.max(1, publishedVersions.get(segment.index()) - 1);
      operands.add(
          random.nextInt(5) == 0
              ? new Operand(segment, Operand.Constraint.PINNED, previousVersion)
              : new Operand(segment, Operand.Constraint.NONE, 0));
    }
    return Query.createExport(formula, operands);
  }

  /**
   * Runs {@code load} twice at once while other loads replace {@code source}, and returns the
   * versions that were acknowledged for it.
   */
  private Set<Long> overlapRepeats(Event.Load load, Segment source, SplittableRandom random) {
    Set<Long> versions = ConcurrentHashMap.newKeySet();
    try (var replacements = new TaskGroup();
        var repeats = new TaskGroup()) {
      SplittableRandom sourceRandom = random.split();
      replacements.startLoop(
          "source-of-" + load.loadId(),
          Duration.ofMillis(random.nextInt(1, MAX_REPEAT_DELAY_MILLIS)),
          () -> raceLoads(source, Event.LoadKind.REPLACE, sourceRandom));
      for (SplittableRandom repeatRandom : List.of(random.split(), random.split())) {
        repeats.startTask(
            load.loadId(),
            () ->
                runShared(
                    load.findSegment(),
                    () -> {
                      Thread.sleep(repeatRandom.nextInt(MAX_REPEAT_DELAY_MILLIS));
                      Response response = completeLoad(load, repeatRandom);
                      if (response.outcome() == Outcome.SUCCESS) {
                        versions.add(response.value());
                      }
                    }));
      }
    }
    return versions;
  }

  /** Waits for the loads of {@code segment}, and starts no others until the result is closed. */
  public Closeable lockSegment(Segment segment) {
    Lock lock = segmentLocks.get(segment.index()).writeLock();
    lock.lock();
    return lock::unlock;
  }

  /** Runs {@code task}, unless {@link #lockSegment} holds or awaits {@code segment}. */
  private void runShared(Segment segment, TaskGroup.Task task)
      throws IOException, InterruptedException {
    Lock lock = segmentLocks.get(segment.index()).readLock();
    if (lock.tryLock(0, TimeUnit.SECONDS)) {
      try {
        task.run();
      } finally {
        lock.unlock();
      }
    }
  }

  /** Publishes new content on {@code baseVersion}, and retries refusals and unknown outcomes. */
  public Response replaceVersion(Segment segment, long baseVersion, SplittableRandom random)
      throws InterruptedException {
    return completeLoad(createLoad(segment, baseVersion, Event.LoadKind.REPLACE, random), random);
  }

  private static Event.LoadKind chooseKind(SplittableRandom random) {
    return switch (random.nextInt(15)) {
      case 0 -> Event.LoadKind.ROLLBACK;
      case 1 -> Event.LoadKind.ADD;
      case 2 -> Event.LoadKind.REMOVE;
      default -> Event.LoadKind.REPLACE;
    };
  }

  /** Runs a load of {@code kind}, and up to two competing loads on the same base. */
  private void raceLoads(Segment segment, Event.LoadKind kind, SplittableRandom random)
      throws IOException, InterruptedException {
    runShared(segment, () -> runRace(segment, kind, random));
  }

  private void runRace(Segment segment, Event.LoadKind kind, SplittableRandom random) {
    long baseVersion = publishedVersions.get(segment.index());
    int competingLoadCount =
        segment.index() == Segment.HUGE_INDEX ? 0 : Math.max(0, random.nextInt(-2, 3));
    try (var race = new TaskGroup()) {
      for (int index = 0; index <= competingLoadCount; index++) {
        Event.Load load =
            createLoad(segment, baseVersion, index == 0 ? kind : Event.LoadKind.REPLACE, random);
        SplittableRandom loadRandom = random.split();
        race.startTask(
            load.loadId(),
            () -> {
              completeLoad(load, loadRandom);
              if (loadRandom.nextInt(20) == 0) {
                completeLoad(load, loadRandom); // A repeated load must keep its outcome.
              }
            });
        if (random.nextInt(20) == 0) {
          SplittableRandom repeatRandom = random.split();
          race.startTask(load.loadId(), () -> completeLoad(load, repeatRandom));
        }
      }
    }
  }

  private Event.Load createLoad(
      Segment segment, long baseVersion, Event.LoadKind kind, SplittableRandom random) {
    long argument =
        kind == Event.LoadKind.ROLLBACK
            ? Math.max(1, baseVersion - random.nextInt(1, 12))
            : random.nextLong();
    if ((kind == Event.LoadKind.ADD || kind == Event.LoadKind.REMOVE) && random.nextInt(4) > 0) {
      argument = SeededContent.createSparseSeed(argument);
    }
    return new Event.Load(segment.index(), createLoadId(), baseVersion, kind, argument, null);
  }

  private String createLoadId() {
    return "load-" + loadCount.incrementAndGet();
  }

  private Response completeLoad(Event.Load load, SplittableRandom random)
      throws InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      Response response = publishers.attemptLoad(load, random);
      Outcome outcome = response.outcome();
      if (outcome == Outcome.SUCCESS || outcome == Outcome.CONFLICT) {
        long version = outcome == Outcome.SUCCESS ? response.value() : load.baseVersion() + 1;
        publishedVersions.accumulateAndGet(load.segmentIndex(), version, Math::max);
      }
      if (!(outcome.isUnknown() || outcome.isRefusal()) || attemptCount == MAX_ATTEMPT_COUNT) {
        return response;
      }
      Thread.sleep(RETRY_INTERVAL);
    }
  }
}
