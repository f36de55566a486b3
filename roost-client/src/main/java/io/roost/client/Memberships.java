package io.roost.client;

import io.roost.protocol.TaggedVersion;
import java.util.List;
import java.util.Map;

/**
 * The segments that hold an id, in name order.
 *
 * @param versions the one version that was read of each segment, whether or not it holds the id
 */
public record Memberships(List<String> segments, Map<String, TaggedVersion> versions) {}
