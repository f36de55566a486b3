package io.roost.cache.load;

/** What a cache miss adds to a reader's load. */
public enum ReadCost {
  /** It joins a read that is queued or in flight. */
  NONE,
  DISK,
  /** A read from the store, or from a peer that may need the store for it. */
  STORE
}
