package io.roost.storage.store;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.apache.hc.client5.http.SystemDefaultDnsResolver;

/**
 * Orders a host's addresses so that successive connections start at different ones. Addresses of
 * the family that the JDK does not prefer follow, and recently failed ones are last. Thread-safe.
 */
final class AddressRotation extends SystemDefaultDnsResolver {
  private static final long FAILURE_TTL_NANOS = Duration.ofSeconds(30).toNanos();

  interface NameService {
    InetAddress[] resolveHost(String host) throws UnknownHostException;
  }

  private final NameService nameService;
  private final LongSupplier nanoClock;
  private final Map<InetAddress, Long> failureNanos = new HashMap<>();
  private int lookupCount;

  AddressRotation(NameService nameService, LongSupplier nanoClock) {
    this.nameService = nameService;
    this.nanoClock = nanoClock;
  }

  @Override
  public InetAddress[] resolve(String host) throws UnknownHostException {
    return orderAddresses(nameService.resolveHost(host));
  }

  synchronized void recordFailure(InetAddress address) {
    failureNanos.put(address, nanoClock.getAsLong());
  }

  private synchronized InetAddress[] orderAddresses(InetAddress[] resolved) {
    long now = nanoClock.getAsLong();
    failureNanos.values().removeIf(nanos -> now - nanos > FAILURE_TTL_NANOS);
    List<InetAddress> addresses = new ArrayList<>(List.of(resolved));
    Collections.rotate(addresses, -lookupCount++);
    addresses.sort(
        Comparator.<InetAddress, Boolean>comparing(failureNanos::containsKey)
            .thenComparing(address -> address.getClass() != resolved[0].getClass()));
    return addresses.toArray(InetAddress[]::new);
  }
}
