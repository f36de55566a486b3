package io.roost.cache.peer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.roost.cache.load.PageEntry;
import io.roost.cache.load.PageRequest;
import io.roost.cache.load.PageSource;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeRequest;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Member;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.LocalAssignment.FillSource;
import io.roost.protocol.placement.LocalAssignment.SegmentRoles;
import io.roost.storage.SegmentVersion;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Reads from the peers that the assignment names, and from the store whatever they do not supply.
 *
 * <p>A request is cut into one transfer for adjacent partitions with the same sources. A transfer
 * asks its peers in order and then this reader's own {@link FillServer}. It stays with a source
 * while that returns bytes, and verifies each reply against the caller's directory entries.
 *
 * <p>Invariant: the buffer is released or passed on only after every transfer has ended, so no late
 * reply can overwrite a buffer that was reused.
 */
public final class PeerPageSource implements PageSource {
  private static final int MAX_LOST_LOADER_COUNT = 3;

  private final FillServer server;
  private final PeerTransport transport;
  private final BufferAllocator allocator;
  private final Supplier<LocalAssignment> assignment;
  private final LongAdder requestCount = new LongAdder();
  private final LongAdder failureCount = new LongAdder();
  private final LongAdder receivedBytes = new LongAdder();

  public PeerPageSource(
      FillServer server,
      PeerTransport transport,
      BufferAllocator allocator,
      Supplier<LocalAssignment> assignment) {
    this.server = server;
    this.transport = transport;
    this.allocator = allocator;
    this.assignment = assignment;
  }

  @Override
  public CompletableFuture<FetchedRange> readRange(RangeRequest request) {
    List<Transfer> transfers = planTransfers(request, true);
    SharedStoreReads.Read read =
        transfers.stream().anyMatch(Transfer::hasPeer)
                || (request instanceof PageRequest && server.isCached(request))
            ? null
            : server.reads.addReadIfDisjoint(request);
    if (read != null) {
      return startRead(read);
    }
    var result = new CompletableFuture<FetchedRange>();
    assembleRange(
        request,
        transfers,
        result,
        error ->
            shouldReadStore(error)
                ? startRead(server.reads.addRead(request))
                : CompletableFuture.failedFuture(error));
    return result;
  }

  /** After a refusal or a failure of the store, a second read would only add load. */
  private static boolean shouldReadStore(RoostException fillError) {
    return switch (fillError.getCode()) {
      case OVERLOADED, STORE_UNAVAILABLE, VERSION_EXPIRED -> false;
      default -> true;
    };
  }

  /**
   * Reads pages for a scan: from the fleet's caches if they hold them all, and otherwise with
   * {@code storeRead}. No peer loads anything for it.
   *
   * @param bufferRequest the read takes no buffer until this completes
   */
  public CompletableFuture<FetchedRange> readCachedPages(
      PageRequest request,
      CompletableFuture<?> bufferRequest,
      Supplier<CompletableFuture<FetchedRange>> storeRead) {
    List<Transfer> transfers = planTransfers(request, false);
    Transfer sample = transfers.stream().filter(Transfer::hasPeer).findFirst().orElse(null);
    if (sample == null) {
      return storeRead.get();
    }
    var result = new CompletableFuture<FetchedRange>();
    // A cold scan must send its GETs before it has buffers for them, so one page is tested first.
    var _ =
        (bufferRequest.isDone() ? completedFuture(true) : sample.findCachingPeer())
            .thenAccept(isCached -> {
              if (isCached) {
                var _ =
                    bufferRequest.thenRun(
                        () -> assembleRange(request, transfers, result, _ -> storeRead.get()));
              } else if (!result.isDone()) {
                RangeFutures.forwardResult(storeRead.get(), result);
              }
            });
    return result;
  }

  /** Returns this reader's totals as a caller, together with {@code sentBytes}. */
  public FillStatistics getStatistics(long sentBytes) {
    return new FillStatistics(
        requestCount.sum(), failureCount.sum(), receivedBytes.sum(), sentBytes);
  }

  private static CompletableFuture<FetchedRange> startRead(SharedStoreReads.Read read) {
    read.start();
    return read.transferReference();
  }

  private List<Transfer> planTransfers(RangeRequest request, boolean mayLoad) {
    SegmentVersion version = request.version();
    SegmentRoles roles = assignment.get().getRoles(version.segment(), version.chooseLayout());
    if (!(request instanceof PageRequest pageRequest)) {
      return List.of(
          new Transfer(
              request,
              isUsable ->
                  roles.listDirectorySources(
                      version.object().firstKey(), version.object().lastKey(), isUsable),
              mayLoad));
    }
    List<PageEntry> pages = pageRequest.pages();
    List<Transfer> transfers = new ArrayList<>();
    for (int start = 0, end = 0; start < pages.size(); start = end) {
      int firstKey = pages.get(start).firstKey();
      List<FillSource> sources = roles.listPageSources(firstKey, _ -> true);
      int lastKey = roles.getLastKey(firstKey);
      for (; end < Math.min(pages.size(), start + FillServer.MAX_PAGE_COUNT); end++) {
        int key = pages.get(end).firstKey();
        if (key > lastKey && !sources.equals(roles.listPageSources(key, _ -> true))) {
          break;
        }
        lastKey = roles.getLastKey(key);
      }

      transfers.add(
          new Transfer(
              pageRequest.slice(start, end),
              isUsable -> roles.listPageSources(firstKey, isUsable),
              mayLoad));
    }
    return List.copyOf(transfers);
  }

  private void assembleRange(
      RangeRequest request,
      List<Transfer> transfers,
      CompletableFuture<FetchedRange> result,
      Function<RoostException, CompletableFuture<FetchedRange>> fallback) {
    RangeFutures.fillBuffer(
        allocator.allocateBuffer(request.getLength(), request.priority()),
        bytes ->
            CompletableFuture.allOf(
                transfers.stream()
                    .map(transfer ->
                        transfer.copyBytes(
                            bytes.asSlice(
                                (long) transfer.remainder.getOffset() - request.getOffset()),
                            result))
                    .toArray(CompletableFuture<?>[]::new)),
        result,
        fallback);
  }

  /** Copies a range whose pages have the same sources. Its steps run one after another. */
  private final class Transfer {
    private final Function<Predicate<Member>, List<FillSource>> listPeers;
    private final boolean mayLoad;
    private final List<Member> lostLoaders = new ArrayList<>();
    private List<FillSource> peers;
    private RangeRequest remainder;

    /** The index of the current source in {@link #peers}, or their count for this reader. */
    private int sourceIndex;

    /** Only the first request may load, or else a source could read one page again and again. */
    private boolean isFirstRequest = true;

    Transfer(
        RangeRequest request,
        Function<Predicate<Member>, List<FillSource>> listPeers,
        boolean mayLoad) {
      this.remainder = request;
      this.listPeers = listPeers;
      this.peers = listPeers.apply(transport::isResponsive);
      this.mayLoad = mayLoad;
    }

    boolean hasPeer() {
      return sourceIndex < peers.size();
    }

    /** Skips the peers that lack the first page, and returns whether one remains. */
    CompletableFuture<Boolean> findCachingPeer() {
      if (!hasPeer()) {
        return completedFuture(false);
      }
      // An empty destination discards the reply's bytes.
      return requestPrefix(remainder.getPrefix(0), false, MemorySegment.NULL)
          .exceptionally(_ -> recordFailure())
          .thenCompose(length -> {
            if (length > 0) {
              return completedFuture(true);
            }
            sourceIndex++;
            return findCachingPeer();
          });
    }

    /** Writes the remainder to the start of {@code destination}, unless {@code caller} ends. */
    CompletableFuture<Void> copyBytes(MemorySegment destination, Future<?> caller) {
      boolean hasRequestedLoad = hasPeer() && isLoadRequested();
      return readVerifiedPrefix(destination.asSlice(0, remainder.getLength()))
          .thenCompose(length -> {
            if (length == remainder.getLength() || caller.isDone()) {
              return CompletableFuture.allOf();
            }
            boolean hasLostPages =
                length == 0 && !isFirstRequest && hasPeer() && peers.get(sourceIndex).mayLoad();
            isFirstRequest = length == 0;
            if (hasLostPages && mayLoad) {
              // The loader is asked again, now to load the page.
              return copyBytes(destination, caller);
            } else if (length > 0) {
              remainder = ((PageRequest) remainder).skipBytes(length);
            } else if (hasRequestedLoad && lostLoaders.size() < MAX_LOST_LOADER_COUNT) {
              // Its successor loads for all waiting callers, which would otherwise each read the
              // store.
              failureCount.increment();
              lostLoaders.add(peers.get(sourceIndex).member());
              peers =
                  listPeers.apply(
                      peer -> !lostLoaders.contains(peer) && transport.isResponsive(peer));
              sourceIndex = 0;
            } else if (sourceIndex++ == peers.size()) {
              throw new RoostException(
                  ErrorCode.READER_UNAVAILABLE,
                  "no reader holds the page at offset " + remainder.getOffset());
            }
            return copyBytes(destination.asSlice(length), caller);
          });
    }

    private boolean isLoadRequested() {
      return mayLoad && isFirstRequest && (!hasPeer() || peers.get(sourceIndex).mayLoad());
    }

    /** Fails only like the loader, since every other peer is optional. */
    private CompletableFuture<Integer> readVerifiedPrefix(MemorySegment destination) {
      boolean requestsLoad = isLoadRequested();
      if (!hasPeer()) {
        return server.readPrefix(remainder, requestsLoad, destination);
      }
      return requestPrefix(remainder, requestsLoad, destination)
          .exceptionally(failure -> {
            int length = recordFailure();
            if (requestsLoad) {
              throw RoostException.from(failure);
            }
            return length;
          })
          .thenApply(length -> length == 0 ? 0 : verifyPrefix(length, destination));
    }

    private int verifyPrefix(int length, MemorySegment destination) {
      try {
        RangeRequest prefix = remainder.getPrefix(length);
        prefix.verifyBytes(destination.asSlice(0, length));
        receivedBytes.add(length);
        return prefix.getLength();
      } catch (RuntimeException _) {
        return recordFailure();
      }
    }

    private CompletableFuture<Integer> requestPrefix(
        RangeRequest request, boolean requestsLoad, MemorySegment destination) {
      requestCount.increment();
      return transport.readPrefix(peers.get(sourceIndex), request, requestsLoad, destination);
    }

    /** Returns the prefix length that a failed request counts as. */
    private int recordFailure() {
      failureCount.increment();
      return 0;
    }
  }
}
