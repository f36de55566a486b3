package io.roost.storage.metadata;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * A segment's policy and its revision.
 *
 * @param revision rises by 1 with every policy change, also one to the same values. Loads do not
 *     change it. It is 0 in a new segment, and in a pointer of format version 1 or 2.
 */
public record RevisedPolicy(SegmentPolicy policy, long revision) {
  /** Returns the revision that replaces this one with {@code nextPolicy}. */
  public RevisedPolicy createSuccessor(SegmentPolicy nextPolicy) {
    return new RevisedPolicy(nextPolicy, revision + 1);
  }

  /** Returns the fields that the command line and the HTTP API report, in order. */
  public Map<String, Object> getFields(String segment) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("segment", segment);
    fields.put("max_removed_share", policy.maxRemovedShare());
    fields.put("retention_seconds", policy.retention().toSeconds());
    fields.put("revision", revision);
    fields.put("event_time", policy.usesEventTime());
    fields.put("update_retention_seconds", policy.updateRetention().toSeconds());
    fields.put("expire_after_seconds", policy.expireAfter().toSeconds());
    return fields;
  }
}
