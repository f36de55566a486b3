package io.roost.query.check;

import io.roost.query.version.ResolvedVersions;

/** The answer for each id of a check, in request order, and the versions that were read. */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record CheckResult(ResolvedVersions versions, boolean[] members) {}
