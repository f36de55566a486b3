package io.roost.client.connection;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.roost.client.rpc.Endpoint;
import io.roost.client.rpc.EndpointPool;
import io.roost.client.rpc.FailureDetector;
import io.roost.client.rpc.FleetLatency;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The endpoints of one process. Thread-safe. The caller owns the event loop group. */
public final class ConnectionPool implements EndpointPool, AutoCloseable {
  private record Key(HostPort address, long incarnation) {}

  private final List<ConnectionScheduler> schedulers = new ArrayList<>();
  private final ConnectionOptions options;
  private final @Nullable StoreBinding storeBinding;
  private final FleetLatency fleetLatency = new FleetLatency();
  private final Map<Key, ReaderEndpoint> endpoints = new ConcurrentHashMap<>();
  private final AtomicInteger createdCount = new AtomicInteger();

  /** Creates a pool that ignores store ids, for a reader, which names its peers' incarnations. */
  public ConnectionPool(EventLoopGroup group, ConnectionOptions options) {
    this(group, options, null);
  }

  private ConnectionPool(
      EventLoopGroup group, ConnectionOptions options, @Nullable StoreBinding storeBinding) {
    group.forEach(
        executor -> schedulers.add(new ConnectionScheduler((EventLoop) executor, fleetLatency)));
    this.options = options;
    this.storeBinding = storeBinding;
  }

  /** Returns a pool whose connections fail unless they reach the same store as the first one. */
  public static ConnectionPool createBoundToFirstStore(
      EventLoopGroup group, ConnectionOptions options) {
    return new ConnectionPool(group, options, new StoreBinding());
  }

  @Override
  public ReaderEndpoint getEndpoint(HostPort address) {
    return getEndpoint(address, Member.ANY_INCARNATION);
  }

  @Override
  public ReaderEndpoint getEndpoint(Member member) {
    return getEndpoint(member.address(), member.incarnation());
  }

  /** Returns the same endpoint as long as it is retained. Does not connect. */
  public ReaderEndpoint getEndpoint(HostPort address, long incarnation) {
    return endpoints.computeIfAbsent(new Key(address, incarnation), this::createEndpoint);
  }

  @Override
  public void retainEndpoints(Set<? extends Endpoint> retained) {
    endpoints.forEach((key, endpoint) -> {
      if (!retained.contains(endpoint) && endpoints.remove(key, endpoint)) {
        endpoint.retire();
      }
    });
  }

  private ReaderEndpoint createEndpoint(Key key) {
    int defaultIndex = Math.floorMod(createdCount.getAndIncrement(), schedulers.size());
    var detector = new FailureDetector(fleetLatency, System.nanoTime());
    return new ReaderEndpoint(
        key.address(),
        key.incarnation(),
        options,
        storeBinding,
        detector,
        schedulers,
        defaultIndex);
  }

  /** Closes all connections asynchronously. Calls in flight and later calls fail. */
  @Override
  public void close() {
    schedulers.forEach(ConnectionScheduler::close);
    retainEndpoints(Set.of());
  }
}
