package io.roost.query.fetch;

import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.storage.ObjectKey;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when each of a reader's data reads may be sent. It has no thread, clock or lock: the
 * caller serializes its calls, passes the time, and calls {@link #startReads} after each event and
 * every few milliseconds while reads wait.
 *
 * <p>The budget is a {@link RequestRateLimit} for the store, and one for each throttled prefix.
 * Polls and the lease never wait here. When they are throttled, data reads pause and the budget
 * falls, so their reserve is whatever they need. Pointer reads are paid before data reads. Those
 * start in the order of their expected hits, with a minimum share for each kind of request.
 *
 * <p>A response does not say which limit was exceeded. So while the store has no limit, a prefix's
 * responses count against the store only up to its first throttled one. Many throttled prefixes or
 * throttled polls then lower the store's rate, and one throttled prefix lowers only its own.
 *
 * @param <T> the caller's description of a read
 */
public final class StoreReadQueue<T> {
  /** A waiting read that is no prefetch starts after about this many of other priorities. */
  private static final int MAX_SKIP_COUNT = 9;

  /**
   * The cost of a prefetch with less than one expected hit. Readers' limits are unequal, so at the
   * cost of a miss it would take the store's requests from another reader's misses.
   */
  private static final int COLD_PREFETCH_TOKEN_COUNT = 4;

  private static final double TOLERATED_STORE_SHARE = 1.0 / 9;

  /** Well above the share at which the store's limit is steady, so that it limits no prefix. */
  private static final double TOLERATED_PREFIX_SHARE = 1.0 / 4;

  private static final String CATALOG_PREFIX = "catalog/";

  /** Well below the number of throttled responses that starts a limit. */
  private static final int MAX_THROTTLED_COUNT_PER_KEY = 3;

  /** More keys than this that fail in turn show throttling, and not damage. */
  private static final int MAX_THROTTLED_KEY_COUNT = 4;

  private static final List<Priority> PRIORITIES = List.of(Priority.values());

  /** One range, which is queued again for each retry or hedge. */
  public static final class Read<T> {
    static final int MAX_RANK = 31;
    static final Comparator<Read<?>> START_ORDER =
        Comparator.<Read<?>>comparingInt(read -> -read.rank)
            .thenComparingLong(read -> read.sequence);

    final T value;
    final Priority priority;

    /** The binary logarithm of the expected hits, so that similar reads keep their order. */
    final int rank;

    @Nullable WaitingReads<T> container;
    private final String prefix;
    private long sequence;
    private long deadlineNanos;

    /**
     * Describes a read of {@code objectKey}.
     *
     * @param expectedHits the probes that wait for it, and those of the next seconds
     */
    public Read(T value, String objectKey, Priority priority, double expectedHits) {
      this.value = value;
      this.priority = priority;
      this.rank =
          priority == Priority.SCAN
              ? 0
              : Math.clamp(Math.getExponent(expectedHits) + MAX_RANK / 2, 1, MAX_RANK);
      this.prefix = getPrefix(objectKey);
    }

    /** Returns how long the read may wait for its first request. */
    public long getStartTimeoutNanos() {
      return TimeUnit.SECONDS.toNanos(
          switch (priority) {
            case CHECK -> 1;
            case BATCH -> 2;
            case PREFETCH -> 3;
            case SCAN -> 10;
          });
    }

    public boolean isQueued() {
      return container != null;
    }
  }

  private record Prefix<T>(RequestRateLimit limit, WaitingReads<T> reads) {}

  private final RequestRateLimit storeLimit;
  private final WaitingReads<T> sharedReads = new WaitingReads<>();

  /** Object keys have 256 prefixes. Most limits are infinite. */
  private final Map<String, RequestRateLimit> limitsByPrefix = new HashMap<>();

  /** The prefixes whose reads wait apart from {@link #sharedReads}. */
  private final Map<String, Prefix<T>> limitedPrefixes = new HashMap<>();

  /** The consecutive throttled responses to the reserved keys that failed last. */
  private final SequencedMap<String, Integer> throttledCountsByKey = new LinkedHashMap<>();

  private final TreeSet<Read<T>> readsByDeadline =
      new TreeSet<>((first, second) ->
          first.deadlineNanos != second.deadlineNanos
              ? Long.signum(first.deadlineNanos - second.deadlineNanos)
              : Long.compare(first.sequence, second.sequence));

  /** The reads that have started since the last one of each priority. */
  private final Map<Priority, Long> skipCounts = new EnumMap<>(Priority.class);

  private long lastSequence;

  public StoreReadQueue(long nowNanos) {
    storeLimit = new RequestRateLimit(TOLERATED_STORE_SHARE, nowNanos);
  }

  /** Queues a new read, or returns false if it cannot start before {@code deadlineNanos}. */
  public boolean offerRead(Read<T> read, long deadlineNanos, long nowNanos) {
    double startCount =
        getPrefixRateLimit(read.prefix, nowNanos) * (deadlineNanos - nowNanos) / 1e9;
    if (getContainer(read).countPrecedingReads(read, MAX_SKIP_COUNT + 1) > startCount) {
      return false;
    }
    requeueRead(read, deadlineNanos, nowNanos);
    return true;
  }

  /** Charges a pointer read, or returns false if those already exceed the store's limit. */
  public boolean tryStartPointerRead(long nowNanos) {
    return storeLimit.tryBorrowToken(nowNanos);
  }

  /** Queues a read that is not queued, before those of its rank that were first offered later. */
  public void requeueRead(Read<T> read, long deadlineNanos, long nowNanos) {
    if (read.sequence == 0) {
      read.sequence = ++lastSequence;
    }
    read.deadlineNanos = deadlineNanos;
    getContainer(read).addRead(read);
    readsByDeadline.add(read);
  }

  /** Has no effect unless {@code read} is queued. */
  public void removeRead(Read<T> read) {
    if (read.container != null) {
      read.container.removeRead(read);
      readsByDeadline.remove(read);
    }
  }

  /** Removes and returns a read whose deadline has passed, or returns null. */
  public @Nullable T pollExpiredRead(long nowNanos) {
    if (readsByDeadline.isEmpty() || readsByDeadline.first().deadlineNanos - nowNanos > 0) {
      return null;
    }
    Read<T> read = readsByDeadline.first();
    removeRead(read);
    return read.value;
  }

  /**
   * Offers the reads that the budget allows to {@code tryStart}, which must not call this queue. If
   * it returns false, no further read of that priority is offered in this call.
   */
  public void startReads(long nowNanos, Predicate<T> tryStart) {
    limitedPrefixes
        .values()
        .removeIf(
            prefix -> Double.isInfinite(prefix.limit.getRate(nowNanos)) && prefix.reads.isEmpty());
    Set<Priority> blocked = EnumSet.noneOf(Priority.class);
    while (!readsByDeadline.isEmpty() && storeLimit.hasToken(nowNanos)) {
      Read<T> read = selectRead(sharedReads, blocked, null);
      for (Prefix<T> prefix : limitedPrefixes.values()) {
        if (prefix.limit.hasToken(nowNanos)) {
          read = selectRead(prefix.reads, blocked, read);
        }
      }
      if (read == null) {
        return;
      } else if (tryStart.test(read.value)) {
        removeRead(read);
        recordStart(read, nowNanos);
      } else {
        blocked.add(read.priority);
      }
    }
  }

  /** Reports the answer to a read that started at {@code sentNanos}. */
  public void recordResponse(Read<T> read, boolean isThrottled, long sentNanos, long nowNanos) {
    RequestRateLimit limit = getPrefixLimit(read, nowNanos);
    if (isThrottled) {
      storeLimit.recordRefusedRead(sentNanos);
      limit.recordRefusedRead(sentNanos);
    }
    if (storeLimit.isLimited() || !limit.wasThrottledRecently(nowNanos)) {
      storeLimit.recordResponse(isThrottled, sentNanos, nowNanos);
    }
    limit.recordResponse(isThrottled, sentNanos, nowNanos);
    if (limit.isLimited() && !limitedPrefixes.containsKey(read.prefix)) {
      separatePrefix(read.prefix, limit);
    }
  }

  /**
   * Reports the answer to a poll, lease or pointer request, which does not wait in this queue.
   *
   * <p>A key that keeps failing stops counting, because a store may answer 503 for a damaged
   * object. The catalog's keys always count, since every query depends on them.
   */
  public void recordReservedResponse(
      String key, boolean isThrottled, long sentNanos, long nowNanos) {
    if (!isThrottled) {
      throttledCountsByKey.remove(key);
    } else if (!key.startsWith(CATALOG_PREFIX)) {
      int throttledCount = throttledCountsByKey.getOrDefault(key, 0);
      throttledCountsByKey.putLast(key, Math.min(throttledCount + 1, MAX_THROTTLED_COUNT_PER_KEY));
      if (throttledCountsByKey.size() > MAX_THROTTLED_KEY_COUNT) {
        throttledCountsByKey.pollFirstEntry();
      }
      if (throttledCount == MAX_THROTTLED_COUNT_PER_KEY) {
        return;
      }
    }
    storeLimit.recordResponse(isThrottled, sentNanos, nowNanos);
    if (isThrottled) {
      storeLimit.yieldTokens(nowNanos);
      limitedPrefixes.values().forEach(prefix -> prefix.limit.yieldTokens(nowNanos));
    }
  }

  /** Returns the reads per second that the store's limit allows, or infinity. */
  public double getRateLimit(long nowNanos) {
    return storeLimit.getRate(nowNanos);
  }

  /** Multiplies the store's limit, if there is one. */
  public void scaleRateLimit(double factor) {
    storeLimit.scaleRate(factor);
  }

  /** As {@link #getRateLimit(long)}, but no more than the limit of {@code objectKey}'s prefix. */
  public double getRateLimit(String objectKey, long nowNanos) {
    return getPrefixRateLimit(getPrefix(objectKey), nowNanos);
  }

  /** Charges a read that the caller has sent without {@link #startReads}. */
  public void recordStart(Read<T> read, long nowNanos) {
    storeLimit.takeToken(nowNanos);
    if (read.priority == Priority.PREFETCH && read.rank < Read.MAX_RANK / 2) {
      storeLimit.discardTokens(COLD_PREFETCH_TOKEN_COUNT - 1);
    }
    getPrefixLimit(read, nowNanos).takeToken(nowNanos);
    for (Priority priority : PRIORITIES) {
      skipCounts.merge(priority, 1L, Long::sum);
    }
    skipCounts.put(read.priority, 0L);
  }

  public int getQueuedCount() {
    return readsByDeadline.size();
  }

  private double getPrefixRateLimit(String name, long nowNanos) {
    Prefix<T> prefix = limitedPrefixes.get(name);
    double rate = getRateLimit(nowNanos);
    return prefix == null ? rate : Math.min(rate, prefix.limit.getRate(nowNanos));
  }

  private static String getPrefix(String objectKey) {
    return objectKey.substring(0, objectKey.indexOf('/', ObjectKey.PREFIX.length()) + 1);
  }

  private RequestRateLimit getPrefixLimit(Read<T> read, long nowNanos) {
    return limitsByPrefix.computeIfAbsent(
        read.prefix, _ -> new RequestRateLimit(TOLERATED_PREFIX_SHARE, nowNanos));
  }

  private WaitingReads<T> getContainer(Read<T> read) {
    Prefix<T> prefix = limitedPrefixes.get(read.prefix);
    return prefix == null ? sharedReads : prefix.reads;
  }

  /** Returns the first of {@code best} and those of {@code reads} that are not blocked. */
  private @Nullable Read<T> selectRead(
      WaitingReads<T> reads, Set<Priority> blocked, @Nullable Read<T> best) {
    for (Priority priority : PRIORITIES) {
      Read<T> read = blocked.contains(priority) ? null : reads.findFirst(priority);
      if (read != null && (best == null || startsBefore(read, best))) {
        best = read;
      }
    }
    return best;
  }

  private boolean startsBefore(Read<T> first, Read<T> second) {
    return isOverdue(first) != isOverdue(second)
        ? isOverdue(first)
        : Read.START_ORDER.compare(first, second) < 0;
  }

  private boolean isOverdue(Read<T> read) {
    return read.priority != Priority.PREFETCH
        && skipCounts.getOrDefault(read.priority, 0L) >= MAX_SKIP_COUNT;
  }

  private void separatePrefix(String name, RequestRateLimit limit) {
    var prefix = new Prefix<T>(limit, new WaitingReads<>());
    limitedPrefixes.put(name, prefix);
    for (Read<T> read : readsByDeadline) {
      if (read.prefix.equals(name)) {
        sharedReads.removeRead(read);
        prefix.reads.addRead(read);
      }
    }
  }
}
