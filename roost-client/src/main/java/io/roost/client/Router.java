package io.roost.client;

import io.roost.client.connection.ConnectionPool;
import io.roost.client.connection.ReaderEndpoint;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.Placement;
import io.roost.protocol.wire.Requests;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The client's view of the fleet. It is only a hint, since any reader answers any query. The seed
 * addresses serve when no advertised address does, as behind a load balancer or after every member
 * has restarted. Only seeds are trusted by address alone. Thread-safe.
 */
final class Router {
  private static final Duration MIN_REFRESH_INTERVAL = Duration.ofMillis(200);
  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(2);

  private record View(Placement placement, List<ReaderEndpoint> endpoints) {}

  private final ConnectionPool pool;
  private final List<ReaderEndpoint> seeds;
  private final boolean routesToOwners;
  private final AtomicLong nextRefreshNanos = new AtomicLong(System.nanoTime());
  private volatile View view = new View(new Placement(List.of()), List.of());

  Router(ConnectionPool pool, List<HostPort> seedAddresses, boolean routesToOwners) {
    this.pool = pool;
    this.seeds = seedAddresses.stream().map(pool::getEndpoint).toList();
    this.routesToOwners = routesToOwners;
  }

  /** Installs the member list of the first seed that answers. Fails if every seed fails. */
  CompletableFuture<List<Member>> loadMembers(Duration timeout) {
    var firstReply = new CompletableFuture<List<Member>>();
    var remainingCount = new AtomicInteger(seeds.size());
    for (ReaderEndpoint seed : seeds) {
      var unused =
          seed.send(Requests.MEMBER_LIST, timeout)
              .whenComplete((members, failure) -> {
                if (failure == null) {
                  firstReply.complete(members);
                } else if (remainingCount.decrementAndGet() == 0) {
                  firstReply.completeExceptionally(failure);
                }
              });
    }
    return firstReply.thenApply(this::installMembers);
  }

  Placement getPlacement() {
    return view.placement();
  }

  /** Fetches the member list of {@code source} if its hash differs, at a bounded rate. */
  void refreshMembers(ReaderEndpoint source, int memberListHash) {
    if (memberListHash == view.placement().getMemberListHash()) {
      return;
    }
    long nowNanos = System.nanoTime();
    long dueNanos = nextRefreshNanos.get();
    if (nowNanos - dueNanos >= 0
        && nextRefreshNanos.compareAndSet(dueNanos, nowNanos + MIN_REFRESH_INTERVAL.toNanos())) {
      // After a failure, the next reply with a different hash triggers another attempt.
      var unused =
          source.send(Requests.MEMBER_LIST, REFRESH_TIMEOUT).thenApply(this::installMembers);
    }
  }

  private synchronized List<Member> installMembers(List<Member> members) {
    var placement = new Placement(members);
    view = new View(placement, placement.getMembers().stream().map(pool::getEndpoint).toList());
    Set<ReaderEndpoint> retained = new HashSet<>(view.endpoints());
    retained.addAll(seeds);
    pool.retainEndpoints(retained);
    return members;
  }

  /** Returns the first responsive choice for {@code slot} that is not in {@code excluded}. */
  @Nullable ReaderEndpoint findEndpoint(int slot, List<ReaderEndpoint> excluded) {
    View current = view;
    if (routesToOwners) {
      int index =
          current
              .placement()
              .chooseMemberIndex(slot, i -> isEligible(current.endpoints().get(i), excluded));
      if (index != Placement.NO_MEMBER) {
        return current.endpoints().get(index);
      }
    }
    for (int i = 0; i < seeds.size(); i++) {
      ReaderEndpoint seed = seeds.get((slot + i) % seeds.size());
      if (isEligible(seed, excluded)) {
        return seed;
      }
    }
    return null;
  }

  /** Returns the first responsive choice for {@code slot}, or a seed if none is responsive. */
  ReaderEndpoint chooseEndpoint(int slot) {
    ReaderEndpoint endpoint = findEndpoint(slot, List.of());
    return endpoint != null ? endpoint : seeds.get(slot % seeds.size());
  }

  private static boolean isEligible(ReaderEndpoint endpoint, List<ReaderEndpoint> excluded) {
    return endpoint.isResponsive() && !excluded.contains(endpoint);
  }
}
