package io.roost.faults.run;

import java.io.IOException;
import java.time.Duration;

/** One kind of fault. */
interface FaultAction {
  /** Added to a fault that must outlast the 2 s for which a reader may trust its catalog. */
  Duration FRESHNESS_LIMIT = Duration.ofSeconds(2);

  /** Injects the fault, keeps it for about {@code duration}, and removes it. */
  void injectFault(Duration duration) throws IOException, InterruptedException;
}
