package io.roost.reader.fleet;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.time.Duration;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The object that names the planner: its time of renewal and its registration, as text. Blocking.
 *
 * <p>Only readers that cannot reach the planner look at the time. A wrong clock or a damaged lease
 * therefore causes at most a change of planner, and two planners cause only cache misses.
 */
final class PlannerLease {
  static final String KEY = "members/planner";
  static final Duration DURATION = Duration.ofSeconds(5);

  private static final Pattern SYNTAX = Pattern.compile("(\\d{1,18}) (.+)");

  private final ObjectStore store;
  private final Registration self;
  private final LongSupplier wallClockMillis;

  PlannerLease(ObjectStore store, Registration self, LongSupplier wallClockMillis) {
    this.store = store;
    this.self = self;
    this.wallClockMillis = wallClockMillis;
  }

  /**
   * Returns the planner, or nothing if there is none or another reader has just become it.
   *
   * @param mayAcquire whether to renew this reader's lease, and to take an expired one
   */
  Optional<Registration> findPlanner(boolean mayAcquire) {
    long nowMillis = wallClockMillis.getAsLong();
    Optional<StoredObject> lease = store.get(KEY);
    Optional<Registration> holder = lease.flatMap(object -> parseHolder(object, nowMillis));
    if (!mayAcquire || !holder.orElse(self).equals(self)) {
      return holder;
    }
    return tryWrite(lease, wallClockMillis.getAsLong()) ? Optional.of(self) : Optional.empty();
  }

  /** Lets this reader's lease expire now. */
  void release() {
    Optional<StoredObject> lease = store.get(KEY);
    if (lease
        .flatMap(object -> parseHolder(object, wallClockMillis.getAsLong()))
        .equals(Optional.of(self))) {
      tryWrite(lease, 0);
    }
  }

  private boolean tryWrite(Optional<StoredObject> lease, long renewedAtMillis) {
    return store.tryPut(
        KEY,
        (renewedAtMillis + " " + self.getKey()).getBytes(UTF_8),
        lease.map(object -> WriteCondition.ifMatch(object.etag())).orElse(WriteCondition.IF_ABSENT),
        StoreRetrier.NONE);
  }

  private static Optional<Registration> parseHolder(StoredObject lease, long nowMillis) {
    Matcher matcher = SYNTAX.matcher(new String(lease.content(), UTF_8));
    return matcher.matches()
            && Math.abs(nowMillis - Long.parseLong(matcher.group(1))) < DURATION.toMillis()
        ? Registration.parseKey(matcher.group(2))
        : Optional.empty();
  }
}
