package io.roost.cache.disk;

import io.roost.bitmap.InvertedIds;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.ChangeIndex;
import io.roost.storage.metadata.ChangeRecord;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the filler needs to know about the store and the fleet.
 *
 * @param catalog lists the next current versions in name order after a name ("" to start), or none
 *     at the end. It throws a {@code RoostException} unless the catalog is complete and fresh.
 * @param latestVersions returns a segment's newest known version, or null if it has no data
 * @param changeSets reads a version's change set, and returns empty after any failure
 * @param changeBlocks reads a part of a large change
 */
public record FillEnvironment(
    Function<String, List<SegmentVersion>> catalog,
    Function<String, @Nullable SegmentVersion> latestVersions,
    Function<SegmentVersion, CompletableFuture<Optional<ChangeRecord>>> changeSets,
    BiFunction<SegmentVersion, List<ChangeIndex.Block>, CompletableFuture<InvertedIds>>
        changeBlocks,
    Supplier<LocalAssignment> assignment) {}
