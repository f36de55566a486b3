package io.roost.query.scan;

import io.roost.bitmap.Chunks;
import io.roost.bitmap.IdSetBuilder;
import io.roost.bitmap.PageDirectory;
import io.roost.bitmap.SegmentObject;
import io.roost.protocol.Expression;
import io.roost.protocol.IdRange;
import io.roost.storage.SegmentVersion;
import java.lang.foreign.MemorySegment;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;

/**
 * Counts over a synthetic segment, so that a reader's first real count runs compiled code. See
 * journal/scan-execution.md.
 */
public final class ScanWarmUp implements PageCache {
  private static final int CHUNK_COUNT = 48;
  private static final int ROUND_COUNT = 60;
  private static final List<String> EXPRESSIONS = List.of("a AND b EXCLUDING c", "a AND b AND c");

  private final SegmentObject object;

  private ScanWarmUp() {
    var builder = new IdSetBuilder();
    long[] words = new SplittableRandom(0).longs(Chunks.WORD_COUNT).toArray();
    for (int key = 0; key < CHUNK_COUNT; key++) {
      builder.addWords(key, words);
    }
    object = SegmentObject.encode(builder.build());
  }

  /** Blocks for a few hundred milliseconds, and returns the sum of the counts. */
  public static long runCounts() throws InterruptedException, ExecutionException {
    var cache = new ScanWarmUp();
    var version = new SegmentVersion("warm-up", 1, 0, 0, cache.object.getDescriptor());
    var settings = new ScanSettings(1, 1 << 20, 4 << 20);
    long sum = 0;
    try (var executor =
        new ScanExecutor(
            settings,
            settings.heapBytes(),
            cache,
            (key, _, _, _, _) ->
                CompletableFuture.failedFuture(
                    new IllegalStateException("the warm-up fetched " + key)))) {
      for (int round = 0; round < ROUND_COUNT; round++) {
        for (String text : EXPRESSIONS) {
          var query = new ScanQuery(Expression.parse(text), Collections.nCopies(3, version));
          sum += executor.runScan(query, 0, scan -> scan.countRanges(List.of(IdRange.ALL)))[0];
        }
      }
    }
    return sum;
  }

  @Override
  public CompletableFuture<PageDirectory> getDirectory(SegmentVersion version) {
    return CompletableFuture.completedFuture(object.getDirectory());
  }

  @Override
  public boolean hasPage(SegmentVersion version, int firstKey) {
    return true;
  }

  @Override
  public boolean copyPage(SegmentVersion version, int firstKey, MemorySegment destination) {
    PageDirectory directory = object.getDirectory();
    int page = directory.findPage(firstKey);
    MemorySegment.copy(
        object.getBytes(), directory.getOffset(page), destination, 0, directory.getLength(page));
    return true;
  }

  @Override
  public void offerPage(
      SegmentVersion version, PageDirectory directory, int index, MemorySegment page) {}

  @Override
  public long getFreeBytes() {
    return 0;
  }
}
