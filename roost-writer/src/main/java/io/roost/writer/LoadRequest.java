package io.roost.writer;

import io.roost.protocol.Arguments;
import io.roost.protocol.SegmentNames;
import io.roost.storage.publish.LoadOptions;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * One version to publish.
 *
 * @param expectedRowCount the number of ids, including duplicates, that the sources must have in
 *     total, or null for any number
 * @param asOf the event time of the whole change, or null
 */
public record LoadRequest(
    String segment,
    SegmentChange change,
    LoadOptions options,
    @Nullable Long expectedRowCount,
    @Nullable Instant asOf) {
  public LoadRequest {
    SegmentNames.checkName(segment);
    if (expectedRowCount != null) {
      Arguments.checkRange("expect-rows", expectedRowCount, 0, Long.MAX_VALUE);
    }
    if (asOf != null && change instanceof SegmentChange.Update && options.baseVersion() != null) {
      throw Arguments.createError(
          "an update with as_of is ordered by that time, and takes no base");
    }
  }

  /** Creates a request without an event time. */
  public LoadRequest(
      String segment, SegmentChange change, LoadOptions options, @Nullable Long expectedRowCount) {
    this(segment, change, options, expectedRowCount, null);
  }

  public LoadRequest withOptions(LoadOptions value) {
    return new LoadRequest(segment, change, value, expectedRowCount, asOf);
  }

  public LoadRequest withAsOf(@Nullable Instant value) {
    return new LoadRequest(segment, change, options, expectedRowCount, value);
  }
}
