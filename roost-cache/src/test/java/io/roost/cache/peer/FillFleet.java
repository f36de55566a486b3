package io.roost.cache.peer;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.CorruptDataException;
import io.roost.bitmap.IdSet;
import io.roost.bitmap.Page;
import io.roost.bitmap.PageDirectory;
import io.roost.bitmap.SegmentObject;
import io.roost.cache.load.DirectoryRequest;
import io.roost.cache.load.PageEntry;
import io.roost.cache.load.PageRequest;
import io.roost.cache.load.PageSource;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeRequest;
import io.roost.cache.load.StorePageSource;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.LocalAssignment.FillSource;
import io.roost.protocol.placement.PartitionScheme;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentRule;
import io.roost.protocol.placement.Topology;
import io.roost.storage.SegmentVersion;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Readers over one object. Store reads, messages and worker tasks run in a seeded random order. */
final class FillFleet {
  static final SegmentObject OBJECT =
      SegmentObject.encode(IdSet.of(IntStream.range(0, 600_000).map(i -> i * 101).toArray()));
  static final SegmentVersion VERSION = new SegmentVersion("hot", 2, 0, 7, OBJECT.getDescriptor());
  static final List<PageEntry> PAGES =
      PageEntry.listEntries(OBJECT.getDirectory(), 0, OBJECT.getDirectory().getPageCount());

  final List<Reader> readers = new ArrayList<>();
  final SplittableRandom random;
  long storeBytes;
  int storeReadCount;
  long openBufferBytes;

  private final List<Runnable> tasks = new ArrayList<>();

  FillFleet(int readerCount, SegmentRule rule, long maxRetainedBytes, long seed) {
    random = new SplittableRandom(seed);
    for (int i = 0; i < readerCount; i++) {
      readers.add(
          new Reader(
              new Member("reader-" + i, new HostPort("localhost", i + 1), i + 1, "zone-" + i % 3),
              maxRetainedBytes));
    }
    Placement placement = createPlacement(readers, rule);
    readers.forEach(reader -> reader.assignment = Assignment.of(1, placement));
  }

  static Placement createPlacement(List<Reader> members, SegmentRule rule) {
    return new Placement(
        Topology.EMPTY.withMembers(
            members.stream().map(reader -> reader.member).toList(), new PartitionScheme(8, 23, 8)),
        Map.of(VERSION.segment(), rule));
  }

  /** Runs up to {@code maxCount} tasks. */
  void runTasks(int maxCount) {
    for (int i = 0; i < maxCount && !tasks.isEmpty(); i++) {
      tasks.remove(random.nextInt(tasks.size())).run();
    }
  }

  /** Runs every task and the maintenance of one second, after which no buffer may be open. */
  void expireReads() {
    runTasks(Integer.MAX_VALUE);
    for (int tick = 0; tick < 10; tick++) {
      readers.forEach(reader -> reader.server.runMaintenance());
    }
    assertThat(openBufferBytes).isZero();
  }

  /** Runs every task, compares the result with the stored bytes and closes it. */
  void assertResult(RangeRequest request, CompletableFuture<FetchedRange> result) {
    runTasks(Integer.MAX_VALUE);
    assertThat(result).isCompleted();
    try (FetchedRange range = result.resultNow()) {
      assertThat(range.getBytes().mismatch(getStoredBytes(request))).isEqualTo(-1);
    }
  }

  private static MemorySegment getStoredBytes(RangeRequest request) {
    return OBJECT.getBytes().asSlice(request.getOffset(), request.getLength());
  }

  /** Returns a buffer whose use after its release throws. */
  @SuppressWarnings("MustBeClosedChecker") // The buffer closes the arena.
  private FetchedRange createBuffer(int length) {
    Arena arena = Arena.ofConfined();
    MemorySegment bytes = arena.allocate(length);
    openBufferBytes += length;
    return new FetchedRange() {
      @Override
      public MemorySegment getBytes() {
        return bytes;
      }

      @Override
      public void close() {
        openBufferBytes -= length;
        arena.close();
      }
    };
  }

  private CompletableFuture<FetchedRange> readStore(
      long offset, int length, Consumer<MemorySegment> verifier) {
    storeBytes += length;
    storeReadCount++;
    var result = new CompletableFuture<FetchedRange>();
    tasks.add(() -> {
      FetchedRange range = createBuffer(length);
      try {
        verifier.accept(range.getBytes().copyFrom(OBJECT.getBytes().asSlice(offset, length)));
      } catch (CorruptDataException failure) {
        result.completeExceptionally(
            new RoostException(ErrorCode.CORRUPT_DATA, "offset " + offset, failure));
      }
      if (!result.complete(range)) {
        range.close();
      }
    });
    return result;
  }

  final class Reader implements LocalCache, PeerTransport {
    final Member member;
    final FillServer server;
    final PeerPageSource source;
    final BitSet cachedKeys = new BitSet();
    final Set<Member> unresponsivePeers = new HashSet<>();
    Assignment assignment;
    List<Long> coldIncarnations = List.of();
    boolean hasDirectory;
    boolean hasDisk;
    boolean hasFreeBuffers = true;
    boolean knowsVersion = true;
    boolean isUnreachable;
    boolean isOverloaded;
    boolean corruptsReplies;
    boolean throwsOnStoreRead;

    Reader(Member member, long maxRetainedBytes) {
      this.member = member;
      var store =
          new StorePageSource(
              (_, offset, length, _, _, verifier) -> readStore(offset, length, verifier));
      server =
          new FillServer(
              new PageSource() {
                @Override
                public CompletableFuture<FetchedRange> readRange(RangeRequest request) {
                  if (throwsOnStoreRead) {
                    throw new IllegalArgumentException("injected failure");
                  }
                  return store.readRange(request);
                }

                @Override
                public boolean isOnDisk(RangeRequest request) {
                  return hasDisk;
                }
              },
              maxRetainedBytes,
              this,
              tasks::add);
      source =
          new PeerPageSource(
              server,
              this,
              (length, _) ->
                  hasFreeBuffers
                      ? completedFuture(createBuffer(length))
                      : CompletableFuture.failedFuture(
                          new RoostException(ErrorCode.OVERLOADED, "no buffer is free")),
              () -> new LocalAssignment(assignment, member, coldIncarnations));
    }

    void cacheReplicatedPages() {
      var roles =
          new LocalAssignment(assignment, member)
              .getRoles(VERSION.segment(), VERSION.chooseLayout());
      PAGES.stream()
          .map(PageEntry::firstKey)
          .filter(key -> roles.getRole(key, key) == LocalAssignment.Role.REPLICA)
          .forEach(cachedKeys::set);
    }

    @Override
    public boolean isResponsive(Member peer) {
      return !unresponsivePeers.contains(peer);
    }

    @Override
    public CompletableFuture<Integer> readPrefix(
        FillSource peerSource, RangeRequest request, boolean mayLoad, MemorySegment destination) {
      Reader peer = readers.get(peerSource.member().address().port() - 1);
      if (peer.isUnreachable || peerSource.member().isAbsent()) {
        unresponsivePeers.add(peer.member);
        return completedFuture(0);
      } else if (peer.isOverloaded) {
        return CompletableFuture.failedFuture(new RoostException(ErrorCode.OVERLOADED, "injected"));
      }
      return completedFuture(request.getPrefix(2 * Page.MAX_LENGTH))
          .thenComposeAsync(
              prefix -> peer.server.prepareBytes(request, mayLoad).thenApply(_ -> prefix),
              tasks::add)
          .thenComposeAsync(
              prefix ->
                  peer.server.runWithDiskBytes(
                      prefix,
                      () -> {
                        byte[] reply = new byte[prefix.getLength()];
                        int length = peer.server.copyPrefix(prefix, MemorySegment.ofArray(reply));
                        reply[reply.length - 1] ^= (byte) (peer.corruptsReplies ? 1 : 0);
                        destination.copyFrom(
                            MemorySegment.ofArray(reply)
                                .asSlice(0, Math.min(length, destination.byteSize())));
                        return length;
                      }),
              tasks::add);
    }

    @Override
    public PageDirectory findDirectory(SegmentVersion version) {
      return hasDirectory ? OBJECT.getDirectory() : null;
    }

    @Override
    public boolean hasPage(SegmentVersion version, int firstKey) {
      return cachedKeys.get(firstKey);
    }

    @Override
    public boolean copyPage(SegmentVersion version, int firstKey, MemorySegment destination) {
      if (cachedKeys.get(firstKey)) {
        PageEntry page = PAGES.get(OBJECT.getDirectory().findPage(firstKey));
        destination.copyFrom(OBJECT.getBytes().asSlice(page.offset(), page.length()));
      }
      return cachedKeys.get(firstKey);
    }

    @Override
    public CompletableFuture<Boolean> confirmVersion(SegmentVersion version) {
      return completedFuture(knowsVersion && version.equals(VERSION));
    }

    @Override
    public CompletableFuture<Void> offerBytes(RangeRequest request, MemorySegment bytes) {
      switch (request) {
        case PageRequest pages -> pages.pages().forEach(page -> cachedKeys.set(page.firstKey()));
        case DirectoryRequest _ -> hasDirectory = true;
      }
      return CompletableFuture.allOf();
    }
  }
}
