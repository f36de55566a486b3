package io.roost.query.check;

import io.roost.query.version.ResolvedVersions;

/** The cells of a {@link CheckPart} after its evaluation, and the versions that were read. */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record PartResult(ResolvedVersions versions, long[] cells) {}
