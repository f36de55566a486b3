package io.roost.storage.store;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The precondition of a write: {@code If-None-Match: *}, {@code If-Match}, or neither. */
public record WriteCondition(boolean mustBeAbsent, @Nullable String expectedEtag) {
  public static final WriteCondition NONE = new WriteCondition(false, null);
  public static final WriteCondition IF_ABSENT = new WriteCondition(true, null);

  public static WriteCondition ifMatch(String etag) {
    return new WriteCondition(false, Objects.requireNonNull(etag, "etag"));
  }
}
