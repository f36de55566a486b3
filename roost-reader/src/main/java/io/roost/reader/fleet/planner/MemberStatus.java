package io.roost.reader.fleet.planner;

import io.roost.protocol.Member;
import java.util.List;

/**
 * What a reader reports about itself.
 *
 * @param isStale whether the reader refuses queries because it cannot reach the store
 * @param warmTopologyId the last target topology whose share the reader has loaded
 * @param unreachableIncarnations the planner's suspects that this reader cannot reach either
 */
public record MemberStatus(
    Member member,
    boolean isDraining,
    boolean isStale,
    long cacheBytes,
    long warmTopologyId,
    List<Long> unreachableIncarnations) {}
