package io.roost.writer;

import io.roost.protocol.RoostException;
import io.roost.storage.publish.SetDiff;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a dry run.
 *
 * @param addedSample the smallest ids that the load would add
 * @param removedSample the smallest ids that the load would remove
 * @param refusal the error of a guard that would refuse the load, or null
 */
public record LoadPreview(
    String segment,
    long baseVersion,
    long rowCount,
    long cardinality,
    SetDiff diff,
    List<Long> addedSample,
    List<Long> removedSample,
    @Nullable RoostException refusal) {
  /** Returns the fields that the command line and the HTTP API report, in order. */
  public Map<String, Object> getFields() {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("segment", segment);
    fields.put("base", baseVersion);
    fields.put("rows", rowCount);
    fields.put("cardinality", cardinality);
    fields.put("added", diff.addedCount());
    fields.put("removed", diff.removedCount());
    fields.put("added_sample", addedSample);
    fields.put("removed_sample", removedSample);
    return fields;
  }
}
