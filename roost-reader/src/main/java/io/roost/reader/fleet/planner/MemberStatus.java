package io.roost.reader.fleet.planner;

import io.roost.protocol.Member;
import java.util.List;

/**
 * What a reader reports about itself.
 *
 * @param warmTopologyId the last target topology whose share the reader has loaded
 * @param unreachableIncarnations the planner's suspects that this reader cannot reach either
 */
public record MemberStatus(
    Member member,
    boolean isDraining,
    long cacheBytes,
    long warmTopologyId,
    List<Long> unreachableIncarnations) {}
