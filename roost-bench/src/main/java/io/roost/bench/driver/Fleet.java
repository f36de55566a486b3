package io.roost.bench.driver;

import io.roost.client.RoostClient;
import io.roost.client.RoostClientBuilder;
import io.roost.protocol.HostPort;
import io.roost.storage.store.StoreLocation;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The system under test.
 *
 * @param store a test store that holds the dataset
 * @param readers every reader, since probes and metrics cover only these
 */
public record Fleet(
    StoreLocation store,
    List<HostPort> readers,
    @Nullable String token,
    @Nullable String storeToken) {
  RoostClient connectClient() {
    RoostClientBuilder builder =
        RoostClient.builder(readers.stream().map(HostPort::toString).toList());
    return (token == null ? builder : builder.setToken(token)).connect();
  }

  @Override
  public String toString() {
    return readers.size() + " readers over " + store;
  }
}
