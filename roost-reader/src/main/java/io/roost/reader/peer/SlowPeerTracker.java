package io.roost.reader.peer;

import io.roost.protocol.HostPort;
import io.roost.storage.SegmentVersion;
import java.util.concurrent.Future;

/** Observes forwarded checks, to find a peer whose data reads are slower than this reader's. */
public interface SlowPeerTracker {
  /** Cancels {@code reply} if {@code peer} is found slow while the check still waits for it. */
  void trackCheck(HostPort peer, SegmentVersion version, Future<?> reply);
}
