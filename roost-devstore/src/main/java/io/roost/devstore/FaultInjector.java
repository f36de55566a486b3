package io.roost.devstore;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Holds the current settings and rules, and decides each request's fault. Thread-safe. */
final class FaultInjector {
  private static final FaultRule RATE_LIMIT_EXCEEDED = FaultRule.of(Fault.THROTTLE, 1);
  private static final int PREFIX_DEPTH = 2;

  private final List<FaultRule> rules = new CopyOnWriteArrayList<>();
  private final RateLimiter readLimiter = new RateLimiter(System::nanoTime);
  private final RateLimiter writeLimiter = new RateLimiter(System::nanoTime);
  private volatile StoreSettings settings;

  FaultInjector(StoreSettings settings) {
    this.settings = settings;
  }

  StoreSettings getSettings() {
    return settings;
  }

  void setSettings(StoreSettings settings) {
    this.settings = settings;
  }

  /** Returns the live, mutable list of rules. */
  List<FaultRule> getRules() {
    return rules;
  }

  long getStoreTimeMillis() {
    return System.currentTimeMillis() + settings.clockOffsetMillis();
  }

  @Nullable FaultRule selectRule(S3Request request) {
    for (FaultRule rule : rules) {
      if ((rule.client().isEmpty() || rule.client().equals(request.client()))
          && request.getKeyOrPrefix().startsWith(rule.keyPrefix())
          && isApplicable(rule.fault(), request)
          && ThreadLocalRandom.current().nextDouble() < rule.probability()) {
        return rule;
      }
    }
    StoreSettings limits = settings;
    String prefix = request.getDirectories(PREFIX_DEPTH);
    boolean isAdmitted =
        request.getOperation().isWrite()
            ? writeLimiter.tryAcquire(
                prefix, limits.writesPerSecond(), limits.prefixWritesPerSecond())
            : readLimiter.tryAcquire(
                prefix, limits.readsPerSecond(), limits.prefixReadsPerSecond());
    return isAdmitted ? null : RATE_LIMIT_EXCEEDED;
  }

  private static boolean isApplicable(Fault fault, S3Request request) {
    return switch (fault) {
      case CONFLICT -> request.getOperation().isWrite() && request.isConditional();
      case LATE_APPLY -> request.getOperation().isWrite();
      case CUT_BODY, CORRUPT_BODY -> request.getOperation() == StoreOperation.GET;
      case CORRUPT_REQUEST -> request.getMethod().equals("PUT");
      default -> true;
    };
  }
}
