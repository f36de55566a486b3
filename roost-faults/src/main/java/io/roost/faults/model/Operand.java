package io.roost.faults.model;

/**
 * A segment in a query.
 *
 * @param version the argument of {@code constraint}, or 0
 */
public record Operand(Segment segment, Constraint constraint, long version) {
  /** What the caller may expect of the version that a query reads. */
  public enum Constraint {
    NONE,
    /** Sent as {@code name@>=version}. */
    MINIMUM,
    /** Sent as {@code name@version}. */
    PINNED,
    /** Not in the text: the Java client has seen the version and must pass it on by itself. */
    SEEN_BY_CLIENT,
    /** Not sent at all: the same reader process has served the version before. */
    SERVED_BY_READER
  }

  String formatReference() {
    return switch (constraint) {
      case MINIMUM -> segment.name() + "@>=" + version;
      case PINNED -> segment.name() + "@" + version;
      case NONE, SEEN_BY_CLIENT, SERVED_BY_READER -> segment.name();
    };
  }
}
