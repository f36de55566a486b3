package io.roost.faults.load;

import io.roost.faults.model.Segment;
import io.roost.faults.trace.Event;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.Response;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Publishes, updates, deletes and rolls back segments, often as races between loads on one base.
 */
public final class PublishLoad {
  private static final int WORKER_COUNT = 8;
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(800);
  private static final Duration RETRY_INTERVAL = Duration.ofMillis(300);
  private static final int MAX_ATTEMPT_COUNT = 20;

  private final Publishers publishers;
  private final SplittableRandom rootRandom;
  private final AtomicLongArray publishedVersions = new AtomicLongArray(Segment.ALL.size());
  private final AtomicLong loadCount = new AtomicLong();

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
              Response response =
                  completeLoad(createLoad(segment, 0, Event.LoadKind.REPLACE, random), random);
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

  private static Event.LoadKind chooseKind(SplittableRandom random) {
    return switch (random.nextInt(15)) {
      case 0 -> Event.LoadKind.ROLLBACK;
      case 1 -> Event.LoadKind.ADD;
      case 2 -> Event.LoadKind.REMOVE;
      default -> Event.LoadKind.REPLACE;
    };
  }

  /** Runs a load of {@code kind}, and up to two competing loads on the same base. */
  private void raceLoads(Segment segment, Event.LoadKind kind, SplittableRandom random) {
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
      }
    }
  }

  private Event.Load createLoad(
      Segment segment, long baseVersion, Event.LoadKind kind, SplittableRandom random) {
    long argument =
        kind == Event.LoadKind.ROLLBACK
            ? Math.max(1, baseVersion - random.nextInt(1, 12))
            : random.nextLong();
    return new Event.Load(
        segment.index(), "load-" + loadCount.incrementAndGet(), baseVersion, kind, argument);
  }

  private Response completeLoad(Event.Load load, SplittableRandom random)
      throws InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      Response response = publishers.attemptLoad(load, random);
      Outcome outcome = response.outcome();
      if (outcome == Outcome.SUCCESS || outcome == Outcome.CONFLICT) {
        publishedVersions.accumulateAndGet(load.segmentIndex(), load.baseVersion() + 1, Math::max);
      }
      if (!(outcome.isUnknown() || outcome.isRefusal()) || attemptCount == MAX_ATTEMPT_COUNT) {
        return response;
      }
      Thread.sleep(RETRY_INTERVAL);
    }
  }
}
