package io.roost.bench.driver;

import io.roost.client.RoostClient;
import io.roost.client.RoostClientBuilder;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.storage.store.StoreLocation;
import java.net.InetSocketAddress;
import java.net.URI;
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
 * @param writers the writers that take the publishes, or none to publish from this process
 */
public record Fleet(
    StoreLocation store,
    List<HostPort> readers,
    List<HostPort> echoServers,
    List<URI> writers,
    Tokens tokens) {
  /** The tokens of the readers, the writers and the store's control API. */
  public record Tokens(@Nullable String read, @Nullable String publish, @Nullable String store) {
    public static final Tokens NONE = new Tokens(null, null, null);

    @Override
    public String toString() {
      return "Tokens";
    }
  }

  public RoostClientBuilder createClientBuilder() {
    return RoostClient.builder(readers.stream().map(HostPort::toString).toList())
        .setToken(tokens.read);
  }

  /** Spells each reader's address as the member at that socket address advertises it. */
  Fleet withAdvertisedAddresses(List<Member> members) {
    Map<InetSocketAddress, HostPort> advertised = new HashMap<>();
    members.forEach(member -> advertised.put(member.address().toSocketAddress(), member.address()));
    List<HostPort> addresses =
        readers.stream()
            .map(reader -> advertised.getOrDefault(reader.toSocketAddress(), reader))
            .toList();
    return new Fleet(store, addresses, echoServers, writers, tokens);
  }
}
