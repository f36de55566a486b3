package io.roost.client.connection;

import java.net.InetAddress;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Orders the addresses of one host name by their last failure, because a reader that is paused or
 * has lost the store still accepts connections. Not thread-safe.
 */
final class AddressOrder {
  /** Trying an address that accepts nothing delays the others, so it stays last for this long. */
  static final long CONNECT_TIMEOUT_PENALTY_NANOS = 30_000_000_000L;

  private final Map<InetAddress, Long> failureNanosByAddress = new HashMap<>();

  void recordFailure(InetAddress address, long nowNanos) {
    failureNanosByAddress.put(address, nowNanos);
  }

  void recordConnectTimeout(InetAddress address, long nowNanos) {
    recordFailure(address, nowNanos + CONNECT_TIMEOUT_PENALTY_NANOS);
  }

  /** Addresses that never failed come first, in their given order. */
  void sortAddresses(List<InetAddress> addresses) {
    failureNanosByAddress.keySet().retainAll(Set.copyOf(addresses));
    addresses.sort(
        Comparator.comparingLong(
            address -> failureNanosByAddress.getOrDefault(address, Long.MIN_VALUE)));
  }
}
