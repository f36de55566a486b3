package io.roost.client.connection;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.roost.protocol.HostPort;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** The endpoints of one process. Thread-safe. The caller owns the event loop group. */
public final class ConnectionPool implements AutoCloseable {
  private final List<ConnectionScheduler> schedulers = new ArrayList<>();
  private final ConnectionOptions options;
  private final Map<HostPort, ReaderEndpoint> endpoints = new ConcurrentHashMap<>();
  private final AtomicInteger createdCount = new AtomicInteger();

  public ConnectionPool(EventLoopGroup group, ConnectionOptions options) {
    group.forEach(executor -> schedulers.add(new ConnectionScheduler((EventLoop) executor)));
    this.options = options;
  }

  /** Returns the same endpoint for {@code address} as long as it is retained. Does not connect. */
  public ReaderEndpoint getEndpoint(HostPort address) {
    return endpoints.computeIfAbsent(address, this::createEndpoint);
  }

  /** Drops every other endpoint. Its connections close once their calls have finished. */
  public void retainEndpoints(Set<HostPort> addresses) {
    endpoints.forEach((address, endpoint) -> {
      if (!addresses.contains(address) && endpoints.remove(address, endpoint)) {
        endpoint.retire();
      }
    });
  }

  private ReaderEndpoint createEndpoint(HostPort address) {
    int defaultIndex = Math.floorMod(createdCount.getAndIncrement(), schedulers.size());
    return new ReaderEndpoint(address, options, schedulers, defaultIndex);
  }

  /** Closes all connections asynchronously. Calls in flight and later calls fail. */
  @Override
  public void close() {
    schedulers.forEach(ConnectionScheduler::close);
    retainEndpoints(Set.of());
  }
}
