package io.roost.bench.driver;

import io.roost.client.RoostClient;
import io.roost.client.RoostClientBuilder;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.storage.store.StoreLocation;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The system under test.
 *
 * @param store a test store that holds the dataset
 * @param readers every reader, since probes and metrics cover only these. The order determines
 *     their {@link Zones}.
 * @param echoServers one beside each reader, or none to measure no echo
 */
public record Fleet(
    StoreLocation store,
    List<HostPort> readers,
    List<HostPort> echoServers,
    @Nullable String token,
    @Nullable String storeToken) {
  RoostClientBuilder createClientBuilder() {
    return RoostClient.builder(readers.stream().map(HostPort::toString).toList()).setToken(token);
  }

  /** Spells each reader's address as the member at that socket address advertises it. */
  Fleet withAdvertisedAddresses(List<Member> members) {
    Map<InetSocketAddress, HostPort> advertised = new HashMap<>();
    members.forEach(member -> advertised.put(member.address().toSocketAddress(), member.address()));
    List<HostPort> addresses =
        readers.stream()
            .map(reader -> advertised.getOrDefault(reader.toSocketAddress(), reader))
            .toList();
    return new Fleet(store, addresses, echoServers, token, storeToken);
  }

  @Override
  public String toString() {
    return readers.size() + " readers over " + store;
  }
}
