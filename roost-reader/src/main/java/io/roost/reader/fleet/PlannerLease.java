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
import org.jspecify.annotations.Nullable;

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

  private record Lease(Registration holder, long renewedAtMillis) {
    boolean isExpired(long nowMillis) {
      return Math.abs(nowMillis - renewedAtMillis) >= DURATION.toMillis();
    }
  }

  private final ObjectStore store;
  private final Registration self;
  private final LongSupplier wallClockMillis;

  PlannerLease(ObjectStore store, Registration self, LongSupplier wallClockMillis) {
    this.store = store;
    this.self = self;
    this.wallClockMillis = wallClockMillis;
  }

  /**
   * Returns the planner, or nothing if there is none or another reader has just become it. Another
   * reader's lease is valid at any age, unless that reader is {@code unreachable}.
   *
   * @param mayAcquire whether to renew this reader's lease, and to take one that is not valid
   */
  Optional<Registration> findPlanner(boolean mayAcquire, @Nullable Registration unreachable) {
    long nowMillis = wallClockMillis.getAsLong();
    Optional<StoredObject> object = store.get(KEY);
    Optional<Registration> holder =
        object
            .flatMap(PlannerLease::parseLease)
            .filter(lease -> !lease.holder().equals(unreachable) || !lease.isExpired(nowMillis))
            .map(Lease::holder);
    if (!mayAcquire || !holder.orElse(self).equals(self)) {
      return holder;
    }
    return tryWrite(object, wallClockMillis.getAsLong()) ? Optional.of(self) : Optional.empty();
  }

  /** Lets this reader's lease expire now. */
  void release() {
    Optional<StoredObject> object = store.get(KEY);
    if (object.flatMap(PlannerLease::parseLease).map(Lease::holder).equals(Optional.of(self))) {
      tryWrite(object, 0);
    }
  }

  private boolean tryWrite(Optional<StoredObject> lease, long renewedAtMillis) {
    return store.tryPut(
        KEY,
        (renewedAtMillis + " " + self.getKey()).getBytes(UTF_8),
        lease.map(object -> WriteCondition.ifMatch(object.etag())).orElse(WriteCondition.IF_ABSENT),
        StoreRetrier.NONE);
  }

  private static Optional<Lease> parseLease(StoredObject object) {
    Matcher matcher = SYNTAX.matcher(new String(object.content(), UTF_8));
    return matcher.matches()
        ? Registration.parseKey(matcher.group(2))
            .map(holder -> new Lease(holder, Long.parseLong(matcher.group(1))))
        : Optional.empty();
  }
}
