package io.roost.writer;

import io.roost.protocol.Arguments;
import io.roost.protocol.SegmentNames;
import io.roost.storage.publish.LoadOptions;
import org.jspecify.annotations.Nullable;

/**
 * One version to publish.
 *
 * @param expectedRowCount the number of ids, including duplicates, that the sources must have in
 *     total, or null for any number
 */
public record LoadRequest(
    String segment, SegmentChange change, LoadOptions options, @Nullable Long expectedRowCount) {
  public LoadRequest {
    SegmentNames.checkName(segment);
    if (expectedRowCount != null) {
      Arguments.checkRange("expect-rows", expectedRowCount, 0, Long.MAX_VALUE);
    }
  }

  public LoadRequest withOptions(LoadOptions value) {
    return new LoadRequest(segment, change, value, expectedRowCount);
  }
}
