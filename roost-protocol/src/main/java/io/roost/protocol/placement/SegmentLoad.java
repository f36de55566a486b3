package io.roost.protocol.placement;

/**
 * The probes of one segment that one reader's cache answered or loaded since its last report.
 *
 * @param spreadCount the part of {@code probeCount} that predicts probes of the segment's other
 *     pages. It omits the probes of pages that are far hotter than the rest.
 */
public record SegmentLoad(String segment, int probeCount, int spreadCount) {}
