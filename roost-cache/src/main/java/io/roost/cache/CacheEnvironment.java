package io.roost.cache;

/** What the cache needs to know about the fleet. No method may block. */
public interface CacheEnvironment {
  /** Returns whether this reader owns the placement slot, or will once it has joined. */
  boolean ownsSlot(int slot);

  /** Returns the number of readers that own slots. */
  int getReaderCount();

  /** Sends a read-ahead hint to the owner of its slot, without waiting for a reply. */
  void sendHint(WarmHint hint);
}
