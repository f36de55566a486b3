package io.roost.cache.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.InvertedIds;
import io.roost.bitmap.PageDirectory;
import io.roost.bitmap.SegmentObject;
import io.roost.cache.load.DirectoryRequest;
import io.roost.cache.load.LocalDisk.Lookup;
import io.roost.cache.load.PageEntry;
import io.roost.cache.load.PageRequest;
import io.roost.cache.load.PageSource;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.load.RangeRequest;
import io.roost.cache.memory.PageStore;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.protocol.placement.PartitionScheme;
import io.roost.protocol.placement.Placement;
import io.roost.protocol.placement.SegmentRate;
import io.roost.protocol.placement.Topology;
import io.roost.storage.SegmentVersion;
import io.roost.storage.metadata.ChangeIndex;
import io.roost.storage.metadata.ChangeRecord;
import io.roost.storage.metadata.ChangeSet;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/** A disk tier over in-memory objects, with a manual clock and a filler that the test steps. */
final class DiskFixture implements PageSource, AutoCloseable {
  static final long MIB = 1 << 20;

  /** Runs before a read or a write of blocks. */
  interface Fault {
    void injectFault() throws IOException;
  }

  final NavigableMap<String, SegmentVersion> catalog = new TreeMap<>();
  final Map<SegmentVersion, ChangeRecord> changeSets = new HashMap<>();
  final AtomicInteger storeReadCount = new AtomicInteger();
  final AtomicLong storeReadBytes = new AtomicLong();
  final Path fileDirectory;
  volatile Fault readFault = () -> {};
  volatile Fault writeFault = () -> {};
  LocalAssignment assignment = createAssignment(1);
  Predicate<RangeRequest> isStalled = _ -> false;
  long writeBytesPerSecond = 1024 * MIB;
  long indexBytes = MIB;
  long fileSystemBytes = 1024 * MIB;
  boolean isCatalogFresh = true;

  /** Whether {@link #close} expects every buffer to be released. */
  boolean checksBuffers = true;

  DiskTier tier;
  DiskFiller filler;

  private final Path directory;
  private final Map<SegmentVersion, SegmentObject> objects = new ConcurrentHashMap<>();
  private final Map<SegmentVersion, RoaringBitmap> idSets = new ConcurrentHashMap<>();
  private final AtomicLong nanoTime = new AtomicLong();
  private final AtomicInteger openBufferCount = new AtomicInteger();

  DiskFixture(Path directory) {
    this.directory = directory;
    fileDirectory = directory.resolve(DiskDirectory.SUBDIRECTORY);
  }

  /** Returns the first reader's view of a fleet with partitions of 1 MiB. */
  static LocalAssignment createAssignment(int readerCount) {
    return createAssignment(readerCount, PartitionScheme.create(32 * MIB, 1 << 16));
  }

  static LocalAssignment createAssignment(int readerCount, PartitionScheme scheme) {
    List<Member> members =
        IntStream.rangeClosed(1, readerCount)
            .mapToObj(index -> new Member("reader-" + index, new HostPort("127.0.0.1", index)))
            .toList();
    return new LocalAssignment(
        Assignment.of(0, new Placement(Topology.EMPTY.withMembers(members, scheme), Map.of())),
        members.getFirst());
  }

  /** Starts a tier on the directory, after stopping the previous one, and lets it fill. */
  void startTier(long limitBytes) {
    openTier(limitBytes);
    finishFill();
  }

  /** As {@link #startTier}, but only loads the index. */
  void openTier(long limitBytes) {
    close();
    tier =
        new DiskTier(
            new DiskSettings(directory, limitBytes, writeBytesPerSecond, indexBytes),
            (length, _) -> CompletableFuture.completedFuture(allocateBuffer(length)),
            () -> {},
            new FaultyFiles(),
            nanoTime::get);
    filler =
        tier.createFiller(
            this,
            new FillEnvironment(
                this::listVersions,
                catalog::get,
                version ->
                    CompletableFuture.completedFuture(Optional.ofNullable(changeSets.get(version))),
                this::loadChangedIds,
                () -> assignment));
    filler.store.refreshFiles();
  }

  /** Publishes bitmap containers of about {@code kibibytes} in all. */
  SegmentVersion publishSegment(String segment, int kibibytes) {
    int number = objects.size() + 1;
    return publishIds(
        segment,
        RoaringBitmap.bitmapOf(
            IntStream.range(0, kibibytes / 8 * 4100)
                .map(index -> ((index / 4100) << 16) + index % 4100 * 2 + number)
                .toArray()));
  }

  SegmentVersion publishIds(String segment, RoaringBitmap ids) {
    return publishIds(segment, objects.size() + 1, ids);
  }

  SegmentVersion publishIds(String segment, long number, RoaringBitmap ids) {
    SegmentObject object = SegmentObject.encode(IdSet.of(ids.toArray()));
    var version =
        new SegmentVersion(
            segment, number, 0, (objects.size() + 1) * 7919L, object.getDescriptor());
    objects.put(version, object);
    idSets.put(version, ids);
    catalog.put(segment, version);
    return version;
  }

  /** Publishes the next version with a change set, in which {@code invertedIds} differ. */
  SegmentVersion publishChange(String segment, RoaringBitmap invertedIds) {
    SegmentVersion base = catalog.get(segment);
    SegmentVersion version = publishIds(segment, RoaringBitmap.xor(getIds(base), invertedIds));
    changeSets.put(version, new ChangeSet(base, InvertedIds.of(invertedIds.stream())));
    return version;
  }

  void removeObjects() {
    objects.clear();
    idSets.clear();
  }

  RoaringBitmap getIds(SegmentVersion version) {
    return idSets.get(version);
  }

  void setRate(String segment, float probeRate) {
    tier.applyRates(List.of(new SegmentRate(segment, probeRate, 0, 1)));
  }

  void followSegment(String segment) {
    tier.onSegmentChange(segment);
    finishFill();
  }

  void advanceClock(Duration duration) {
    nanoTime.addAndGet(duration.toNanos());
  }

  Duration getElapsedTime() {
    return Duration.ofNanos(nanoTime.get());
  }

  void finishFill() {
    fillUntil(() -> tier.getStatistics().backlogCount() == 0);
  }

  void fillUntil(BooleanSupplier condition) {
    long deadlineNanos = nanoTime.get() + Duration.ofMinutes(10).toNanos();
    do {
      assertThat(nanoTime).hasValueLessThan(deadlineNanos);
      // Time stands still during a read, which would otherwise time out.
      advanceClock(Duration.ofMillis(openBufferCount.get() == 0 ? 10 : 0));
      filler.runStep();
    } while (!condition.getAsBoolean());
  }

  void runNextSweep() {
    advanceClock(SweepSchedule.PERIOD);
    finishFill();
    advanceClock(FillPlan.RETIREMENT_DELAY);
    finishFill();
  }

  List<PageRequest> listPageRequests(SegmentVersion version) {
    PageDirectory pages = objects.get(version).getDirectory();
    return PageEntry.listEntries(pages, 0, pages.getPageCount()).stream()
        .map(page -> new PageRequest(version, List.of(page), Priority.CHECK))
        .toList();
  }

  /** Reads the directory and each page, probes ids, and returns how many of those missed. */
  long countMisses(SegmentVersion version) {
    return countUnansweredIds(version, listSampleIds(version))
        + Stream.concat(
                listPageRequests(version).stream(),
                Stream.of(new DirectoryRequest(version, false, Priority.CHECK)))
            .filter(request -> !isServedByDisk(request))
            .count();
  }

  /** Returns members and their neighbours, several for each block. */
  int[] listSampleIds(SegmentVersion version) {
    int[] members = getIds(version).toArray();
    var sample = new RoaringBitmap();
    for (int i = 0; i < members.length; i += 199) {
      sample.add(members[i]);
      sample.add(members[i] + 1);
    }
    return sample.toArray();
  }

  /** Probes the disk, and asserts that each answer is right. */
  long countUnansweredIds(SegmentVersion version, int... sortedIds) {
    Lookup lookup = tier.probeIds(version, sortedIds, sortedIds.length == 1);
    byte[] answers = lookup.answers().join();
    RoaringBitmap ids = getIds(version);
    assertThat(
            IntStream.range(0, answers.length)
                .filter(i ->
                    answers[i]
                        == (ids.contains(sortedIds[i]) ? PageStore.ABSENT : PageStore.PRESENT)))
        .isEmpty();
    return IntStream.range(0, answers.length)
        .filter(i -> answers[i] == PageStore.NOT_CACHED)
        .count();
  }

  /** Reads through the tier, and asserts that the bytes are the object's. */
  boolean isServedByDisk(RangeRequest request) {
    int initialCount = storeReadCount.get();
    try (FetchedRange range = tier.wrapSource(this, false).readRange(request).join()) {
      assertThat(range.getBytes().mismatch(getStoredBytes(request))).isEqualTo(-1);
    }
    return storeReadCount.get() == initialCount;
  }

  /** Offers the store's bytes to the tier, as a miss or a peer's request does. */
  void writeThrough(RangeRequest request) {
    FetchedRange range = allocateBuffer(request.getLength());
    range.getBytes().copyFrom(getStoredBytes(request));
    tier.writeThrough(request, range).close();
    filler.runStep();
  }

  boolean hasObject(SegmentVersion version) {
    return filler.store.index.findObject(ObjectId.of(version)) != null;
  }

  /** Returns the file of the first 4 MiB of blocks. */
  Path getFirstFile() {
    return fileDirectory.resolve(BlockFiles.NAME_PREFIX + 0);
  }

  long sumFileLengths() {
    return Stream.of(fileDirectory.toFile().listFiles()).mapToLong(File::length).sum();
  }

  @Override
  public CompletableFuture<FetchedRange> readRange(RangeRequest request) {
    if (isStalled.test(request)) {
      return new CompletableFuture<>();
    }
    storeReadCount.incrementAndGet();
    storeReadBytes.addAndGet(request.getLength());
    FetchedRange range = allocateBuffer(request.getLength());
    range.getBytes().copyFrom(getStoredBytes(request));
    return CompletableFuture.completedFuture(range);
  }

  @Override
  public void close() {
    if (tier != null) {
      filler.close();
      tier.close();
    }
    // A worker may still be ending one of the filler's reads.
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (checksBuffers && openBufferCount.get() != 0) {
      assertThat(System.nanoTime()).as("buffers are still open").isLessThan(deadlineNanos);
      LockSupport.parkNanos(100_000);
    }
  }

  private MemorySegment getStoredBytes(RangeRequest request) {
    return objects
        .get(request.version())
        .getBytes()
        .asSlice(request.getOffset(), request.getLength());
  }

  private CompletableFuture<InvertedIds> loadChangedIds(
      SegmentVersion version, List<ChangeIndex.Block> blocks) {
    var ids =
        InvertedIds.of(
            RoaringBitmap.xor(getIds(version), getIds(changeSets.get(version).base())).stream());
    return CompletableFuture.completedFuture(
        InvertedIds.of(
            blocks.stream()
                .flatMapToInt(block -> ids.streamIds(block.firstKey(), block.lastKey()))));
  }

  private List<SegmentVersion> listVersions(String startAfter) {
    if (!isCatalogFresh) {
      throw new RoostException(ErrorCode.STORE_UNAVAILABLE, "injected outage");
    }
    return catalog.tailMap(startAfter, false).values().stream().limit(100).toList();
  }

  private FetchedRange allocateBuffer(int length) {
    openBufferCount.incrementAndGet();
    MemorySegment bytes = MemorySegment.ofArray(new byte[length]);
    return new FetchedRange() {
      @Override
      public MemorySegment getBytes() {
        return bytes;
      }

      @Override
      public void close() {
        openBufferCount.decrementAndGet();
      }
    };
  }

  private final class FaultyFiles extends BlockFiles {
    @Override
    void readBlocks(Transfer read) throws IOException {
      readFault.injectFault();
      super.readBlocks(read);
    }

    @Override
    long readBlocks(List<Transfer> reads, AsyncIo asyncIo) throws IOException {
      readFault.injectFault();
      return super.readBlocks(reads, asyncIo);
    }

    @Override
    void writeBlocks(List<Transfer> writes) throws IOException {
      writeFault.injectFault();
      super.writeBlocks(writes);
    }

    @Override
    long measureUsableBytes(Path path) throws IOException {
      return fileSystemBytes - sumFileLengths();
    }
  }
}
