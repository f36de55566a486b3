package io.roost.storage.publish;

import org.jspecify.annotations.Nullable;

/**
 * A client's request for the start version of a load.
 *
 * @param callNanos when the load was called, on the publisher's monotonic clock
 * @param minVersion a version that the client had seen before the call, or 0
 * @param maxVersion the latest version that the client accepts
 * @param isAddition whether the load only adds, so that a late start undoes nothing
 * @param isRemoval whether the load may remove added ids without a guard or an event time
 * @param loadName the load id under which to record the result, or null
 */
public record StartQuery(
    long callNanos,
    long minVersion,
    long maxVersion,
    boolean isAddition,
    boolean isRemoval,
    @Nullable LoadName loadName) {

  /** Creates a query whose result is not recorded. */
  public StartQuery(long callNanos, long minVersion, long maxVersion, boolean isAddition) {
    this(callNanos, minVersion, maxVersion, isAddition, false, null);
  }

  /** The loads up to {@code version} had been sent by {@code sentNanos}. */
  public record Result(long version, long sentNanos) {}
}
