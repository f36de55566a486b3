package io.roost.reader.fill;

import io.roost.cache.SegmentCache;
import io.roost.cache.load.PageSource;
import io.roost.cache.load.RangeRequest;
import io.roost.cache.peer.BufferAllocator;
import io.roost.cache.peer.FillServer;
import io.roost.cache.peer.FillStatistics;
import io.roost.cache.peer.PeerPageSource;
import io.roost.client.connection.ConnectionOptions;
import io.roost.client.connection.ConnectionPool;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Member;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.query.fetch.ScanFetcher;
import io.roost.query.version.VersionResolver;
import io.roost.storage.SegmentVersion;
import io.roost.storage.store.ObjectStore;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Assembles one reader's ends of peer fills, and owns their threads. Thread-safe. */
public final class PeerFills implements AutoCloseable {
  static final int MAX_PENDING_REQUESTS = 1024;

  /** Bounds the buffers of replies that wait for a busy event loop. */
  private static final int MAX_QUEUED_REPLY_BYTES = 4 * FillSession.MAX_REPLY_LENGTH;

  /** One part in this many of the fetch buffers may hold completed reads for peers. */
  private static final int RETAINED_BUFFER_DIVISOR = 8;

  final Semaphore pendingRequests = new Semaphore(MAX_PENDING_REQUESTS);
  final Semaphore queuedReplyBytes = new Semaphore(MAX_QUEUED_REPLY_BYTES);
  final LongAdder sentBytes = new LongAdder();

  /** It stops before the connections that submit to it, whose requests need no reply by then. */
  final ExecutorService worker =
      new ThreadPoolExecutor(
          1,
          1,
          0,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          Thread.ofPlatform().name("roost-fill").daemon().factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  final FillServer server;

  private final BooleanSupplier isStoreStalled;
  private final ReaderCache cache;
  private final FillTransport transport;
  private final PeerPageSource pageSource;
  private final Supplier<LocalAssignment> assignment;
  private final Queue<CompletableFuture<Void>> pendingPreparations = new ConcurrentLinkedQueue<>();

  /** The members at the last {@link #runMaintenance}. */
  private List<Member> members = List.of();

  /**
   * This reader's access to the object store.
   *
   * @param bufferBytes the size of the pool that {@code pages} and {@code allocator} share
   * @param isStalled whether the store answers none of the reads of {@code pages}
   */
  public record Store(
      PageSource pages,
      BufferAllocator allocator,
      long bufferBytes,
      ObjectStore pointers,
      BooleanSupplier isStalled) {}

  public PeerFills(
      Store store,
      Supplier<LocalAssignment> assignment,
      ConnectionPool checkConnections,
      ConnectionOptions options) {
    this.assignment = assignment;
    cache = new ReaderCache(store.pointers);
    server =
        new FillServer(store.pages, store.bufferBytes / RETAINED_BUFFER_DIVISOR, cache, worker);
    isStoreStalled = store.isStalled;
    transport = new FillTransport(checkConnections, options, assignment, isStoreStalled);
    pageSource = new PeerPageSource(server, transport, store.allocator, assignment);
  }

  /**
   * Call it once, before the first request.
   *
   * @param warmer receives each new version that a peer names before a poll does
   */
  public void start(
      SegmentCache segmentCache, VersionResolver resolver, Consumer<SegmentVersion> warmer) {
    cache.services.complete(new ReaderCache.Services(segmentCache, resolver, warmer));
  }

  public boolean isStoreStalled() {
    return isStoreStalled.getAsBoolean();
  }

  public PageSource getPageSource() {
    return pageSource;
  }

  /** Returns a fetcher that prefers the peers' caches to {@code store}. */
  public ScanFetcher wrapScanFetcher(ScanFetcher store) {
    return store.withTier(pageSource::readCachedPages);
  }

  /** As {@link FillServer#prepareBytes}, but fails once this reader's catalog polls do. */
  CompletableFuture<Void> prepareBytes(RangeRequest range, boolean mayLoad) {
    CompletableFuture<Void> preparation = server.prepareBytes(range, mayLoad);
    if (!preparation.isDone()) {
      pendingPreparations.add(preparation);
    }
    return preparation;
  }

  /**
   * Releases expired buffers, the connections to former members, and the peers that wait for a
   * store that this reader cannot reach. Call it every 100 ms.
   */
  public void runMaintenance() {
    server.runMaintenance();
    pendingPreparations.removeIf(CompletableFuture::isDone);
    if (!pendingPreparations.isEmpty() && !cache.services.resultNow().resolver().isReady()) {
      var error =
          new RoostException(ErrorCode.STORE_UNAVAILABLE, "this reader cannot reach the store");
      pendingPreparations.forEach(preparation -> preparation.completeExceptionally(error));
    }
    Assignment current = assignment.get().getAssignment();
    List<Member> currentMembers =
        Stream.of(current.serving(), current.target())
            .flatMap(placement -> placement.topology().getMembers().stream())
            .toList();
    if (!currentMembers.equals(members)) {
      members = currentMembers;
      transport.retainMembers(members);
    }
  }

  public FillStatistics getStatistics() {
    return pageSource.getStatistics(sentBytes.sum());
  }

  @Override
  public void close() {
    transport.close();
    worker.shutdownNow();
  }
}
