package io.roost.devstore;

import java.util.stream.Stream;

/** A fixed set of monitors, chosen by key. */
final class StripedLocks {
  private final Object[] locks = Stream.generate(Object::new).limit(4096).toArray();

  Object getLock(String key) {
    return locks[Math.floorMod(key.hashCode(), locks.length)];
  }
}
