package io.roost.storage.store;

import java.util.List;

/**
 * One reply to a list request. It may have any length, even if it is truncated.
 *
 * @param continuationToken requests the next page, or is empty if the store reports the end
 */
public record ListPage(List<ObjectSummary> objects, String continuationToken) {
  /** The most keys that S3 returns in one page. */
  public static final int MAX_KEY_COUNT = 1000;

  public boolean isTruncated() {
    return !continuationToken.isEmpty();
  }
}
