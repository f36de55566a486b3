package io.roost.query.memory;

import java.util.List;

/**
 * The budgets of a {@link MemoryPlan} that are fixed when the JVM starts.
 *
 * @param limitBytes the limit for the whole process
 * @param tlsHeapBytes the part of {@code maxHeapBytes} for TLS sessions with the store and peers
 * @param networkBytes off-heap connection buffers
 */
public record JvmLimits(long limitBytes, long maxHeapBytes, long tlsHeapBytes, long networkBytes) {
  private static final long MIB = 1 << 20;
  private static final String NETWORK_PROPERTY = "io.netty.maxDirectMemory";

  /** The sessions of up to 400 store connections. */
  private static final long STORE_TLS_HEAP_BYTES = 16 * MIB;

  /** The sessions of the connections to 200 peers. */
  private static final long PEER_TLS_HEAP_BYTES = 4 * MIB;

  /** Each connection can hold a partial record of 16 KiB. */
  private static final long MIN_TLS_NETWORK_BYTES = 28 * MIB;

  /** Returns the limits with which a reader's JVM should start. */
  public static JvmLimits create(long limitBytes, boolean hasStoreTls, boolean hasServerTls) {
    long limitMib = limitBytes / MIB;
    // The second term leaves the collector room beside the metadata of a million segments. See
    // journal/decisions/reader-heap-at-peak.md. The JVM rounds its heap up to a multiple of 2 MiB.
    long heapBytes = Math.max(92 + limitMib / 24, 56 + limitMib / 9) / 2 * 2 * MIB;
    long tlsHeapBytes =
        (hasStoreTls ? STORE_TLS_HEAP_BYTES : 0) + (hasServerTls ? PEER_TLS_HEAP_BYTES : 0);
    long networkBytes =
        Math.max((8 + limitMib / 128) * MIB, hasServerTls ? MIN_TLS_NETWORK_BYTES : 0);
    return new JvmLimits(limitBytes, heapBytes + tlsHeapBytes, tlsHeapBytes, networkBytes);
  }

  public List<String> toJvmOptions() {
    return List.of(
        "-Xms" + maxHeapBytes,
        "-Xmx" + maxHeapBytes,
        "-XX:MaxDirectMemorySize=" + (limitBytes + networkBytes),
        "-D" + NETWORK_PROPERTY + "=" + networkBytes);
  }

  /** Returns the limits of the running JVM, whose user may have overridden these. */
  public JvmLimits withActualValues() {
    return new JvmLimits(
        limitBytes,
        Runtime.getRuntime().maxMemory(),
        tlsHeapBytes,
        Long.getLong(NETWORK_PROPERTY, networkBytes));
  }
}
