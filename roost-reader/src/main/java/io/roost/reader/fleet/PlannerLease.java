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
 * <p>The planner renews it only on request, because each write is a version in a versioned bucket.
 * A reader that cannot reach the planner makes that request by writing its own time with a leading
 * zero, which release b050df6 reads as a renewal. The lease expires if the request is not answered.
 *
 * <p>Only readers that cannot reach the planner look at the time. A wrong clock or a damaged lease
 * therefore causes at most a change of planner, and two planners cause only cache misses.
 */
final class PlannerLease {
  static final String KEY = "members/planner";

  /** How often the planner looks for a request. */
  static final Duration POLL_INTERVAL = Duration.ofMillis(400);

  /** Also the least time between a renewal and the next request. */
  static final Duration RENEWAL_TIMEOUT = Duration.ofSeconds(2);

  private static final Pattern SYNTAX = Pattern.compile("(\\d{1,18}) (.+)");

  private record Lease(Registration holder, long writtenAtMillis, boolean isRenewalRequested) {
    boolean isOld(long nowMillis) {
      return Math.abs(nowMillis - writtenAtMillis) >= RENEWAL_TIMEOUT.toMillis();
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
   * @param mayAcquire whether to request a renewal, answer a request or take an expired lease
   */
  Optional<Registration> findPlanner(boolean mayAcquire, @Nullable Registration unreachable) {
    long nowMillis = wallClockMillis.getAsLong();
    Optional<StoredObject> object = store.get(KEY);
    Lease lease = object.flatMap(PlannerLease::parseLease).orElse(null);
    if (lease != null) {
      boolean isSuspect = lease.holder().equals(unreachable) && lease.isOld(nowMillis);
      if (isSuspect && mayAcquire && !lease.isRenewalRequested()) {
        tryWrite(object, "0" + wallClockMillis.getAsLong(), lease.holder());
      }
      boolean isRenewable = mayAcquire && lease.holder().equals(self);
      if (!lease.isRenewalRequested() || !(isSuspect || isRenewable)) {
        return Optional.of(lease.holder());
      }
    }
    return mayAcquire && tryWrite(object, Long.toString(wallClockMillis.getAsLong()), self)
        ? Optional.of(self)
        : Optional.empty();
  }

  /** Lets this reader's lease expire now. */
  void release() {
    Optional<StoredObject> object = store.get(KEY);
    if (object.flatMap(PlannerLease::parseLease).map(Lease::holder).equals(Optional.of(self))) {
      tryWrite(object, "0", self);
    }
  }

  private boolean tryWrite(Optional<StoredObject> lease, String time, Registration holder) {
    return store.tryPut(
        KEY,
        (time + " " + holder.getKey()).getBytes(UTF_8),
        lease.map(object -> WriteCondition.ifMatch(object.etag())).orElse(WriteCondition.IF_ABSENT),
        StoreRetrier.NONE);
  }

  private static Optional<Lease> parseLease(StoredObject object) {
    Matcher matcher = SYNTAX.matcher(new String(object.content(), UTF_8));
    return matcher.matches()
        ? Registration.parseKey(matcher.group(2))
            .map(holder ->
                new Lease(
                    holder, Long.parseLong(matcher.group(1)), matcher.group(1).startsWith("0")))
        : Optional.empty();
  }
}
