package io.roost.query.version;

/**
 * The state of a {@link VersionResolver}.
 *
 * @param segmentCount the known segments that are not deleted
 * @param freshnessMillis the age of the last poll that confirmed the catalog, or the resolver's own
 *     age if there was none
 * @param pollFailureCount the polls that failed or returned a corrupt head
 * @param pointerReadCount the pointer reads that requests caused
 * @param regressionCount those that contradicted the history or a version that the reader had seen
 */
public record VersionStatistics(
    int segmentCount,
    long freshnessMillis,
    long pollFailureCount,
    long pointerReadCount,
    long regressionCount) {
  /** Describes a {@code segmentCount} of 0, which is also what a mistyped prefix looks like. */
  public static final String EMPTY_STORE_WARNING =
      "The store holds no segments. Unless it is new, check the bucket and prefix of --store.";
}
