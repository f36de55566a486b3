package io.roost.reader;

import io.netty.channel.EventLoopGroup;
import io.roost.cache.CacheSettings;
import io.roost.cache.CacheWarmer;
import io.roost.cache.SegmentCache;
import io.roost.cache.VersionDeriver;
import io.roost.cache.disk.DiskSettings;
import io.roost.cache.disk.FillEnvironment;
import io.roost.cache.load.ChangeBlockLoader;
import io.roost.cache.load.StorePageSource;
import io.roost.cache.peer.BufferAllocator;
import io.roost.client.connection.ConnectionPool;
import io.roost.client.connection.Transports;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.RoostException;
import io.roost.query.admission.AdmissionController;
import io.roost.query.admission.BackgroundShare;
import io.roost.query.admission.Budget;
import io.roost.query.admission.Overload;
import io.roost.query.check.CheckEngine;
import io.roost.query.fetch.FetchScheduler;
import io.roost.query.memory.HeapBudget;
import io.roost.query.memory.MemoryMonitor;
import io.roost.query.memory.MemoryPlan;
import io.roost.query.scan.ScanService;
import io.roost.query.scan.execution.ScanSettings;
import io.roost.query.system.TimeSlice;
import io.roost.query.version.VersionResolver;
import io.roost.reader.fill.PeerFills;
import io.roost.reader.fill.ReaderDisk;
import io.roost.reader.fleet.Catalog;
import io.roost.reader.fleet.DataPlane;
import io.roost.reader.fleet.FleetDriver;
import io.roost.reader.fleet.FleetSettings;
import io.roost.reader.fleet.FleetStore;
import io.roost.reader.fleet.PeerMessenger;
import io.roost.reader.fleet.SystemScheduler;
import io.roost.reader.fleet.planner.FleetTimeouts;
import io.roost.reader.fleet.planner.Planner;
import io.roost.reader.http.HttpApi;
import io.roost.reader.net.Listener;
import io.roost.reader.net.StallSampler;
import io.roost.reader.peer.Peers;
import io.roost.reader.service.ReaderMonitor;
import io.roost.reader.service.ReaderServices;
import io.roost.reader.service.ReaderStatistics;
import io.roost.reader.service.RequestMetrics;
import io.roost.reader.service.RetentionMonitor;
import io.roost.reader.service.ScanRunner;
import io.roost.reader.service.TopService;
import io.roost.reader.service.WarmService;
import io.roost.storage.FollowingStorePin;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.StoreConfirmer;
import io.roost.storage.StoreIdentity;
import io.roost.storage.VirtualThreads;
import io.roost.storage.store.ConnectionCheck;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreRetrier;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One running reader: assembles its components and owns their lifetimes. */
public final class ReaderServer implements AutoCloseable {
  /** How long a reader that has left the fleet waits for its requests in flight. */
  public static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);

  /** How long a planner withholds traffic from a reader that has joined and is not warm. */
  public static final Duration WARM_TIMEOUT =
      FleetTimeouts.TICK.multipliedBy(FleetTimeouts.WARM_TIMEOUT_TICKS);

  private static final Logger LOGGER = LoggerFactory.getLogger(ReaderServer.class);
  private static final int CATALOG_CONNECTIONS = 16;
  private static final int POINTER_CONNECTIONS = 64;
  private static final int FLEET_CONNECTIONS = 32;
  private static final Duration FLEET_TIMEOUT = Duration.ofSeconds(4);
  private static final Duration STORE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration POINTER_TIMEOUT = Duration.ofSeconds(1);

  private static final int MAINTENANCE_INTERVAL_MILLIS = 100;
  private static final int BACKGROUND_QUEUE_SIZE = 32;
  private static final Duration START_POLL_INTERVAL = Duration.ofMillis(10);

  /** A longer download of the catalog must not fail the probes of {@code /healthz}. */
  private static final Duration MAX_PORT_DELAY = Duration.ofSeconds(5);

  /** Opens a store client with a connection pool of its own. The reader closes it. */
  public interface StoreOpener {
    ObjectStore open(int maxConnections, Duration requestTimeout, ConnectionCheck check);
  }

  private final Deque<Runnable> closeActions = new ConcurrentLinkedDeque<>();
  private final ReaderServices services;
  private final HttpApi httpApi;
  private final Listener listener;

  private volatile long warmUpHeapBytes;

  /** Must not run before the reader owns its port, since it registers that address. */
  private Runnable joinAction = () -> {};

  /** Starts a reader without a disk cache. */
  public ReaderServer(ReaderSettings settings, StoreOpener stores) {
    this(settings, null, stores);
  }

  /** Starts a reader without a warm-up. */
  public ReaderServer(
      ReaderSettings settings, @Nullable DiskSettings diskSettings, StoreOpener stores) {
    this(settings, diskSettings, stores, CompletableFuture.allOf());
  }

  /**
   * Opens the port after the first attempt to load the catalog or {@link #MAX_PORT_DELAY}, or at
   * once if it is 0. In the background, the reader then joins the fleet and loads its share.
   *
   * @param warmUp until it completes, the reader is neither warm nor ready. The first query
   *     completes it, because real traffic needs the CPU time and compiles the right code. So does
   *     a lack of memory: see {@link #setWarmUpHeapBytes}.
   */
  public ReaderServer(
      ReaderSettings settings,
      @Nullable DiskSettings diskSettings,
      StoreOpener stores,
      CompletableFuture<Void> warmUp) {
    try {
      InetSocketAddress address = settings.resolveListenAddress();
      EventLoopGroup eventLoops =
          Transports.createEventLoopGroup("roost-io", settings.eventLoopCount());
      closeActions.push(
          () -> eventLoops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly());
      eventLoops.forEach(eventLoop -> eventLoop.execute(TimeSlice::requestShortSlice));
      listener = new Listener(address, eventLoops, settings.getListenerSettings());
      closeActions.push(listener::close);
      services = startServices(settings, diskSettings, stores, eventLoops, listener, warmUp);
      httpApi = new HttpApi(services);
      // Refusing a full load would take the CPU time that the catalog needs.
      long deadlineNanos = System.nanoTime() + MAX_PORT_DELAY.toNanos();
      while (address.getPort() != 0
          && services.resolver().isStarting()
          && System.nanoTime() - deadlineNanos < 0) {
        LockSupport.parkNanos(START_POLL_INTERVAL.toNanos());
      }
      listener.startAccepting(
          () -> new ProtocolSelector(services, httpApi), services.admission()::reportSaturation);
      joinAction.run();
    } catch (RuntimeException failure) {
      close();
      throw failure;
    }
  }

  private ReaderServices startServices(
      ReaderSettings settings,
      @Nullable DiskSettings diskSettings,
      StoreOpener stores,
      EventLoopGroup eventLoops,
      Listener listener,
      CompletableFuture<Void> warmUp) {
    MemoryPlan memory =
        diskSettings == null
            ? settings.memory()
            : settings.memory().addRuntimeBytes("--disk-cache", diskSettings.getOffHeapBytes());
    var backgroundShare = new BackgroundShare(System::nanoTime);
    eventLoops.forEach(loop -> StallSampler.startSampling(loop, backgroundShare::recordStall));
    var pin = new FollowingStorePin(System::nanoTime);
    ObjectStore catalogStore = openStore(stores, CATALOG_CONNECTIONS, STORE_TIMEOUT, pin);
    pin.setReferenceStore(catalogStore);
    var fetcher =
        new FetchScheduler(
            openStore(
                stores, FetchScheduler.MAX_CONNECTIONS, STORE_TIMEOUT, pin.createObjectCheck()),
            memory.fetchBytes());
    closeActions.push(fetcher::close);
    ObjectStore pointerStore =
        fetcher.reserveRequests(openStore(stores, POINTER_CONNECTIONS, POINTER_TIMEOUT, pin));
    var peerConnections = new ConnectionPool(eventLoops, settings.peerOptions());
    closeActions.push(peerConnections::close);
    ObjectStore fleetStore =
        fetcher.reserveRequests(openStore(stores, FLEET_CONNECTIONS, FLEET_TIMEOUT, pin));
    var storeIdentity = new StoreIdentity(fleetStore);
    closeActions.push(storeIdentity::close);
    storeIdentity.startRefreshing();
    ExecutorService fleetStoreThreads =
        Executors.newCachedThreadPool(
            Thread.ofPlatform().name("roost-fleet-store").daemon().factory());
    closeActions.push(fleetStoreThreads::shutdownNow);
    var fleetScheduler = new SystemScheduler();
    var fleetSettings =
        FleetSettings.create(settings.createMember(listener.getPort()), memory.cacheBytes());
    var fleet =
        new FleetDriver(
            fleetSettings,
            fleetScheduler,
            new PeerMessenger(peerConnections),
            new FleetStore(fleetStore, fleetStoreThreads, VirtualThreads::startThread));
    closeActions.push(fleetScheduler::close);
    BufferAllocator allocator = fetcher::allocateBuffer;
    var disk = new ReaderDisk(diskSettings, allocator);
    closeActions.push(disk::close);
    // This reader's own reads try the disk before the peers, and the peers' reads before the store.
    var fills =
        new PeerFills(
            new PeerFills.Store(
                disk.wrapSource(new StorePageSource(fetcher), /* writesThrough= */ false),
                allocator,
                memory.fetchBytes(),
                pointerStore,
                fetcher::isStalled),
            fleet::getAssignment,
            peerConnections,
            settings.peerOptions());
    closeActions.push(fills::close);
    var cache =
        new SegmentCache(
            CacheSettings.of(memory.cacheBytes(), memory.getCacheMetadataBytes()),
            disk.wrapSource(fills.getPageSource(), /* writesThrough= */ true));
    var memoryMonitor = new MemoryMonitor(memory, cache);
    closeActions.push(memoryMonitor::close);
    ExecutorService deriverThread =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("roost-deriver").daemon().factory());
    closeActions.push(deriverThread::shutdownNow);
    var deriver =
        new VersionDeriver(
            cache, new ChangeSetReader(pointerStore)::readRecord, fetcher, deriverThread);
    Runnable switchConfirmation = () -> storeIdentity.refreshIfChanged(fleetStore);
    var resolver =
        new VersionResolver(
            pin.confirmSwitches(fetcher.reserveRequests(catalogStore), switchConfirmation),
            pin.confirmSwitches(pointerStore, switchConfirmation),
            entry -> {
              disk.onSegmentChange(entry.segment());
              if (entry.data() == null) {
                cache.onDelete(entry.segment());
              } else {
                deriver.onNewVersion(entry.data());
              }
            });
    closeActions.push(resolver::close);
    var confirmer =
        new StoreConfirmer(
            () ->
                StoreRetrier.withBackoff(POINTER_TIMEOUT)
                    .run(() -> storeIdentity.refreshIfChanged(pointerStore)),
            VirtualThreads::startThread);
    resolver.confirmStoreWith(
        () -> StorageEnvironment.joinFuture(confirmer.confirmPosition(confirmer.markPosition())));
    resolver.allowOffHeapBytes(memory.getCatalogOffHeapBytes());
    resolver.deferSwitches(fleet::isHot);
    deriver.setListener(resolver::reportPreparedVersion);
    resolver.limitPointerReads(fetcher::tryAcquirePointerRead);
    cache.followRateLimits(fetcher::getRateLimit);
    fetcher.detectMissingObjects(resolver::isCurrentObject);
    fills.start(cache, resolver, deriver::onNewVersion);
    var peers =
        new Peers(fleet.getSelf(), fleet::getAssignment, peerConnections, fetcher::isStalled);
    // Prepared expressions get the other half.
    long checkBytes = memory.getCheckHeapBytes() / 2;
    var admission =
        new AdmissionController(
            new AdmissionController.Limits(
                checkBytes, memory.getScanHeapBytes(), fetcher.getScanBudgetBytes()),
            System::nanoTime);
    var checks = new CheckEngine(resolver, cache, peers.createCheckRouter(), admission, checkBytes);
    checks.setQueryGate(() -> {
      if (!warmUp.isDone()) {
        warmUp.complete(null);
      }
      if (isAwaitingPlan(fleet, resolver)) {
        throw new RoostException(
            ErrorCode.STORE_UNAVAILABLE, "This reader is not a member of the fleet yet");
      }
    });
    var heap = new HeapBudget(memory.heapBytes());
    heap.addFixedHolder(resolver::getHeapBytes);
    heap.addFixedHolder(deriver::getHeapBytes);
    heap.addFixedHolder(() -> warmUpHeapBytes);
    heap.addFixedHolder(listener::getRetainedBytes);
    heap.addFixedHolder(
        () -> (long) settings.getBytesPerConnection() * listener.getConnectionCount());
    heap.addFixedHolder(() -> fleet.isPlanner() ? estimateRateBytes(fleetSettings, resolver) : 0);
    addElasticBudgets(heap, memory, admission, checks, cache);
    scheduleTask(
        "roost-maintenance",
        Duration.ofMillis(MAINTENANCE_INTERVAL_MILLIS),
        () -> {
          if ((!heap.updateLimits() || memoryMonitor.isExhausted()) && warmUp.complete(null)) {
            LOGGER.info(
                "Ending the warm-up, which does not fit in --memory-limit of {} MiB",
                memory.limitBytes() >> 20);
          }
          cache.runMaintenance();
          fills.runMaintenance();
        });
    int scanThreadCount = Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, 4);
    var scans =
        new ScanService(
            new ScanSettings(scanThreadCount, memory.getScanHeapBytes()),
            admission,
            cache,
            disk.wrapScanFetcher(fills.wrapScanFetcher(fetcher)),
            peers.createScanFleet());
    closeActions.push(scans::close);

    var requestMetrics = new RequestMetrics();
    var monitor =
        new ReaderMonitor(
            memory,
            resolver,
            fleet,
            peerConnections,
            storeIdentity,
            requestMetrics,
            warmUp,
            () ->
                new ReaderStatistics(
                    cache.getStatistics(),
                    memoryMonitor.getStatistics(),
                    resolver.getStatistics(),
                    checks.getStatistics(),
                    fetcher.getStatistics(),
                    fills.getStatistics(),
                    disk.getStatistics(),
                    deriver.getDerivedBytes(),
                    scans.getStatistics(),
                    listener.getConnectionCount(),
                    admission.getRootBudget().getUsedBytes(),
                    listener.getRetainedBytes()));
    resolver.start();
    scheduleTask(
        "roost-retention",
        RetentionMonitor.INTERVAL,
        new RetentionMonitor(resolver, cache, pointerStore)::probeVersions);
    disk.startFill(
        fills.getPageSource(),
        new FillEnvironment(
            resolver::listLatestVersions,
            resolver::findLatestVersion,
            new ChangeSetReader(pointerStore)::readRecord,
            new ChangeBlockLoader(fetcher)::loadIds,
            fleet::getAssignment),
        backgroundShare::getPauseNanos);
    Catalog catalog = Catalog.of(resolver);
    joinAction =
        () ->
            fleet.start(
                catalog,
                DataPlane.of(
                    cache,
                    catalog,
                    warmUp,
                    admission::hasCheckBacklog,
                    checks::drainForwardedCounts,
                    fetcher::getRateLimit,
                    fetcher::scaleRateLimit));
    var scanRunner = new ScanRunner(resolver, scans, admission.getScanBudgets().pending(), fetcher);
    Executor background = startBackgroundThread();
    return new ReaderServices(
        resolver,
        cache,
        checks,
        scanRunner,
        new WarmService(new CacheWarmer(cache), scanRunner, fleet, peerConnections),
        new TopService(cache, fleet, peerConnections, background),
        admission,
        fills,
        fleet,
        storeIdentity,
        settings.createToken(),
        requestMetrics,
        monitor,
        memoryMonitor,
        background);
  }

  /** A reader that cannot load a catalog gets no plan either. It serves by pointer reads. */
  private static boolean isAwaitingPlan(FleetDriver fleet, VersionResolver resolver) {
    return fleet.getMembers().isEmpty() && (resolver.isStarting() || resolver.isReady());
  }

  private static long estimateRateBytes(FleetSettings settings, VersionResolver resolver) {
    return Math.min(
        settings.rateHeapBytes(),
        (long) Planner.RATED_SEGMENT_BYTES * resolver.getStatistics().segmentCount());
  }

  /** Checks shrink last. At its minimum, each budget still admits its largest request. */
  private static void addElasticBudgets(
      HeapBudget heap,
      MemoryPlan memory,
      AdmissionController admission,
      CheckEngine checks,
      SegmentCache cache) {
    long metadataBytes = memory.getCacheMetadataBytes();
    Budget checkHeap = admission.getCheckBudget();
    long expressionBytes = memory.getCheckHeapBytes() - checkHeap.getLimitBytes();
    heap.addElasticBudget(admission.getMaxScanHeapBytes(), 1.0 / 3, admission::scaleScanHeap);
    heap.addElasticBudget(
        metadataBytes + expressionBytes,
        1.0 / 8,
        share -> {
          cache.setMetadataLimit((long) (share * (double) metadataBytes));
          checks.scaleExpressionBytes(share);
        });
    heap.addElasticBudget(checkHeap.getLimitBytes(), 1.0 / 3, checkHeap::scaleLimits);
  }

  private ObjectStore openStore(
      StoreOpener stores, int maxConnections, Duration timeout, ConnectionCheck check) {
    ObjectStore store = stores.open(maxConnections, timeout, check);
    closeActions.push(store::close);
    return store;
  }

  private void scheduleTask(String threadName, Duration interval, Runnable task) {
    ScheduledExecutorService timer =
        Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name(threadName).daemon().factory());
    closeActions.push(timer::shutdownNow);
    var _ =
        timer.scheduleWithFixedDelay(
            () -> {
              try {
                task.run();
              } catch (RuntimeException failure) {
                LOGGER.error("The periodic task of {} failed", threadName, failure);
              }
            },
            interval.toMillis(),
            interval.toMillis(),
            TimeUnit.MILLISECONDS);
  }

  private Executor startBackgroundThread() {
    var executor =
        new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new ArrayBlockingQueue<>(BACKGROUND_QUEUE_SIZE),
            Thread.ofPlatform().name("roost-background").daemon().factory(),
            (_, _) -> {
              throw Overload.createRefusal(
                  "More than " + BACKGROUND_QUEUE_SIZE + " listing and status requests are queued");
            });
    closeActions.push(executor::shutdownNow);
    return executor;
  }

  /**
   * Starts to shrink the cache whenever the process nears the memory limit. Call it only if this
   * reader has the process to itself.
   */
  public void enforceMemoryLimit() {
    services.memoryMonitor().startSampling();
  }

  /**
   * Charges the warm-up's objects to the heap's budget, until a call with 0. The reader ends the
   * warm-up if that budget is exceeded, or if it has no cache left to release for the memory limit.
   */
  public void setWarmUpHeapBytes(long heapBytes) {
    warmUpHeapBytes = heapBytes;
  }

  /** Returns the address that peers and clients use. */
  public HostPort getAddress() {
    return services.fleet().getSelf().address();
  }

  /** Returns once the reader has a member list, or cannot get one for lack of a catalog. */
  public void awaitFirstPlan() throws InterruptedException {
    while (isAwaitingPlan(services.fleet(), services.resolver())) {
      Thread.sleep(START_POLL_INTERVAL);
    }
  }

  /** Returns what {@code /readyz} reports. */
  public boolean isReady() {
    return services.monitor().isReady();
  }

  ReaderServices getServices() {
    return services;
  }

  FleetDriver getFleet() {
    return services.fleet();
  }

  List<String> getStoreIds() {
    return services.storeIdentity().getIds();
  }

  ReaderStatistics getStatistics() {
    return services.monitor().getStatistics();
  }

  HttpApi getHttpApi() {
    return httpApi;
  }

  /** Hands over to the peers and waits for requests in flight. The reader serves until closed. */
  public void drain() throws InterruptedException {
    services.monitor().markDraining();
    var drained = new CountDownLatch(1);
    var _ = services.fleet().drain().whenComplete((_, _) -> drained.countDown());
    drained.await();
    long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
    boolean isBusy = true;
    while (isBusy && System.nanoTime() - deadlineNanos < 0) {
      isBusy =
          listener.hasBusyConnections() || services.admission().getRootBudget().getUsedBytes() > 0;
      // Sleeping after the last test gives the final replies time to be written.
      Thread.sleep(MAINTENANCE_INTERVAL_MILLIS);
    }
  }

  /** Stops at once. Without {@link #drain}, peers and clients see this as a crash. */
  @Override
  public void close() {
    for (Runnable action; (action = closeActions.poll()) != null; ) {
      action.run();
    }
  }
}
