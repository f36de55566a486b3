package io.roost.storage.publish;

import io.roost.protocol.Arguments;
import io.roost.storage.metadata.TokenNames;
import io.roost.storage.metadata.VersionKind;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The caller's choices for one load. Start from {@link #DEFAULT}.
 *
 * @param baseVersion the version to replace, 0 if the segment must be new or deleted, or null for
 *     the start version. Naming it waives the guard of {@code allowRemovals}.
 * @param startVersion the version that was current before the caller read its input, or null for
 *     the one that was current at the {@code origin}. It waives no guard. A repeat of {@code
 *     loadId} never starts later than its first attempt.
 * @param loadId makes the load idempotent within its segment; null generates a unique one
 * @param source a description of where the ids came from, for the history
 * @param notes annotations for the history
 * @param allowEmpty whether an empty set may be published
 * @param overridePolicy whether to skip the segment's limit on removed ids
 * @param allowRemovals whether a replacement may drop ids although the segment has had an addition
 *     since the last load with this option
 * @param origin the call or request of the load, or null for the call of the {@link Publisher}
 * @param requestKey identifies the request for {@link Publisher#refuseLoad}, or is empty
 */
public record LoadOptions(
    @Nullable Long baseVersion,
    @Nullable Long startVersion,
    @Nullable String loadId,
    String source,
    Map<String, String> notes,
    boolean allowEmpty,
    boolean overridePolicy,
    boolean allowRemovals,
    @Nullable LoadOrigin origin,
    String requestKey) {
  public static final int MAX_LOAD_ID_LENGTH = 256;

  /** The limit on the source and the notes together, in characters. */
  public static final int MAX_ANNOTATION_LENGTH = 65_536;

  private static final String RESERVED_NOTE_PREFIX = "roost.";

  private static final Set<String> RESERVED_NOTES =
      Set.of(
          VersionKind.ALLOW_REMOVALS_NOTE,
          VersionKind.ROLLBACK_NOTE,
          "allow_empty",
          "override_policy",
          VersionKind.SOURCE_VERSIONS_NOTE);

  public static final LoadOptions DEFAULT =
      new LoadOptions(null, null, null, "", Map.of(), false, false, false, null);

  public LoadOptions {
    notes = Map.copyOf(notes);
    if (baseVersion != null && baseVersion < 0) {
      throw Arguments.createError("base must not be negative: " + baseVersion);
    }
    if (startVersion != null && startVersion < 0) {
      throw Arguments.createError("start_version must not be negative: " + startVersion);
    }
    if (loadId != null) {
      checkLoadId(loadId);
    }
    for (String name : notes.keySet()) {
      if (RESERVED_NOTES.contains(name)
          || (name.startsWith(RESERVED_NOTE_PREFIX) && !TokenNames.NOTES.contains(name))) {
        throw Arguments.createError("the note name " + name + " is reserved");
      }
    }
    if (VersionKind.hasUpdateSummary(notes)) {
      throw Arguments.createError(
          "the note update must not have the form +COUNT:CHECKSUM, which is reserved");
    }
    long annotationLength = source.length();
    for (Map.Entry<String, String> note : notes.entrySet()) {
      annotationLength += (long) note.getKey().length() + note.getValue().length();
    }
    if (annotationLength > MAX_ANNOTATION_LENGTH) {
      throw Arguments.createError(
          "source and notes have %d characters; the limit is %d"
              .formatted(annotationLength, MAX_ANNOTATION_LENGTH));
    }
  }

  /** Creates options without a {@code requestKey}. */
  public LoadOptions(
      @Nullable Long baseVersion,
      @Nullable Long startVersion,
      @Nullable String loadId,
      String source,
      Map<String, String> notes,
      boolean allowEmpty,
      boolean overridePolicy,
      boolean allowRemovals,
      @Nullable LoadOrigin origin) {
    this(
        baseVersion,
        startVersion,
        loadId,
        source,
        notes,
        allowEmpty,
        overridePolicy,
        allowRemovals,
        origin,
        "");
  }

  public LoadOptions withRequestKey(String value) {
    return new LoadOptions(
        baseVersion,
        startVersion,
        loadId,
        source,
        notes,
        allowEmpty,
        overridePolicy,
        allowRemovals,
        origin,
        value);
  }

  public LoadOptions withBaseVersion(@Nullable Long value) {
    return new LoadOptions(
        value,
        startVersion,
        loadId,
        source,
        notes,
        allowEmpty,
        overridePolicy,
        allowRemovals,
        origin,
        requestKey);
  }

  public LoadOptions withStartVersion(@Nullable Long value) {
    return new LoadOptions(
        baseVersion,
        value,
        loadId,
        source,
        notes,
        allowEmpty,
        overridePolicy,
        allowRemovals,
        origin,
        requestKey);
  }

  public LoadOptions withLoadId(@Nullable String value) {
    return new LoadOptions(
        baseVersion,
        startVersion,
        value,
        source,
        notes,
        allowEmpty,
        overridePolicy,
        allowRemovals,
        origin,
        requestKey);
  }

  public LoadOptions withSource(String value) {
    return new LoadOptions(
        baseVersion,
        startVersion,
        loadId,
        value,
        notes,
        allowEmpty,
        overridePolicy,
        allowRemovals,
        origin,
        requestKey);
  }

  public LoadOptions withNote(String name, String value) {
    Map<String, String> extended = new HashMap<>(notes);
    extended.put(name, value);
    return new LoadOptions(
        baseVersion,
        startVersion,
        loadId,
        source,
        extended,
        allowEmpty,
        overridePolicy,
        allowRemovals,
        origin,
        requestKey);
  }

  public LoadOptions withAllowEmpty(boolean value) {
    return new LoadOptions(
        baseVersion,
        startVersion,
        loadId,
        source,
        notes,
        value,
        overridePolicy,
        allowRemovals,
        origin,
        requestKey);
  }

  public LoadOptions withOverridePolicy(boolean value) {
    return new LoadOptions(
        baseVersion,
        startVersion,
        loadId,
        source,
        notes,
        allowEmpty,
        value,
        allowRemovals,
        origin,
        requestKey);
  }

  public LoadOptions withAllowRemovals(boolean value) {
    return new LoadOptions(
        baseVersion,
        startVersion,
        loadId,
        source,
        notes,
        allowEmpty,
        overridePolicy,
        value,
        origin,
        requestKey);
  }

  public LoadOptions withOrigin(LoadOrigin value) {
    return new LoadOptions(
        baseVersion,
        startVersion,
        loadId,
        source,
        notes,
        allowEmpty,
        overridePolicy,
        allowRemovals,
        value,
        requestKey);
  }

  /** Returns options with which a load begins without writing anything. */
  public LoadOptions withDryRun() {
    return withOrigin(resolveOrigin(System.nanoTime()).markDryRun());
  }

  static void checkLoadId(String loadId) {
    if (loadId.isEmpty() || loadId.length() > MAX_LOAD_ID_LENGTH) {
      throw Arguments.createError(
          "load_id must have 1 to " + MAX_LOAD_ID_LENGTH + " characters, not " + loadId.length());
    }
    if (!loadId.matches("[^\\p{Cc}\\p{Cs}]*")) {
      throw Arguments.createError(
          "load_id must not contain control characters or unpaired surrogates");
    }
  }

  /** Returns the origin, or else one that arrives at {@code nowNanos}. */
  LoadOrigin resolveOrigin(long nowNanos) {
    return origin == null ? new LoadOrigin(nowNanos, false) : origin;
  }

  /**
   * Returns what a refusal applies to, so that a repeat with an override or another input works.
   *
   * @param content identifies the operation and its input
   */
  String describeRequest(String content) {
    return "base=%s allow_empty=%b override_policy=%b allow_removals=%b %s"
        .formatted(baseVersion, allowEmpty, overridePolicy, allowRemovals, content);
  }

  /** Base 0 fits every tombstone, so it does not name one version. */
  boolean namesBase() {
    return baseVersion != null && baseVersion > 0;
  }

  /** Returns whether the start version or the base depends on a record that has not been read. */
  boolean needsStart() {
    return (!namesBase() || hasStartRecord()) && (origin == null || !origin.isStarted());
  }

  /** Returns whether the load id is the caller's, and does not hold the start version itself. */
  public boolean hasStartRecord() {
    return loadId != null && GeneratedLoadIds.findStartVersion(loadId).isEmpty();
  }

  /** Returns the load id with its token's name, or null if the id is to be generated. */
  public @Nullable LoadName getLoadName() {
    return loadId == null
        ? null
        : new LoadName(
            loadId,
            notes.getOrDefault(TokenNames.NOTE, ""),
            notes.getOrDefault(TokenNames.HASH_NOTE, ""));
  }

  /** Returns a modifiable copy of the notes, without the hash of a bare token. */
  Map<String, String> copyStoredNotes() {
    Map<String, String> stored = new HashMap<>(notes);
    if (!stored.containsKey(TokenNames.NOTE)) {
      stored.remove(TokenNames.HASH_NOTE);
    }
    return stored;
  }

  /** Runs the origin's {@link LoadOrigin#callerCheck}. */
  void checkCaller() {
    if (origin != null) {
      origin.callerCheck().run();
    }
  }

  /** Fails if an option does not apply to additions and removals. */
  void checkUpdateOptions() {
    if (allowRemovals) {
      throw Arguments.createError("only a replacement takes --allow-removals");
    }
  }
}
