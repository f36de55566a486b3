package io.roost.storage.publish;

import org.jspecify.annotations.Nullable;

/**
 * A client's request for the start version of a load.
 *
 * @param callNanos when the load was called, on the publisher's monotonic clock
 * @param minVersion a version that the client had seen before the call, or 0
 * @param maxVersion the latest version that the client accepts
 * @param isAddition whether the load only adds, so that a late start undoes nothing
 * @param loadId the load id under which to record the result, or null
 */
public record StartQuery(
    long callNanos, long minVersion, long maxVersion, boolean isAddition, @Nullable String loadId) {
  /** The loads up to {@code version} had been sent by {@code sentNanos}. */
  public record Result(long version, long sentNanos) {}
}
