package io.roost.cache.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.PageDirectory;
import io.roost.bitmap.SegmentObject;
import io.roost.cache.load.DirectoryRequest;
import io.roost.cache.load.PageEntry;
import io.roost.cache.load.PageRequest;
import io.roost.cache.load.PageSource;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.cache.load.RangeFetcher.Priority;
import io.roost.cache.load.RangeRequest;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.RoostException;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.placement.LocalAssignment;
import io.roost.storage.SegmentVersion;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A disk tier over in-memory objects, with a manual clock and a filler that the test steps. */
final class DiskFixture implements PageSource, AutoCloseable {
  static final long MIB = 1 << 20;

  final NavigableMap<String, SegmentVersion> catalog = new TreeMap<>();
  final Map<String, Double> probeRates = new HashMap<>();
  final AtomicInteger storeReadCount = new AtomicInteger();
  final Path extentDirectory;
  volatile ExtentFiles.FileOpener opener = FileChannel::open;
  LocalAssignment assignment = createAssignment(1);
  long writeBytesPerSecond = 1024 * MIB;
  long indexBytes = MIB;
  long maxUsableBytes = Long.MAX_VALUE;
  boolean isCatalogFresh = true;
  DiskTier tier;

  private final Path directory;
  private final Map<SegmentVersion, SegmentObject> objects = new HashMap<>();
  private final AtomicLong nanoTime = new AtomicLong();
  private final AtomicInteger openBufferCount = new AtomicInteger();
  private DiskFiller filler;

  DiskFixture(Path directory) {
    this.directory = directory;
    extentDirectory = directory.resolve(ExtentFiles.SUBDIRECTORY);
  }

  /** Returns the first reader's view of a fleet with partitions of 1 MiB. */
  static LocalAssignment createAssignment(int readerCount) {
    List<Member> members =
        IntStream.rangeClosed(1, readerCount)
            .mapToObj(index -> new Member("reader-" + index, new HostPort("127.0.0.1", index)))
            .toList();
    return new LocalAssignment(Assignment.createDefault(members, 32 * MIB), members.getFirst());
  }

  /** Starts a tier on the directory, after stopping the previous one, and lets it fill. */
  void startTier(long limitBytes) {
    close();
    tier =
        new DiskTier(
            new DiskSettings(directory, limitBytes, writeBytesPerSecond, indexBytes),
            (length, _) -> CompletableFuture.completedFuture(allocateBuffer(length)),
            Thread.ofPlatform().daemon().factory(),
            new ExtentFiles.FileOpener() {
              @Override
              public FileChannel openFile(Path file, OpenOption... options) throws IOException {
                return opener.openFile(file, options);
              }

              @Override
              public long measureUsableBytes(Path path) throws IOException {
                return Math.min(maxUsableBytes, opener.measureUsableBytes(path));
              }
            },
            nanoTime::get);
    filler =
        tier.createFiller(
            this,
            new FillEnvironment(
                this::listVersions, () -> assignment, name -> probeRates.getOrDefault(name, 0.0)));
    finishFill();
  }

  /** Publishes bitmap containers of about {@code kibibytes} in all. */
  SegmentVersion publishSegment(String segment, int kibibytes) {
    int number = objects.size() + 1;
    int[] ids =
        IntStream.range(0, kibibytes / 8 * 4100)
            .map(index -> ((index / 4100) << 16) + index % 4100 * 2 + number)
            .toArray();
    SegmentObject object = SegmentObject.encode(IdSet.of(ids));
    var version = new SegmentVersion(segment, number, 0, number * 7919L, object.getDescriptor());
    objects.put(version, object);
    catalog.put(segment, version);
    return version;
  }

  void advanceClock(Duration duration) {
    nanoTime.addAndGet(duration.toNanos());
  }

  Duration getElapsedTime() {
    return Duration.ofNanos(nanoTime.get());
  }

  void finishFill() {
    do {
      // Time stands still during a read, which would otherwise time out.
      advanceClock(Duration.ofMillis(openBufferCount.get() == 0 ? 10 : 0));
      filler.runStep();
    } while (tier.getStatistics().backlogCount() > 0);
  }

  void runNextPlan() {
    advanceClock(DiskFiller.PLAN_INTERVAL);
    finishFill();
  }

  List<PageRequest> listPageRequests(SegmentVersion version) {
    PageDirectory pages = objects.get(version).getDirectory();
    return PageEntry.listEntries(pages, 0, pages.getPageCount()).stream()
        .map(page -> new PageRequest(version, List.of(page), Priority.CHECK))
        .toList();
  }

  /** Reads the directory and each page, and returns how many of those reads used the store. */
  long countMisses(SegmentVersion version) {
    return Stream.concat(
            listPageRequests(version).stream(),
            Stream.of(new DirectoryRequest(version, false, Priority.CHECK)))
        .filter(request -> !isServedByDisk(request))
        .count();
  }

  /** Reads through the tier, and asserts that the bytes are the object's. */
  boolean isServedByDisk(RangeRequest request) {
    int initialCount = storeReadCount.get();
    try (FetchedRange range = tier.wrapSource(this).readRange(request).join()) {
      assertThat(range.getBytes().mismatch(getStoredBytes(request))).isEqualTo(-1);
    }
    return storeReadCount.get() == initialCount;
  }

  /** Returns the files that hold the version, largest first. */
  List<Path> listFiles(SegmentVersion version) {
    String prefix = new Extent(version, 0, 1).getFileName().replace("0-1.extent", "");
    return Stream.of(extentDirectory.toFile().listFiles((_, name) -> name.startsWith(prefix)))
        .sorted((first, second) -> Long.compare(second.length(), first.length()))
        .map(File::toPath)
        .toList();
  }

  long sumFileLengths() {
    return Stream.of(extentDirectory.toFile().listFiles()).mapToLong(File::length).sum();
  }

  @Override
  public CompletableFuture<FetchedRange> readPages(PageRequest request) {
    return readRange(request);
  }

  @Override
  public CompletableFuture<FetchedRange> readDirectory(DirectoryRequest request) {
    return readRange(request);
  }

  @Override
  public CompletableFuture<FetchedRange> readRange(RangeRequest request) {
    storeReadCount.incrementAndGet();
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
    assertThat(openBufferCount).hasValue(0);
  }

  private MemorySegment getStoredBytes(RangeRequest request) {
    return objects
        .get(request.version())
        .getBytes()
        .asSlice(request.getOffset(), request.getLength());
  }

  private List<SegmentVersion> listVersions(String startAfter) {
    if (!isCatalogFresh) {
      throw new RoostException(ErrorCode.STORE_UNAVAILABLE, "injected outage");
    }
    return catalog.tailMap(startAfter, false).values().stream().limit(2).toList();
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
}
