package io.roost.storage.publish;

import io.roost.protocol.Arguments;
import io.roost.storage.metadata.CombinedLoads;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The caller's choices for one load. Start from {@link #DEFAULT}.
 *
 * @param baseVersion the version to replace, 0 if the segment must be new or deleted, or null for
 *     the version that is current when the load starts
 * @param loadId makes the load idempotent within its segment; null generates a unique one
 * @param source a description of where the ids came from, for the history
 * @param notes annotations for the history
 * @param allowEmpty whether an empty set may be published
 * @param overridePolicy whether to skip the segment's limit on removed ids
 */
public record LoadOptions(
    @Nullable Long baseVersion,
    @Nullable String loadId,
    String source,
    Map<String, String> notes,
    boolean allowEmpty,
    boolean overridePolicy) {
  public static final int MAX_LOAD_ID_LENGTH = 256;

  /** The limit on the source and the notes together, in characters. */
  public static final int MAX_ANNOTATION_LENGTH = 65_536;

  public static final LoadOptions DEFAULT = new LoadOptions(null, null, "", Map.of(), false, false);

  public LoadOptions {
    notes = Map.copyOf(notes);
    if (baseVersion != null && baseVersion < 0) {
      throw Arguments.createError("base must not be negative: " + baseVersion);
    }
    if (loadId != null && (loadId.isEmpty() || loadId.length() > MAX_LOAD_ID_LENGTH)) {
      throw Arguments.createError(
          "load_id must have 1 to " + MAX_LOAD_ID_LENGTH + " characters, not " + loadId.length());
    }
    if (loadId != null && !loadId.matches("[^\\p{Cc}\\p{Cs}]*")) {
      throw Arguments.createError(
          "load_id must not contain control characters or unpaired surrogates");
    }
    if (notes.containsKey(CombinedLoads.NOTE)) {
      throw Arguments.createError("the note name " + CombinedLoads.NOTE + " is reserved");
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

  public LoadOptions withBaseVersion(@Nullable Long value) {
    return new LoadOptions(value, loadId, source, notes, allowEmpty, overridePolicy);
  }

  public LoadOptions withLoadId(@Nullable String value) {
    return new LoadOptions(baseVersion, value, source, notes, allowEmpty, overridePolicy);
  }

  public LoadOptions withSource(String value) {
    return new LoadOptions(baseVersion, loadId, value, notes, allowEmpty, overridePolicy);
  }

  public LoadOptions withNote(String name, String value) {
    Map<String, String> extended = new HashMap<>(notes);
    extended.put(name, value);
    return new LoadOptions(baseVersion, loadId, source, extended, allowEmpty, overridePolicy);
  }

  public LoadOptions withAllowEmpty(boolean value) {
    return new LoadOptions(baseVersion, loadId, source, notes, value, overridePolicy);
  }

  public LoadOptions withOverridePolicy(boolean value) {
    return new LoadOptions(baseVersion, loadId, source, notes, allowEmpty, value);
  }
}
