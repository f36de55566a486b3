package io.roost.query.check;

import io.roost.query.version.ResolvedVersions;
import java.util.List;

/** The answer of an expression for one id, with each segment's own answer by segment index. */
public record Explanation(
    ResolvedVersions versions, boolean member, List<Boolean> segmentMembers) {}
