package io.roost.protocol;

/** The share of a reader's capacity that pays for a request. The encoding is the ordinal plus 1. */
public enum RequestClass {
  /** A single check, also when it is merged with others. */
  CHECK,
  BATCH,
  /** A count, a split or a result page. */
  SCAN,
  /** Work that no caller waits for, such as prefetch. */
  BACKGROUND,
  /** Handshakes, health probes, reports and polls. */
  CONTROL
}
