package io.roost.storage.publish;

import io.roost.storage.metadata.EventTimeState;
import io.roost.storage.metadata.Events;

/** The events of an update that no committed version is known to supersede. */
final class PendingEvents {
  /** The version up to which the history has been searched. Only one search runs at a time. */
  long searchedVersion;

  /** Guarded by {@code this}. */
  private Events remaining;

  PendingEvents(Events events) {
    remaining = events;
  }

  synchronized Events getRemaining() {
    return remaining;
  }

  synchronized long getMinStamp() {
    return remaining.streamStamps().min().orElse(Long.MAX_VALUE);
  }

  synchronized void dropDisallowed(EventTimeState state) {
    remaining = remaining.selectStamps(state::allowsEvent);
  }

  synchronized void dropSuperseded(Events recorded) {
    remaining = remaining.dropSuperseded(recorded::getStamp);
  }
}
