package io.roost.storage.gc;

import java.util.List;

/**
 * The result of one collection.
 *
 * @param actions what was done, or in a dry run what would be done
 * @param problems one message per skipped segment or failed step; empty after a good collection
 */
public record CollectionReport(List<CollectorAction> actions, List<String> problems) {
  public long getFreedBytes() {
    return actions.stream().mapToLong(CollectorAction::freedBytes).sum();
  }
}
