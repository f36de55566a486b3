package io.roost.simulation.cluster;

import static io.roost.reader.fleet.planner.FleetTimeouts.TICK;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.roost.cache.SegmentCache;
import io.roost.cache.load.DirectoryRequest;
import io.roost.cache.load.PageRequest;
import io.roost.cache.load.PageSource;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeRequest;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Member;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.LocalAssignment.FillSource;
import io.roost.reader.fleet.Registration;
import io.roost.storage.SegmentVersion;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Supplies a real cache from the peers that its assignment names, or else from the store. Pages
 * have no content, so the fill protocol, which verifies them, is modelled.
 */
final class SimulatedPageSource implements PageSource {
  private static final long PEER_LATENCY_NANOS = MILLISECONDS.toNanos(3);

  private record Range(SegmentVersion version, int offset, int length) {}

  final SimulatedReadQueue queue;

  private final SimulatedCluster cluster;
  private final SimulatedReader reader;
  private final Map<Range, CompletableFuture<Void>> storeReads = new HashMap<>();

  SimulatedPageSource(SimulatedCluster cluster, SimulatedReader reader) {
    this.cluster = cluster;
    this.reader = reader;
    queue = new SimulatedReadQueue(cluster, reader.process, reader.machineIndex);
  }

  @Override
  public CompletableFuture<FetchedRange> readRange(RangeRequest request) {
    return switch (request) {
      case PageRequest pages -> readPages(pages);
      case DirectoryRequest directory -> readDirectory(directory);
    };
  }

  private CompletableFuture<FetchedRange> readPages(PageRequest request) {
    int firstKey = request.pages().getFirst().firstKey();
    SegmentVersion version = request.version();
    return readRange(
        request,
        getRoles(version).listPageSources(firstKey, this::isResponsive),
        cache -> cache.hasPage(version, firstKey));
  }

  private CompletableFuture<FetchedRange> readDirectory(DirectoryRequest request) {
    SegmentVersion version = request.version();
    int firstKey = version.object().firstKey();
    return readRange(
        request,
        getRoles(version)
            .listDirectorySources(firstKey, version.object().lastKey(), this::isResponsive),
        cache ->
            request.includesPages()
                ? cache.hasPage(version, firstKey)
                : !cache.needsTwoReads(version, firstKey << 16));
  }

  private LocalAssignment.SegmentRoles getRoles(SegmentVersion version) {
    return reader.getDriver().getAssignment().getRoles(version.segment(), version.chooseLayout());
  }

  private boolean isResponsive(Member member) {
    return findPeer(member) != null;
  }

  private @Nullable SimulatedReader findPeer(Member member) {
    return cluster.network.findResponder(reader.machineIndex, Registration.of(member));
  }

  private CompletableFuture<FetchedRange> readRange(
      RangeRequest request, List<FillSource> sources, Predicate<SegmentCache> isCached) {
    var result = new CompletableFuture<FetchedRange>();
    SimulatedPageSource loader = this;
    for (FillSource source : sources) {
      SimulatedReader peer = requireNonNull(findPeer(source.member()));
      if (peer.cache == null ? peer.isReady() : isCached.test(peer.cache)) {
        completeFromPeer(request, result);
        return result;
      }
      loader = source.mayLoad() && peer.cache != null ? peer.pageSource : this;
    }
    boolean isForwarded = !equals(loader);
    var _ =
        loader
            .readStore(request)
            .whenComplete((_, failure) -> {
              if (failure != null) {
                reader.process.execute(() -> result.completeExceptionally(failure));
              } else if (isForwarded) {
                completeFromPeer(request, result);
              } else {
                result.complete(createRange(request));
              }
            });
    if (isForwarded) {
      watchLoader(loader.reader.getDriver().getSelf(), result);
    }
    return result;
  }

  /** A ping detects a loader that is paused or exits before its read ends. */
  private void watchLoader(Member loader, CompletableFuture<FetchedRange> result) {
    reader.process.schedule(
        TICK.toNanos(),
        () -> {
          if (!isResponsive(loader)) {
            result.completeExceptionally(
                new RoostException(ErrorCode.OVERLOADED, "the loader is unresponsive"));
          } else if (!result.isDone()) {
            watchLoader(loader, result);
          }
        });
  }

  /** Shares one read between this reader and the peers that ask for the same range. */
  private CompletableFuture<Void> readStore(RangeRequest request) {
    var range = new Range(request.version(), request.getOffset(), request.getLength());
    CompletableFuture<Void> read = storeReads.get(range);
    if (read == null) {
      read = queue.addRead(request);
      storeReads.put(range, read);
      var _ = read.whenComplete((_, _) -> storeReads.remove(range));
    }
    return read;
  }

  private void completeFromPeer(RangeRequest request, CompletableFuture<FetchedRange> result) {
    cluster.counters.peerBytes += cluster.getMissWeight() * request.getLength();
    reader.process.schedule(
        PEER_LATENCY_NANOS + request.getLength() * SimulatedStore.NANOS_PER_BYTE,
        () -> result.complete(createRange(request)));
  }

  private FetchedRange createRange(RangeRequest request) {
    return new FetchedRange() {
      @Override
      public MemorySegment getBytes() {
        MemorySegment bytes = cluster.readBuffer.asSlice(0, request.getLength());
        cluster.catalog.getObject(request.version()).readRange(request.getOffset(), bytes);
        return bytes;
      }

      @Override
      public void close() {}
    };
  }
}
