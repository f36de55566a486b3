package io.roost.query.simulation;

import io.roost.storage.metadata.Pointer;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreException.Kind;
import io.roost.storage.store.StoredObject;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One process's connection to the store: latency, stalls, lost and late requests, and crashes. */
final class FaultyStore extends InterceptingObjectStore {
  /** Unwinds a process that has crashed. None of its later requests reaches the store. */
  static final class ProcessCrash extends Error {
    ProcessCrash() {
      super("simulated crash", null, false, false);
    }
  }

  /** A process may treat a key as corrupt only after this many consecutive corrupt reads. */
  private static final int MIN_READ_ATTEMPTS = 4;

  private final Map<String, Integer> consecutiveCorruptReadCounts = new HashMap<>();
  private final PromiseChecker checker;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final double faultProbability;
  private final boolean mayCrash;
  private boolean hasCrashed;

  FaultyStore(
      PromiseChecker checker,
      Scheduler scheduler,
      RandomGenerator random,
      double faultProbability,
      boolean mayCrash) {
    super(checker);
    this.checker = checker;
    this.scheduler = scheduler;
    this.random = random;
    this.faultProbability = faultProbability;
    this.mayCrash = mayCrash;
  }

  @Override
  protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
    hasCrashed |= mayCrash && drawFault(0.2);
    if (hasCrashed) {
      throw new ProcessCrash();
    }
    simulateTransit();
    // Uniform stalls seldom span the two collections that fence and delete an upload.
    if (operation == Operation.PUT && key.startsWith(Pointer.PREFIX) && drawFault(2)) {
      scheduler.sleep(Duration.ofMinutes(random.nextInt(4, 20)));
    }
    if (drawFault(1)) {
      throw new StoreException(
          List.of(Kind.THROTTLED, Kind.CONFLICT, Kind.UNAVAILABLE).get(random.nextInt(3)),
          "injected rejection");
    }
    if (drawFault(1)) {
      scheduler.startTask(() -> applyLate(request));
      throw new StoreException(Kind.UNAVAILABLE, "injected timeout");
    }
    T response = request.get();
    simulateTransit();
    if (drawFault(1)) {
      throw new StoreException(Kind.UNAVAILABLE, "injected lost response");
    }
    if (response instanceof Optional<?> body && body.orElse(null) instanceof StoredObject object) {
      simulateCorruption(key, object.content());
    }
    return response;
  }

  private void simulateCorruption(String key, byte[] content) {
    if (!drawFault(1) || content.length == 0) {
      consecutiveCorruptReadCounts.remove(key);
      return;
    }
    content[random.nextInt(content.length)] ^= 1;
    if (consecutiveCorruptReadCounts.merge(key, 1, Integer::sum) >= MIN_READ_ATTEMPTS) {
      checker.recordUnreadableKey(key);
    }
  }

  private void applyLate(Supplier<?> request) {
    scheduler.sleep(drawStall());
    try {
      var _ = request.get();
    } catch (StoreException _) {
      // The sender has timed out and receives no response.
    }
  }

  private void simulateTransit() {
    scheduler.sleep(drawFault(0.3) ? drawStall() : Duration.ofMillis(random.nextInt(10, 41)));
  }

  /** Returns a log-uniform duration from 20 ms to about 6 hours. */
  private Duration drawStall() {
    return Duration.ofMillis(random.nextLong(20, 40) << random.nextInt(20));
  }

  private boolean drawFault(double weight) {
    return random.nextDouble() < faultProbability * weight;
  }
}
