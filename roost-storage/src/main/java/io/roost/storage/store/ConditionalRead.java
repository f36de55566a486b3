package io.roost.storage.store;

/** The result of {@link ObjectStore#getIfChanged}. A changed object is a {@link StoredObject}. */
public sealed interface ConditionalRead
    permits StoredObject, ConditionalRead.Unchanged, ConditionalRead.Missing {
  /** The object still has the caller's ETag. */
  record Unchanged() implements ConditionalRead {}

  /** The key does not exist. */
  record Missing() implements ConditionalRead {}
}
