package io.roost.bench.driver;

/** The requests of an overload. Cold ones use random ids of a segment that no other check uses. */
public enum OverloadKind {
  CACHED_CHECKS(64, 1),
  COLD_CHECKS(128, 1),
  CACHED_BATCHES(4, 10_000),
  COLD_BATCHES(4, 1_000),
  /** Counts of three large segments. */
  COUNTS(2, 0);

  /** About as many callers as keep one reader at its capacity. */
  final int callersPerReader;

  final int idsPerCall;

  OverloadKind(int callersPerReader, int idsPerCall) {
    this.callersPerReader = callersPerReader;
    this.idsPerCall = idsPerCall;
  }
}
