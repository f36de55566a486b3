package io.roost.storage.publish;

import io.roost.protocol.RoostException;
import io.roost.storage.metadata.EventTimeState;
import io.roost.storage.metadata.Events;
import org.jspecify.annotations.Nullable;

/**
 * A consumer of recorded events, which {@link EventHistory#runSearches} brings up to a version. It
 * is in one run at a time.
 */
abstract class EventSearch {
  /** The result of {@link #getStartVersion} for which the search holds, or null before any run. */
  @Nullable Long startVersion;

  /** The version up to which the search has had all events that it needs. */
  long searchedVersion;

  /** Why the latest run could not read a version that this search needs. */
  @Nullable RoostException failure;

  /** Returns the version after which recorded events count. */
  long getStartVersion(EventTimeState state) {
    return state.baseVersion();
  }

  /** Discards the effect of all accepted events, because their versions no longer count. */
  abstract void restartSearch();

  /** Returns the stamp above which the search needs events. Thread-safe. */
  abstract long getMinStamp(EventTimeState state);

  /** Receives one version's events, in any order of versions. Thread-safe. */
  abstract void acceptEvents(Events recorded);

  final void checkFailure() {
    if (failure != null) {
      throw failure;
    }
  }
}
