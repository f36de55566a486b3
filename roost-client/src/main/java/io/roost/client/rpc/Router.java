package io.roost.client.rpc;

import io.roost.client.connection.Failures;
import io.roost.client.connection.UnreachableException;
import io.roost.client.rpc.ReplicaSelector.Scope;
import io.roost.protocol.Deadline;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentPlacement;
import io.roost.protocol.placement.Topology;
import io.roost.protocol.wire.Requests;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The client's view of the fleet. It is only a hint, since any reader answers any query. The seed
 * addresses serve when no advertised address does, as behind a load balancer or after every member
 * has restarted. Thread-safe.
 */
public final class Router {
  private static final Duration MIN_REFRESH_INTERVAL = Duration.ofMillis(200);
  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(2);

  /** Bounds each search in an outage of all readers. */
  private static final int MAX_SKIPPED_READER_COUNT = 8;

  private static final int MAX_SAMPLED_MEMBER_COUNT = 32;

  /** Readers lag each other by less. An epoch that no reply carries for this long was abandoned. */
  public static final Duration MAX_EPOCH_MISMATCH = Duration.ofSeconds(2);

  /** What a query is routed by: its operands in a placement, and one unsigned id. */
  public record Route(Function<Placement, SegmentPlacement[]> operands, int id) {}

  /** An empty {@code zone} prefers none. Without {@code routesToOwners}, only seeds are used. */
  public record Settings(List<HostPort> seedAddresses, boolean routesToOwners, String zone) {}

  private record View(Assignment assignment, ReplicaSelector selector) {}

  private final EndpointPool pool;
  private final List<Endpoint> seeds;
  private final boolean routesToOwners;
  private final String zone;
  private final long randomSeed;
  private final LongSupplier nanoClock;
  private final AtomicLong nextRefreshNanos;
  private volatile View view;

  /** Null unless every reply since some instant has carried another epoch than the view's. */
  private volatile @Nullable Deadline mismatchDeadline;

  /** {@code randomSeed} breaks ties between replicas, and should differ between clients. */
  public Router(EndpointPool pool, Settings settings, LongSupplier nanoClock, long randomSeed) {
    this.randomSeed = randomSeed;
    this.pool = pool;
    this.nanoClock = nanoClock;
    seeds = settings.seedAddresses().stream().map(pool::getEndpoint).toList();
    routesToOwners = settings.routesToOwners();
    zone = settings.zone();
    nextRefreshNanos = new AtomicLong(nanoClock.getAsLong());
    view =
        new View(
            Assignment.EMPTY,
            ReplicaSelector.forClient(Topology.EMPTY, pool::getEndpoint, zone, randomSeed));
  }

  /** Installs the assignment of the first seed that answers. Fails if every seed fails. */
  public CompletableFuture<Assignment> loadAssignment(Duration timeout) {
    return loadAssignment(timeout, null);
  }

  private CompletableFuture<Assignment> loadAssignment(
      Duration timeout, @Nullable RoostException earlierFailure) {
    long startNanos = nanoClock.getAsLong();
    return fetchAssignment(seeds, timeout, earlierFailure)
        .exceptionallyCompose(failure -> {
          // A silent connection is closed before a long timeout ends. A refusal takes no time.
          Duration elapsed = Duration.ofNanos(nanoClock.getAsLong() - startNanos);
          return elapsed.compareTo(REFRESH_TIMEOUT) > 0 && elapsed.compareTo(timeout) < 0
              ? loadAssignment(timeout.minus(elapsed), RoostException.from(failure))
              : CompletableFuture.failedFuture(failure);
        });
  }

  public List<Member> getMembers() {
    return view.selector().getTopology().getMembers();
  }

  /** Returns the placement that queries follow, which has no members without owner routing. */
  public Placement getRoutedPlacement() {
    return (routesToOwners ? view.assignment() : Assignment.EMPTY).serving();
  }

  /** Fetches the assignment of {@code source} if its epoch supersedes ours, at a bounded rate. */
  public void recordEpoch(Endpoint source, int epoch) {
    int epochDifference = epoch - view.assignment().epoch();
    Deadline deadline = mismatchDeadline;
    if (epochDifference == 0) {
      if (deadline != null) {
        mismatchDeadline = null;
      }
      return;
    }
    long nowNanos = nanoClock.getAsLong();
    if (deadline == null) {
      deadline = new Deadline(nowNanos + MAX_EPOCH_MISMATCH.toNanos());
      mismatchDeadline = deadline;
    }
    long dueNanos = nextRefreshNanos.get();
    if ((epochDifference > 0 || deadline.isExpired(nowNanos))
        && nowNanos - dueNanos >= 0
        && nextRefreshNanos.compareAndSet(dueNanos, nowNanos + MIN_REFRESH_INTERVAL.toNanos())) {
      // After a failure, the next such reply triggers another attempt.
      var unused = fetchAssignment(List.of(source), REFRESH_TIMEOUT, null);
    }
  }

  private CompletableFuture<Assignment> fetchAssignment(
      List<? extends Endpoint> sources, Duration timeout, @Nullable RoostException earlierFailure) {
    View previous = view;
    var firstReply = new CompletableFuture<Assignment>();
    var remainingCount = new AtomicInteger(sources.size());
    AtomicReference<@Nullable RoostException> mergedFailure = new AtomicReference<>(earlierFailure);
    var listener =
        new CallListener<Assignment>() {
          @Override
          public void onReply(Assignment assignment, int epoch) {
            installAssignment(previous, assignment);
            firstReply.complete(assignment);
          }

          @Override
          public void onFailure(RoostException failure) {
            // A reader's reply says more than another seed's silence.
            mergedFailure.updateAndGet(earlier ->
                earlier == null || earlier instanceof UnreachableException
                    ? Failures.mergeFailures(failure, earlier)
                    : Failures.mergeFailures(earlier, failure));
            if (remainingCount.decrementAndGet() == 0) {
              firstReply.completeExceptionally(mergedFailure.get());
            }
          }
        };
    var request = Requests.createAssignment(previous.assignment());
    var context = RequestContext.of(Deadline.after(timeout), RequestClass.CONTROL);
    sources.forEach(source -> source.startCall(request, context, listener));
    return firstReply;
  }

  /** Replaces {@code previous}, or a view with an older epoch that has replaced it meanwhile. */
  private synchronized void installAssignment(View previous, Assignment assignment) {
    if (!view.equals(previous) && assignment.epoch() - view.assignment().epoch() <= 0) {
      return;
    }
    Topology topology = assignment.serving().topology();
    ReplicaSelector selector = view.selector();
    if (!topology.equals(selector.getTopology())) {
      selector = ReplicaSelector.forClient(topology, pool::getEndpoint, zone, randomSeed);
      Set<Endpoint> retained = new HashSet<>(seeds);
      topology.getMembers().forEach(member -> retained.add(pool.getEndpoint(member)));
      pool.retainEndpoints(retained);
    }
    view = new View(assignment, selector);
    mismatchDeadline = null;
  }

  /** Returns the reader for the first attempt of a query. */
  public Endpoint selectFirstEndpoint(Route route, long nowNanos) {
    return Objects.requireNonNull(findEndpoint(route, Scope.ALL, List.of(), nowNanos));
  }

  /**
   * Returns a responsive reader that is not in {@code excluded}, or null. For the scope {@code ALL}
   * without exclusions, an unresponsive seed is the last resort. A reader that has just reported
   * {@code store_unavailable} comes after those that have not.
   */
  public @Nullable Endpoint findEndpoint(
      Route route, Scope scope, List<Endpoint> excluded, long nowNanos) {
    Endpoint preferred = findPreferredEndpoint(route, scope, excluded, nowNanos);
    if (preferred == null || !preferred.getFailureDetector().hasStoreFailure(nowNanos)) {
      return preferred;
    }
    List<Endpoint> skipped = new ArrayList<>(excluded);
    skipped.add(preferred);
    for (int count = 0; count < MAX_SKIPPED_READER_COUNT; count++) {
      Endpoint next = findPreferredEndpoint(route, scope, skipped, nowNanos);
      if (next == null) {
        break;
      }
      if (!next.getFailureDetector().hasStoreFailure(nowNanos)) {
        return next;
      }
      skipped.add(next);
    }
    return preferred;
  }

  private @Nullable Endpoint findPreferredEndpoint(
      Route route, Scope scope, List<Endpoint> excluded, long nowNanos) {
    Endpoint endpoint = null;
    if (routesToOwners) {
      View current = view;
      ReplicaSelector selector = current.selector();
      SegmentPlacement[] operands = route.operands().apply(current.assignment().serving());
      endpoint = selector.selectEndpoint(operands, route.id(), scope, excluded, nowNanos);
      if (endpoint != null || scope != Scope.ALL) {
        return endpoint;
      }
      endpoint = sampleEligible(selector, route.id() + nowNanos, excluded);
    }
    if (endpoint == null) {
      endpoint = findEligible(seeds::get, seeds.size(), route.id(), excluded);
    }
    return endpoint == null && scope == Scope.ALL && excluded.isEmpty()
        ? seeds.get(Math.floorMod(route.id(), seeds.size()))
        : endpoint;
  }

  /** Tries all members of a small fleet. In a large one, a retry samples other members. */
  private static @Nullable Endpoint sampleEligible(
      ReplicaSelector selector, long seed, List<Endpoint> excluded) {
    int memberCount = selector.getTopology().getMemberCount();
    int sampleCount = Math.min(memberCount, MAX_SAMPLED_MEMBER_COUNT);
    long offset = new SplittableRandom(seed).nextInt();
    // Evenly spaced, since neighbouring members often share a zone.
    IntFunction<Endpoint> sample =
        i ->
            selector.getEndpoint(
                Math.floorMod(offset + i * memberCount / sampleCount, memberCount));
    return findEligible(sample, sampleCount, 0, excluded);
  }

  private static @Nullable Endpoint findEligible(
      IntFunction<Endpoint> endpoints, int count, long offset, List<Endpoint> excluded) {
    for (int i = 0; i < count; i++) {
      Endpoint endpoint = endpoints.apply(Math.floorMod(offset + i, count));
      if (ReplicaSelector.isEligible(endpoint, excluded)) {
        return endpoint;
      }
    }
    return null;
  }
}
