package io.roost.faults.check;

/** What a violation breaks. P1 to P16 are listed in docs/guarantees.md. */
public enum Promise {
  P1,
  P2,
  P3,
  P4,
  P5,
  P6,
  P7,
  P8,
  P9,
  P10,
  P11,
  P12,
  P13,
  P14,
  P15,
  P16,
  /** The run reached every case of the update rules. */
  COVERAGE,
  /** An error code has only its documented causes. */
  ERROR_CODES,
  /** A request without the required token is refused. */
  AUTHENTICATION,
  /** Reads and the fleet recover in time, and reads survive lost or throttled responses. */
  AVAILABILITY
}
