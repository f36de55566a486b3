package io.roost.server;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import org.slf4j.LoggerFactory;

/** The number of file descriptors that a process may have open. */
public record DescriptorLimit(long maxCount) {

  /** Clients get an eighth of a limit that is too low for the whole reserve. */
  private static final int MIN_SHARE_DIVISOR = 8;

  public static DescriptorLimit readProcessLimit() {
    return new DescriptorLimit(
        ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
            ? system.getMaxFileDescriptorCount()
            : Long.MAX_VALUE);
  }

  /**
   * Returns how many of {@code connectionCount} clients fit beside {@code reservedCount} other
   * descriptors, and logs a warning if not all do.
   */
  public int limitConnectionCount(int connectionCount, int reservedCount) {
    long availableCount = Math.max(maxCount - reservedCount, maxCount / MIN_SHARE_DIVISOR);
    // The JDK reports RLIM_INFINITY as -1.
    if (maxCount < 0 || connectionCount <= availableCount) {
      return connectionCount;
    }
    LoggerFactory.getLogger(DescriptorLimit.class)
        .warn(
            "The file descriptor limit of {} allows {} connections; {} need `ulimit -n {}`",
            maxCount,
            availableCount,
            connectionCount,
            connectionCount + reservedCount);
    return (int) availableCount;
  }
}
