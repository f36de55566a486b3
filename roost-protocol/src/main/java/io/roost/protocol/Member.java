package io.roost.protocol;

/**
 * A reader of the fleet.
 *
 * @param id the identity that determines the reader's slots; it survives a restart
 * @param address where clients and peers connect
 * @param incarnation a random number that identifies one process. Callers name it when they
 *     connect, so that no other process answers at {@code address}.
 * @param zone the reader's availability zone, or {@link #NO_ZONE}
 */
public record Member(String id, HostPort address, long incarnation, String zone) {
  public static final String NO_ZONE = "";

  /** Matches every process. */
  public static final long ANY_INCARNATION = 0;

  private static final long ABSENT_INCARNATION = Long.MAX_VALUE;

  public Member(String id, HostPort address, long incarnation) {
    this(id, address, incarnation, NO_ZONE);
  }

  public Member(String id, HostPort address) {
    this(id, address, ANY_INCARNATION);
  }

  /**
   * Returns the placeholder of a saved member that has not started again. It keeps its slots, so
   * that a restart moves no data, and callers find it unresponsive. Its saved incarnation could be
   * answered: in a copy of a bucket, the saved members belong to the original.
   */
  public Member markAbsent() {
    return new Member(id, address, ABSENT_INCARNATION, zone);
  }

  public boolean isAbsent() {
    return incarnation == ABSENT_INCARNATION;
  }
}
