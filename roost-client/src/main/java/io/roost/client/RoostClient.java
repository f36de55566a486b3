package io.roost.client;

import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.EventExecutor;
import io.roost.client.connection.ConnectionPool;
import io.roost.client.connection.Transports;
import io.roost.client.rpc.Router;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.HostPort;
import io.roost.protocol.IdRange;
import io.roost.protocol.Ids;
import io.roost.protocol.Member;
import io.roost.protocol.ResultPage;
import io.roost.protocol.ResultPart;
import io.roost.protocol.RoostException;
import io.roost.protocol.WarmStatus;
import io.roost.protocol.wire.Query;
import io.roost.protocol.wire.ReaderStatus;
import io.roost.protocol.wire.Requests;
import io.roost.protocol.wire.TopSegments;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Queries the readers of the first store that it reaches. Thread-safe; an application needs one
 * instance.
 *
 * <pre>{@code
 * try (RoostClient client = RoostClient.connect("127.0.0.1:7400")) {
 *   boolean isMember = client.contains("vip EXCLUDING opted-out", 42).getValue();
 * }
 * }</pre>
 *
 * <p>A query that starts after another has completed never reads an older version of a segment,
 * unless it pins one. A failure is a {@link RoostException}, never the answer "not a member".
 * Invalid arguments throw at once, from asynchronous methods too. Futures complete on an I/O
 * thread, so their callbacks must not block. Cancelling a future cancels the reader's work.
 */
public final class RoostClient implements AutoCloseable {
  private final EventLoopGroup eventLoops;
  private final ConnectionPool pool;
  private final SegmentTracker tracker;
  private final QueryDispatcher dispatcher;

  RoostClient(RoostClientBuilder settings) {
    eventLoops = Transports.createEventLoopGroup("roost-client", settings.threadCount);
    pool = ConnectionPool.createBoundToFirstStore(eventLoops, settings.createConnectionOptions());
    tracker = new SegmentTracker(settings.sendsLastSeenVersions);
    var router =
        new Router(
            pool,
            settings.createRouterSettings(),
            System::nanoTime,
            ThreadLocalRandom.current().nextLong());
    dispatcher = new QueryDispatcher(router, settings);
  }

  /** Connects with default settings. See {@link #builder(List)}. */
  public static RoostClient connect(String... addresses) {
    return builder(addresses).connect();
  }

  public static RoostClientBuilder builder(String... addresses) {
    return builder(List.of(addresses));
  }

  /** Starts from the {@code HOST:PORT} of one or more readers; the client discovers the others. */
  public static RoostClientBuilder builder(List<String> addresses) {
    return new RoostClientBuilder(addresses);
  }

  /**
   * Makes this JVM compile the client's check path, by sending checks to a temporary stub on
   * loopback until {@code timeout} at the latest. Call it once, before the first burst of checks.
   */
  public static void warmUp(Duration timeout) {
    ClientWarmUp.sendChecks(
        ClientWarmUp.CHECK_COUNT, RoostClientBuilder.validateTimeout("timeout", timeout));
  }

  /** Returns whether {@code id} is in the result of {@code expression}. */
  public QueryResult<Boolean> contains(String expression, long id) {
    return awaitResult(containsAsync(expression, id));
  }

  public CompletableFuture<QueryResult<Boolean>> containsAsync(String expression, long id) {
    int unsignedId = Ids.checkId("id", id);
    return dispatcher.sendCheck(tracker.prepareExpression(expression), unsignedId);
  }

  /** Returns the membership of up to {@link Ids#MAX_BATCH_SIZE} ids, all on the same versions. */
  public QueryResult<boolean[]> containsEach(String expression, long... ids) {
    return awaitResult(containsEachAsync(expression, ids));
  }

  public CompletableFuture<QueryResult<boolean[]>> containsEachAsync(
      String expression, long... ids) {
    int[] unsignedIds = Ids.checkBatch(ids);
    return dispatcher.sendBatch(tracker.prepareExpression(expression), unsignedIds);
  }

  /** Returns the answer for {@code id} together with each segment's own answer. */
  public QueryResult<Explanation> explain(String expression, long id) {
    return awaitResult(explainAsync(expression, id));
  }

  public CompletableFuture<QueryResult<Explanation>> explainAsync(String expression, long id) {
    int unsignedId = Ids.checkId("id", id);
    TrackedExpression tracked = tracker.prepareExpression(expression);
    var request = Requests.createExplain(tracked.createQuery(), unsignedId);
    return dispatcher.sendToReplica(
        tracked, unsignedId, request, answers -> Explanation.from(tracked.expression, answers));
  }

  /**
   * Returns the segments with {@code prefix} that hold {@code id}, among those that the token may
   * read. A segment that is under 2 s old may be missing.
   */
  public Memberships listMemberships(long id, String prefix) {
    Ids.checkId("id", id);
    var result = new Memberships(new ArrayList<>(), new LinkedHashMap<>());
    for (String cursor = ""; ; ) {
      List<String> names =
          awaitResult(dispatcher.sendControlRequest(Requests.createList(prefix, cursor)));
      addMemberships(id, names, "", result);
      if (names.size() < Expression.MAX_OPERANDS) {
        return result;
      }
      cursor = names.get(names.size() - 1);
    }
  }

  private void addMemberships(long id, List<String> names, String constraint, Memberships result) {
    if (names.isEmpty()) {
      return;
    }
    try {
      QueryResult<Explanation> page = explain(String.join(" XOR ", names) + constraint, id);
      names.stream()
          .filter(page.getValue().membershipBySegment()::get)
          .forEach(result.segments()::add);
      result.versions().putAll(page.getTaggedVersions());
    } catch (RoostException error) {
      boolean isUnknown =
          error.getCode() == ErrorCode.SEGMENT_NOT_FOUND && error.getVersions().isEmpty();
      if (!isUnknown || !constraint.isEmpty()) {
        addMemberships(id, error.removeDeletedSegments(names), "", result);
      } else if (names.size() == 1) {
        // Another reader has listed the segment before this one has polled it.
        addMemberships(id, names, Expression.LATEST, result);
      } else {
        // The error does not name that segment, and @latest costs a store read for each operand.
        addMemberships(id, names.subList(0, names.size() / 2), "", result);
        addMemberships(id, names.subList(names.size() / 2, names.size()), "", result);
      }
    }
  }

  /** Returns the exact number of ids in the result of {@code expression}. */
  public QueryResult<Long> count(String expression) {
    return count(expression, IdRange.ALL);
  }

  public QueryResult<Long> count(String expression, IdRange range) {
    return awaitResult(countAsync(expression, range));
  }

  public CompletableFuture<QueryResult<Long>> countAsync(String expression) {
    return countAsync(expression, IdRange.ALL);
  }

  public CompletableFuture<QueryResult<Long>> countAsync(String expression, IdRange range) {
    TrackedExpression tracked = tracker.prepareExpression(expression);
    var request = Requests.createCount(tracked.createQuery(), List.of(range));
    return dispatcher.sendCount(tracked, request, counts -> counts[0]);
  }

  /** Splits the result into {@code partCount} id ranges of nearly equal count. */
  public QueryResult<List<ResultPart>> split(String expression, int partCount) {
    return split(expression, IdRange.ALL, partCount);
  }

  public QueryResult<List<ResultPart>> split(String expression, IdRange range, int partCount) {
    return awaitResult(splitAsync(expression, range, partCount));
  }

  public CompletableFuture<QueryResult<List<ResultPart>>> splitAsync(
      String expression, IdRange range, int partCount) {
    TrackedExpression tracked = tracker.prepareExpression(expression);
    var request = Requests.createSplit(tracked.createQuery(), range, partCount);
    return dispatcher.sendCount(tracked, request, Function.identity());
  }

  /**
   * Announces checks of {@code expression}, whose segments then count as being checked for {@code
   * duration}. It returns when the readers have cached what fits, or after 20 s. It is only a hint.
   */
  public QueryResult<WarmStatus> warm(String expression, Duration duration) {
    return awaitResult(warmAsync(expression, duration));
  }

  public CompletableFuture<QueryResult<WarmStatus>> warmAsync(
      String expression, Duration duration) {
    int seconds = WarmStatus.checkSeconds(duration.toSeconds());
    TrackedExpression tracked = tracker.prepareExpression(expression);
    return dispatcher.sendToAnyReader(tracked, Requests.createWarm(tracked.createQuery(), seconds));
  }

  /** Returns the result's ids in ascending order. Blocks until the first page has arrived. */
  public QueryResult<ResultIterator> iterateMembers(String expression) {
    return iterateMembers(expression, IdRange.ALL);
  }

  public QueryResult<ResultIterator> iterateMembers(String expression, IdRange range) {
    QueryResult<ResultPage> first =
        awaitResult(
            fetchPage(expression, null, range, Integer.MAX_VALUE, ResultIterator.FIRST_PAGE_BYTES));
    long[] versions = first.toVersionNumbers();
    ResultIterator.PageSource source =
        pageRange ->
            fetchPage(
                expression, versions, pageRange, Integer.MAX_VALUE, ResultPage.MAX_REQUEST_BYTES);
    return first.withValue(
        new ResultIterator(
            range, first.getValue(), source, page -> awaitResult(page).requireSameObjects(first)));
  }

  /** Fetches one result page from a random reader, on {@code exactVersions} if they are given. */
  CompletableFuture<QueryResult<ResultPage>> fetchPage(
      String expression, long @Nullable [] exactVersions, IdRange range, int maxIds, int maxBytes) {
    TrackedExpression tracked = tracker.prepareExpression(expression);
    Query query =
        exactVersions == null
            ? tracked.createQuery()
            : Query.withExactVersions(expression, exactVersions);
    var request = Requests.createPage(query.withTags(), range, maxIds, maxBytes);
    return dispatcher.sendToAnyReader(tracked, request);
  }

  /** Returns the readers that the client knows of. Replies to queries keep the list current. */
  public List<Member> getReaders() {
    return dispatcher.router.getMembers();
  }

  /** Asks one reader for its status, without retries. */
  public CompletableFuture<ReaderStatus> getStatusAsync(HostPort address) {
    return pool.getEndpoint(address)
        .send(Requests.STATUS, Duration.ofNanos(dispatcher.checkTimeoutNanos));
  }

  /** Returns the whole fleet's load of the last minute, with the first {@code limit} segments. */
  public TopSegments getTop(TopSegments.Order order, int limit) {
    return awaitResult(dispatcher.sendControlRequest(Requests.createTop(order, limit, true)));
  }

  /** Fails the queries in flight and stops the I/O threads, without waiting for either. */
  @Override
  public void close() {
    dispatcher.context.close();
    pool.close();
    var unused = eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  void loadAssignment(Duration timeout) {
    awaitResult(dispatcher.router.loadAssignment(timeout));
  }

  /** Waits for {@code future}. An interrupt cancels it and leaves the interrupt status set. */
  <T> T awaitResult(CompletableFuture<T> future) {
    for (EventExecutor eventLoop : eventLoops) {
      if (eventLoop.inEventLoop()) {
        future.cancel(false);
        throw new IllegalStateException(
            "a blocking call on the client's I/O thread would deadlock; use the Async method");
      }
    }
    try {
      return future.get();
    } catch (ExecutionException failure) {
      throw RoostException.from(failure);
    } catch (InterruptedException interrupt) {
      future.cancel(false);
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted while waiting for a reply");
    }
  }
}
