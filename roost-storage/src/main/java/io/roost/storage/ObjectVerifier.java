package io.roost.storage;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.bitmap.Page;
import io.roost.bitmap.PageDirectory;
import io.roost.bitmap.SegmentObject;
import io.roost.protocol.RoostException;
import io.roost.storage.store.ObjectStore;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Verifies stored objects without keeping them. Blocking and thread-safe; all calls of one instance
 * together hold about 64 MiB. Methods fail as {@link ObjectLoader#loadObject} does.
 */
public final class ObjectVerifier {
  public static final int PAGES_PER_RANGE = (4 << 20) / Page.MAX_LENGTH;
  private static final int MAX_RANGE_COUNT = 16;
  private static final int COPY_RANGE_COUNT = 8;

  private final ObjectStore store;
  private final ObjectLoader loader;
  private final StorageEnvironment environment;
  private final Semaphore rangePermits;

  public ObjectVerifier(ObjectStore store, StorageEnvironment environment) {
    this(store, environment, new Semaphore(MAX_RANGE_COUNT, true));
  }

  private ObjectVerifier(
      ObjectStore store, StorageEnvironment environment, Semaphore rangePermits) {
    this.rangePermits = rangePermits;
    this.store = store;
    this.loader = new ObjectLoader(store, environment);
    this.environment = environment;
  }

  /** Verifies every byte of {@code version}'s object. */
  public void verifyObject(SegmentVersion version) {
    verifyObject(version, _ -> {});
  }

  /** As above, and passes each page once to the thread-safe {@code pageConsumer}, in any order. */
  public void verifyObject(SegmentVersion version, Consumer<MemorySegment> pageConsumer) {
    PageDirectory directory = verifyDirectory(version);
    environment.forEachInParallel(
        listRanges(directory),
        MAX_RANGE_COUNT,
        firstIndex -> verifyRange(version, directory, firstIndex, pageConsumer));
  }

  /** Passes the whole object to {@code output} in order, and no byte before it is verified. */
  public void copyObject(SegmentVersion version, Consumer<byte[]> output) {
    ObjectDescriptor object = version.object();
    if (object.length() <= PAGES_PER_RANGE * Page.MAX_LENGTH) {
      output.accept(loader.loadObject(version).getBytes().toArray(ValueLayout.JAVA_BYTE));
      return;
    }
    MemorySegment tail = loadTail(version);
    PageDirectory directory = PageDirectory.parse(object, tail);
    List<Integer> ranges = listRanges(directory);
    for (int start = 0; start < ranges.size(); start += COPY_RANGE_COUNT) {
      SortedMap<Integer, MemorySegment> window = new ConcurrentSkipListMap<>();
      environment.forEachInParallel(
          ranges.subList(start, Math.min(ranges.size(), start + COPY_RANGE_COUNT)),
          COPY_RANGE_COUNT,
          firstIndex -> window.put(firstIndex, loadPages(version, directory, firstIndex)));
      window.values().forEach(range -> output.accept(range.toArray(ValueLayout.JAVA_BYTE)));
    }
    output.accept(tail.toArray(ValueLayout.JAVA_BYTE));
  }

  /** Returns the index of each range's first page. */
  private static List<Integer> listRanges(PageDirectory directory) {
    return IntStream.iterate(
            0,
            index -> index == 0 || index < directory.getPageCount(),
            index -> index + PAGES_PER_RANGE)
        .boxed()
        .toList();
  }

  /** Verifies the end of the object with one request, which fails if it is missing or truncated. */
  public PageDirectory verifyDirectory(SegmentVersion version) {
    return PageDirectory.parse(version.object(), loadTail(version));
  }

  private MemorySegment loadTail(SegmentVersion version) {
    ObjectDescriptor object = version.object();
    return loader.loadRange(
        version,
        object.directoryOffset(),
        object.length() - object.directoryOffset(),
        bytes -> {
          var _ = PageDirectory.parse(object, bytes);
          SegmentObject.verifyFooter(object, bytes);
          return bytes;
        });
  }

  /**
   * Returns whether the stored object is missing or corrupt by {@link CorruptionCheck#EXTENDED},
   * and false if it was collected.
   */
  public boolean isDamaged(SegmentVersion version) {
    return new ObjectVerifier(store, environment.withExtendedCorruptionCheck(), rangePermits)
        .isUnreadable(version);
  }

  /** As {@link #isDamaged}, by the corruption check of this verifier's environment. */
  public boolean isUnreadable(SegmentVersion version) {
    try {
      verifyObject(version);
      return false;
    } catch (RoostException failure) {
      return switch (failure.getCode()) {
        case CORRUPT_DATA -> true;
        case VERSION_EXPIRED -> false;
        default -> throw failure;
      };
    }
  }

  private void verifyRange(
      SegmentVersion version,
      PageDirectory directory,
      int firstIndex,
      Consumer<MemorySegment> pageConsumer) {
    rangePermits.acquireUninterruptibly();
    try {
      loadPageRange(version, directory, firstIndex).forEach(pageConsumer);
    } finally {
      rangePermits.release();
    }
  }

  /** Returns up to {@link #PAGES_PER_RANGE} verified pages from {@code firstIndex}. */
  public List<MemorySegment> loadPageRange(
      SegmentVersion version, PageDirectory directory, int firstIndex) {
    int offset = getRangeOffset(directory, firstIndex);
    MemorySegment range = loadPages(version, directory, firstIndex);
    return IntStream.range(firstIndex, getEndIndex(directory, firstIndex))
        .mapToObj(index -> range.asSlice(directory.getOffset(index) - offset))
        .toList();
  }

  private MemorySegment loadPages(SegmentVersion version, PageDirectory directory, int firstIndex) {
    int endIndex = getEndIndex(directory, firstIndex);
    int offset = getRangeOffset(directory, firstIndex);
    return loader.loadRange(
        version,
        offset,
        directory.getOffset(endIndex) - offset,
        bytes -> {
          if (firstIndex == 0) {
            SegmentObject.verifyHeader(bytes);
          }
          for (int index = firstIndex; index < endIndex; index++) {
            Page.verify(
                bytes,
                directory.getOffset(index) - offset,
                directory.getLength(index),
                directory.getChecksum(index));
          }
          return bytes;
        });
  }

  /** The first range includes the object's header. */
  private static int getRangeOffset(PageDirectory directory, int firstIndex) {
    return firstIndex == 0 ? 0 : directory.getOffset(firstIndex);
  }

  private static int getEndIndex(PageDirectory directory, int firstIndex) {
    return Math.min(firstIndex + PAGES_PER_RANGE, directory.getPageCount());
  }
}
