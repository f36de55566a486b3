package io.roost.reader.peer;

import io.roost.client.connection.ConnectionPool;
import io.roost.client.rpc.CallContext;
import io.roost.client.rpc.ReplicaSelector;
import io.roost.protocol.Member;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.Topology;
import io.roost.query.check.PeerRouter;
import io.roost.query.scan.ScanFleet;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** One reader's calls to the others, which share one retry budget. Thread-safe. */
public final class Peers {
  final Supplier<LocalAssignment> assignment;
  final ConnectionPool pool;
  final BooleanSupplier isStoreStalled;
  final CallContext context = new CallContext((_, _) -> {}, 0);

  private final Member self;

  private volatile ReplicaSelector selector;

  public Peers(
      Member self,
      Supplier<LocalAssignment> assignment,
      ConnectionPool pool,
      BooleanSupplier isStoreStalled) {
    this.isStoreStalled = isStoreStalled;
    this.self = self;
    this.assignment = assignment;
    this.pool = pool;
    selector = ReplicaSelector.forReader(Topology.EMPTY, pool::getEndpoint, self);
  }

  public PeerRouter createCheckRouter() {
    return new CheckRouter(this, List.of());
  }

  public ScanFleet createScanFleet() {
    return new CountRouter(this);
  }

  ReplicaSelector getSelector(Topology topology) {
    ReplicaSelector current = selector;
    if (!current.getTopology().equals(topology)) {
      current = ReplicaSelector.forReader(topology, pool::getEndpoint, self);
      selector = current;
    }
    return current;
  }
}
