package io.roost.reader.service;

import io.roost.cache.SegmentCache;
import io.roost.client.connection.ConnectionPool;
import io.roost.protocol.Arguments;
import io.roost.protocol.Member;
import io.roost.protocol.wire.Requests;
import io.roost.protocol.wire.TopSegments;
import io.roost.protocol.wire.TopSegments.Order;
import io.roost.query.admission.Overload;
import io.roost.reader.fleet.FleetDriver;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/** Adds up the members' recent load by segment. Thread-safe. */
public final class TopService {
  private static final Duration PEER_TIMEOUT = Duration.ofSeconds(3);

  /** Bounds the heap of one request to about 3 MB, by asking each of many members for few rows. */
  private static final int MAX_ROW_COUNT = 16_384;

  private static final int MAX_PENDING_COUNT = 2;

  private final Semaphore permits = new Semaphore(MAX_PENDING_COUNT);
  private final SegmentCache cache;
  private final FleetDriver fleet;
  private final ConnectionPool pool;
  private final Executor background;

  public TopService(
      SegmentCache cache, FleetDriver fleet, ConnectionPool pool, Executor background) {
    this.cache = cache;
    this.fleet = fleet;
    this.pool = pool;
    this.background = background;
  }

  /** Returns the first segments of the fleet, or else of this reader alone. */
  public CompletableFuture<TopSegments> getTop(
      Order order, long requestedLimit, boolean includesPeers) {
    int limit = (int) Arguments.checkRange("limit", requestedLimit, 1, TopSegments.MAX_LIMIT);
    CompletableFuture<TopSegments> own =
        CompletableFuture.supplyAsync(() -> cache.summarizeLoad(order), background);
    if (!includesPeers) {
      return own.thenApply(top -> TopSegments.sum(List.of(top), order, limit));
    }
    if (!permits.tryAcquire()) {
      own.cancel(false);
      throw Overload.createRefusal(
          MAX_PENDING_COUNT + " requests for the fleet's load are pending");
    }
    List<Member> members = fleet.getMembers();
    int rowCount = Math.clamp(MAX_ROW_COUNT / (members.size() + 1), 1, TopSegments.MAX_LIMIT);
    var request = Requests.createTop(order, rowCount, false);
    List<CompletableFuture<TopSegments>> parts =
        Stream.concat(
                Stream.of(own),
                members.stream()
                    .filter(member -> !member.id().equals(fleet.getSelf().id()))
                    .map(member ->
                        pool.getEndpoint(member)
                            .send(request, PEER_TIMEOUT)
                            .exceptionally(_ -> TopSegments.UNREACHABLE)))
            .toList();
    // A cancelled copy still releases the permit.
    return CompletableFuture.allOf(parts.toArray(CompletableFuture<?>[]::new))
        .thenApplyAsync(
            _ ->
                TopSegments.sum(parts.stream().map(CompletableFuture::join).toList(), order, limit),
            background)
        .whenComplete((_, _) -> permits.release())
        .copy();
  }
}
