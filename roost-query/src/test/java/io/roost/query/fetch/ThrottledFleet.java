package io.roost.query.fetch;

import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.query.fetch.StoreReadQueue.Read;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A seeded simulation of readers that share one store. Each has a real {@link StoreReadQueue}, and
 * polls and retries as {@code CatalogPoller} and {@link FetchScheduler} do.
 */
final class ThrottledFleet {
  static final long SECOND = 1_000_000_000;
  private static final long MILLISECOND = 1_000_000;

  private record Event(long nanos, long sequence, Runnable action) {}

  /** A token bucket with one second of burst, as in the test store. */
  private final class Bucket {
    long fullNanos;

    boolean tryAcquire(double rate) {
      long nextFullNanos = Math.max(fullNanos, nowNanos) + (long) (SECOND / rate);
      boolean hasToken = nextFullNanos - nowNanos <= SECOND;
      fullNanos = hasToken ? nextFullNanos : fullNanos;
      return hasToken;
    }
  }

  /** A Poisson stream of reads. */
  static final class Workload {
    int offeredCount;
    int completedCount;
    int expiredCount;
  }

  private final class Request {
    final Workload workload;
    final String objectKey;
    final Read<Request> read;
    final long deadlineNanos = nowNanos + 3 * SECOND;

    Request(Workload workload, String objectKey, Priority priority, double expectedHits) {
      this.workload = workload;
      this.objectKey = objectKey;
      this.read = new Read<>(this, objectKey, priority, expectedHits);
    }
  }

  final class Reader {
    private final StoreReadQueue<Request> queue = new StoreReadQueue<>(nowNanos);
    long maxPollAgeNanos;
    private long confirmedNanos = nowNanos;
    private int inFlightCount;

    Workload addWorkload(
        double rate, Supplier<String> objectKeys, Priority priority, double expectedHits) {
      var workload = new Workload();
      repeat(
          () -> (long) (random.nextExponential() * SECOND / rate),
          () -> {
            var request = new Request(workload, objectKeys.get(), priority, expectedHits);
            workload.offeredCount++;
            long timeoutNanos = request.read.getStartTimeoutNanos();
            if (queue.getQueuedCount() + inFlightCount < FetchScheduler.MAX_ACTIVE_FETCHES
                && queue.offerRead(request.read, nowNanos + timeoutNanos, nowNanos)) {
              queue.startReads(nowNanos, this::tryStart);
            }
          });
      return workload;
    }

    Workload addPointerReads(double rate) {
      var workload = new Workload();
      repeat(
          () -> (long) (random.nextExponential() * SECOND / rate),
          () -> {
            if (queue.tryStartPointerRead(nowNanos)) {
              sendPollRequest(1, () -> workload.completedCount++);
            }
          });
      return workload;
    }

    /** Reads {@code key} as often as a planner reads its lease. */
    void addLeaseReads(String key) {
      repeat(
          () -> 400 * MILLISECOND,
          () -> {
            long sentNanos = nowNanos;
            sendRequest(
                key,
                isThrottled -> queue.recordReservedResponse(key, isThrottled, sentNanos, nowNanos));
          });
    }

    private void runTimer() {
      maxPollAgeNanos = Math.max(maxPollAgeNanos, nowNanos - confirmedNanos);
      for (Request request; (request = queue.pollExpiredRead(nowNanos)) != null; ) {
        request.workload.expiredCount++;
      }
      queue.startReads(nowNanos, this::tryStart);
    }

    private boolean tryStart(Request request) {
      if (inFlightCount == FetchScheduler.MAX_CHECK_REQUESTS) {
        return false;
      }
      inFlightCount++;
      long sentNanos = nowNanos;
      sendRequest(
          request.objectKey,
          isThrottled -> {
            inFlightCount--;
            queue.recordResponse(request.read, isThrottled, sentNanos, nowNanos);
            if (isThrottled) {
              queue.requeueRead(request.read, request.deadlineNanos, nowNanos);
            } else {
              request.workload.completedCount++;
            }
            queue.startReads(nowNanos, this::tryStart);
          });
      return true;
    }

    private void startPoll() {
      long sentNanos = nowNanos;
      sendPollRequest(
          1, () -> sendPollRequest(1, () -> confirmedNanos = Math.max(confirmedNanos, sentNanos)));
      schedule(
          200 * MILLISECOND,
          () -> schedule(confirmedNanos == sentNanos ? 200 * MILLISECOND : 0, this::startPoll));
    }

    private void sendPollRequest(int attemptCount, Runnable onSuccess) {
      long sentNanos = nowNanos;
      sendRequest(
          "catalog/head",
          isThrottled -> {
            queue.recordReservedResponse("catalog/head", isThrottled, sentNanos, nowNanos);
            if (!isThrottled) {
              onSuccess.run();
            } else if (attemptCount < 3) {
              sendPollRequest(attemptCount + 1, onSuccess);
            }
          });
    }
  }

  final SplittableRandom random;
  final List<Reader> readers = new ArrayList<>();
  final Map<String, Double> rateLimitsByKey = new HashMap<>();
  double rateLimit = Double.POSITIVE_INFINITY;
  double throttleProbability;
  long requestCount;
  long throttledCount;

  private final PriorityQueue<Event> events =
      new PriorityQueue<>(
          Comparator.comparingLong(Event::nanos).thenComparingLong(Event::sequence));
  private final Map<String, Bucket> bucketsByKey = new HashMap<>();
  private final Bucket totalBucket = new Bucket();
  private long nowNanos;
  private long eventCount;

  ThrottledFleet(long seed) {
    random = new SplittableRandom(seed);
  }

  Reader addReader() {
    var reader = new Reader();
    readers.add(reader);
    schedule(random.nextLong(400 * MILLISECOND), reader::startPoll);
    repeat(() -> random.nextLong(5 * MILLISECOND, 15 * MILLISECOND), reader::runTimer);
    return reader;
  }

  /** Returns keys that are spread evenly over {@code prefixCount} prefixes. */
  Supplier<String> createKeys(int prefixCount) {
    return () -> "data/segment-" + random.nextInt(prefixCount) + "/1";
  }

  void runSeconds(int seconds) {
    long endNanos = nowNanos + seconds * SECOND;
    while (events.element().nanos < endNanos) {
      Event event = events.remove();
      nowNanos = event.nanos;
      event.action.run();
    }
    nowNanos = endNanos;
  }

  private void sendRequest(String key, Consumer<Boolean> onResponse) {
    long halfLatencyNanos = random.nextLong(10 * MILLISECOND, 40 * MILLISECOND);
    schedule(
        halfLatencyNanos,
        () -> {
          Double keyRateLimit = rateLimitsByKey.get(key);
          boolean isThrottled =
              random.nextDouble() < throttleProbability
                  || (keyRateLimit != null
                      && !bucketsByKey
                          .computeIfAbsent(key, _ -> new Bucket())
                          .tryAcquire(keyRateLimit))
                  || !totalBucket.tryAcquire(rateLimit);
          requestCount++;
          throttledCount += isThrottled ? 1 : 0;
          schedule(halfLatencyNanos, () -> onResponse.accept(isThrottled));
        });
  }

  private void repeat(Supplier<Long> delayNanos, Runnable action) {
    schedule(
        delayNanos.get(),
        () -> {
          action.run();
          repeat(delayNanos, action);
        });
  }

  private void schedule(long delayNanos, Runnable action) {
    events.add(new Event(nowNanos + delayNanos, eventCount++, action));
  }
}
