package io.roost.cache.disk;

import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts disk faults, and logs the first of each kind. Thread-safe. */
final class FailureCounter {
  private static final Logger LOGGER = LoggerFactory.getLogger(DiskTier.class);

  private final Path directory;
  private final Map<DiskFailure, Long> counts = new ConcurrentHashMap<>();

  FailureCounter(Path directory) {
    this.directory = directory;
  }

  void recordFailure(DiskFailure kind, String cause) {
    if (counts.merge(kind, 1L, Long::sum) == 1) {
      LOGGER.warn(
          "Disk cache {} had a {} failure, so some reads use the store: {}."
              + " Further ones are only counted in roost_disk_failures_total.",
          directory,
          kind,
          cause);
    }
  }

  Map<DiskFailure, Long> getCounts() {
    return Map.copyOf(counts);
  }
}
