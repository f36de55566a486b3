package io.roost.query.scan.result;

/** The encoding of an exported result. */
public enum ExportFormat {
  /** Ascending decimal ids, one a line. */
  TEXT,
  /** The portable 32-bit Roaring format. */
  ROARING
}
