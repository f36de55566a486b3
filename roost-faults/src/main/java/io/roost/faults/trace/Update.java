package io.roost.faults.trace;

import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A load of one of the small segments on which the update rules are checked.
 *
 * @param sendsLoadId false if {@code loadId} names the load only in the trace
 * @param ids the input of an addition, a removal or a replacement
 * @param targetVersion the version that a rollback or a frozen query copies
 * @param baseVersion the base that the caller names, or {@link #NO_VERSION}
 * @param startVersion the start version that the caller names, or {@link #NO_VERSION}
 */
public record Update(
    String segment,
    String loadId,
    boolean sendsLoadId,
    Event.LoadKind kind,
    Set<Long> ids,
    long targetVersion,
    boolean allowsRemovals,
    long baseVersion,
    long startVersion) {
  public static final long NO_VERSION = -1;

  /** Precedes the start version in a load id that the Python client has generated. */
  private static final String GENERATED_ID_INFIX = ".start-";

  public static Update create(
      String segment, String loadId, Event.LoadKind kind, Set<Long> ids, long targetVersion) {
    return new Update(
        segment, loadId, true, kind, ids, targetVersion, false, NO_VERSION, NO_VERSION);
  }

  public Update withAllowRemovals() {
    return new Update(
        segment, loadId, sendsLoadId, kind, ids, targetVersion, true, baseVersion, startVersion);
  }

  public Update withBaseVersion(long version) {
    return new Update(
        segment,
        loadId,
        sendsLoadId,
        kind,
        ids,
        targetVersion,
        allowsRemovals,
        version,
        startVersion);
  }

  public Update withStartVersion(long version) {
    return new Update(
        segment,
        loadId,
        sendsLoadId,
        kind,
        ids,
        targetVersion,
        allowsRemovals,
        baseVersion,
        version);
  }

  public Update withoutLoadId() {
    return new Update(
        segment,
        loadId,
        false,
        kind,
        ids,
        targetVersion,
        allowsRemovals,
        baseVersion,
        startVersion);
  }

  /** Returns this load under the id that its client has generated. */
  public Update withLoadId(String id) {
    return new Update(
        segment, id, true, kind, ids, targetVersion, allowsRemovals, baseVersion, startVersion);
  }

  /** Returns whether only a default start version keeps this load from undoing an addition. */
  public boolean removesFromDefaultStart() {
    return findStartVersion().isEmpty()
        && kind != Event.LoadKind.ADD
        && (allowsRemovals || !replacesContent());
  }

  /** Returns whether a segment that has had an addition must refuse this load's first call. */
  public boolean needsStartVersion() {
    return removesFromDefaultStart() && sendsLoadId && !loadId.contains(GENERATED_ID_INFIX);
  }

  /** Returns the version that the caller names as the base or the start. */
  public Optional<Long> findStartVersion() {
    return Stream.of(baseVersion, startVersion)
        .filter(version -> version != NO_VERSION)
        .findFirst();
  }

  public boolean replacesContent() {
    return kind == Event.LoadKind.REPLACE || kind == Event.LoadKind.QUERY;
  }

  public boolean waivesGuard() {
    return allowsRemovals || baseVersion != NO_VERSION;
  }

  public boolean copiesVersion() {
    return kind == Event.LoadKind.ROLLBACK || kind == Event.LoadKind.QUERY;
  }
}
