package io.roost.storage.store;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Returns a host's last addresses if a look-up fails or is slow, so that only the first connection
 * depends on DNS. Thread-safe.
 */
final class FallbackNameService implements AddressRotation.NameService {
  private record Lookup(Thread thread, long deadlineNanos) {}

  private final AddressRotation.NameService delegate;
  private final Duration timeout;
  private final Map<String, InetAddress[]> lastAddresses = new ConcurrentHashMap<>();
  private final Map<String, Lookup> lookups = new ConcurrentHashMap<>();

  /** A look-up that exceeds {@code timeout} continues, and delays no further caller. */
  FallbackNameService(AddressRotation.NameService delegate, Duration timeout) {
    this.delegate = delegate;
    this.timeout = timeout;
  }

  @Override
  public InetAddress[] resolveHost(String host) throws UnknownHostException {
    InetAddress[] previous = lastAddresses.get(host);
    if (previous == null) {
      return lookUpHost(host);
    }
    Lookup lookup =
        lookups.compute(
            host, (_, last) -> last != null && last.thread().isAlive() ? last : startLookup(host));
    try {
      TimeUnit.NANOSECONDS.timedJoin(lookup.thread(), lookup.deadlineNanos() - System.nanoTime());
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return lastAddresses.getOrDefault(host, previous);
  }

  private Lookup startLookup(String host) {
    // The native resolver would pin a virtual thread's carrier.
    Thread thread = Thread.ofPlatform().daemon().name("roost-dns").start(() -> refreshHost(host));
    return new Lookup(thread, System.nanoTime() + timeout.toNanos());
  }

  private void refreshHost(String host) {
    try {
      var _ = lookUpHost(host);
    } catch (UnknownHostException _) {
      // The last addresses stay in use.
    }
  }

  private InetAddress[] lookUpHost(String host) throws UnknownHostException {
    InetAddress[] addresses = delegate.resolveHost(host);
    lastAddresses.put(host, addresses);
    return addresses;
  }
}
