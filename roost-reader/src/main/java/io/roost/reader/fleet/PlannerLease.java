package io.roost.reader.fleet;

import static io.roost.reader.fleet.planner.FleetTimeouts.MESSAGE_TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The object that names the planner: its time of renewal and its registration, as text.
 *
 * <p>The planner renews it only on request, because each write is a version in a versioned bucket.
 * A reader that cannot reach the planner makes that request by writing its own time with a leading
 * zero. The lease expires if the request is not answered within the message timeout.
 *
 * <p>Only readers that cannot reach the planner look at the time. A wrong clock or a damaged lease
 * therefore causes at most a change of planner, and two planners cause only cache misses.
 *
 * @param holder null if the object is missing or damaged
 * @param condition the precondition of a write that replaces the object as it was read
 */
public record PlannerLease(
    @Nullable Registration holder,
    long writtenAtMillis,
    boolean isRenewalRequested,
    WriteCondition condition) {
  static final String KEY = "members/planner";

  private static final long RELEASE_MILLIS = 0;

  private static final Pattern SYNTAX = Pattern.compile("(\\d{1,18}) (.+)");

  static PlannerLease parse(Optional<StoredObject> object) {
    if (object.isEmpty()) {
      return new PlannerLease(null, 0, false, WriteCondition.IF_ABSENT);
    }
    WriteCondition condition = WriteCondition.ifMatch(object.get().etag());
    Matcher matcher = SYNTAX.matcher(new String(object.get().content(), UTF_8));
    return matcher.matches()
        ? new PlannerLease(
            Registration.parseKey(matcher.group(2)).orElse(null),
            Long.parseLong(matcher.group(1)),
            matcher.group(1).startsWith("0"),
            condition)
        : new PlannerLease(null, 0, false, condition);
  }

  byte[] encode() {
    return ((isRenewalRequested ? "0" : "")
            + writtenAtMillis
            + " "
            + requireNonNull(holder).getKey())
        .getBytes(UTF_8);
  }

  /**
   * Returns what {@code self} writes to take the lease, renew it or request a renewal, or null.
   * Another reader's lease is valid at any age, unless that reader is {@code unreachable}, has
   * released it, or was an earlier process at the address of {@code self}.
   */
  @Nullable PlannerLease findUpdate(
      Registration self, @Nullable Registration unreachable, long nowMillis) {
    boolean isSuspect =
        Objects.equals(holder, unreachable)
            && Math.abs(nowMillis - writtenAtMillis) >= MESSAGE_TIMEOUT.toMillis();
    if (holder == null
        || writtenAtMillis == RELEASE_MILLIS
        || (holder.address().equals(self.address()) && !holder.equals(self))
        || (isRenewalRequested && (isSuspect || holder.equals(self)))) {
      return new PlannerLease(self, nowMillis, false, condition);
    }
    return isSuspect ? new PlannerLease(holder, nowMillis, true, condition) : null;
  }

  /** Returns what the holder writes to let the lease expire now. */
  PlannerLease createRelease(Registration self) {
    return new PlannerLease(self, RELEASE_MILLIS, true, condition);
  }
}
