package io.roost.protocol.placement;

/**
 * The whole fleet's probes of one segment per second, estimated from {@link SegmentLoad}s.
 *
 * @param exposureSeconds the time that the estimate covers. It restarts when the rate changes.
 */
public record SegmentRate(
    String segment, float probeRate, float spreadRate, float exposureSeconds) {}
