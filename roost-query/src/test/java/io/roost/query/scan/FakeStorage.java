package io.roost.query.scan;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.Page;
import io.roost.bitmap.PageDirectory;
import io.roost.bitmap.RoaringDecoder;
import io.roost.bitmap.SegmentObject;
import io.roost.cache.load.RangeFetcher;
import io.roost.cache.load.RangeFetcher.FetchedRange;
import io.roost.protocol.Deadline;
import io.roost.protocol.Expression;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.query.fetch.ScanFetcher;
import io.roost.query.scan.execution.PageCache;
import io.roost.query.scan.plan.ScanQuery;
import io.roost.storage.SegmentVersion;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.roaringbitmap.RoaringBitmap;

/** Objects in memory behind a counting fetcher, and a cache whose content the test decides. */
final class FakeStorage implements ScanFetcher, PageCache {
  final AtomicLong requestCount = new AtomicLong();
  final AtomicLong fetchedBytes = new AtomicLong();
  final AtomicLong heldBytes = new AtomicLong();
  final AtomicLong peakHeldBytes = new AtomicLong();

  /** Fetches complete after this future. */
  volatile CompletableFuture<?> gate = CompletableFuture.allOf();

  volatile IntPredicate isCached = _ -> false;
  volatile IntPredicate isEvicted = _ -> false;
  volatile Consumer<MemorySegment> responseFault = _ -> {};

  private final Map<String, SegmentVersion> versions = new ConcurrentHashMap<>();
  private final Map<String, SegmentObject> objects = new ConcurrentHashMap<>();

  SegmentVersion addSegment(String name, RoaringBitmap ids) {
    var portable = ByteBuffer.allocate(ids.serializedSizeInBytes());
    ids.serialize(portable);
    try {
      SegmentObject object =
          SegmentObject.encode(
              RoaringDecoder.open(() -> new ByteArrayInputStream(portable.array())));
      return addObject(name, object);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Adds a segment that shares the object of {@code source}. */
  void copySegment(String source, String name) {
    SegmentObject object = objects.get(versions.get(source).getObjectKey());
    addObject(name, object);
  }

  private SegmentVersion addObject(String name, SegmentObject object) {
    var version = new SegmentVersion(name, objects.size() + 1, 0, 0, object.getDescriptor());
    versions.put(name, version);
    objects.put(version.getObjectKey(), object);
    return version;
  }

  ScanQuery createQuery(String text) {
    Expression expression = Expression.parse(text);
    return new ScanQuery(
        expression,
        IntStream.range(0, expression.getSegmentCount())
            .mapToObj(i -> versions.get(expression.getSegment(i)))
            .toList(),
        createContext(1));
  }

  static RequestContext createContext(int client) {
    return new RequestContext(Deadline.createUnlimited(0), RequestClass.SCAN, client);
  }

  @Override
  public CompletableFuture<FetchedRange> fetchDeferred(
      String key,
      long offset,
      int length,
      CompletableFuture<?> bufferRequest,
      Consumer<MemorySegment> verifier) {
    assertThat(length).isBetween(1, RangeFetcher.MAX_LENGTH);
    requestCount.incrementAndGet();
    fetchedBytes.addAndGet(length);
    CompletableFuture<FetchedRange> buffer =
        bufferRequest.thenApply(_ -> {
          peakHeldBytes.accumulateAndGet(heldBytes.addAndGet(length), Math::max);
          MemorySegment bytes = objects.get(key).getBytes().asSlice(offset, length);
          return new PoisonedRange(MemorySegment.ofArray(bytes.toArray(ValueLayout.JAVA_BYTE)));
        });
    CompletableFuture<FetchedRange> result =
        buffer.thenCombine(
            gate,
            (range, _) -> {
              responseFault.accept(range.getBytes());
              verifier.accept(range.getBytes());
              return range;
            });
    var _ =
        result.exceptionally(_ -> {
          var _ = buffer.thenAccept(FetchedRange::close);
          return null;
        });
    return result;
  }

  @Override
  public CompletableFuture<PageDirectory> getDirectory(SegmentVersion version) {
    return CompletableFuture.completedFuture(objects.get(version.getObjectKey()).getDirectory());
  }

  @Override
  public boolean hasPage(SegmentVersion version, int firstKey) {
    return isCached.test(firstKey);
  }

  @Override
  public boolean copyPage(SegmentVersion version, int firstKey, MemorySegment destination) {
    if (isEvicted.test(firstKey)) {
      destination.fill((byte) 0x5A);
      return false;
    }
    SegmentObject object = objects.get(version.getObjectKey());
    PageDirectory directory = object.getDirectory();
    int page = directory.findPage(firstKey);
    destination.copyFrom(
        object.getBytes().asSlice(directory.getOffset(page), directory.getLength(page)));
    return true;
  }

  @Override
  public void offerPage(
      SegmentVersion version, PageDirectory directory, int index, MemorySegment page) {
    Page.verify(page, 0, directory.getLength(index), directory.getChecksum(index));
  }

  /** Overwrites its bytes when closed, so that a use after release gives a wrong answer. */
  private final class PoisonedRange implements FetchedRange {
    private final MemorySegment bytes;

    PoisonedRange(MemorySegment bytes) {
      this.bytes = bytes;
    }

    @Override
    public MemorySegment getBytes() {
      return bytes;
    }

    @Override
    public void close() {
      bytes.fill((byte) 0x5A);
      heldBytes.addAndGet(-bytes.byteSize());
    }
  }
}
