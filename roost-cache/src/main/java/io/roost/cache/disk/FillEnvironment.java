package io.roost.cache.disk;

import io.roost.protocol.placement.LocalAssignment;
import io.roost.storage.SegmentVersion;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;

/**
 * What the filler needs to know about the store and the fleet.
 *
 * @param catalog lists the next current versions in name order after a name ("" to start), or none
 *     at the end. It throws a {@code RoostException} unless the catalog is complete and fresh.
 * @param probeRates the whole fleet's probes of a segment per second, or 0 if they are unknown
 */
public record FillEnvironment(
    Function<String, List<SegmentVersion>> catalog,
    Supplier<LocalAssignment> assignment,
    ToDoubleFunction<String> probeRates) {}
