package io.roost.cache.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.Page;
import io.roost.bitmap.PageDirectory;
import io.roost.bitmap.SegmentObject;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PageArenaTest {
  private static final int ID_COUNT = 4 << 16;

  /** One page with the multiples of {@code divisor}: bitmaps if it is small, else Elias-Fano. */
  private record Sample(int divisor, StoredPage page, MemorySegment bytes) {
    static Sample create(int divisor) {
      SegmentObject object =
          SegmentObject.encode(
              IdSet.of(IntStream.range(0, ID_COUNT).filter(id -> id % divisor == 0).toArray()));
      PageDirectory directory = object.getDirectory();
      var page = new StoredPage(0, 3, directory.getLength(0), directory.getCardinality(0));
      page.cachedLength = (char) EliasFano.chooseLength(page.storedLength, page.cardinality, 4, 4);
      return new Sample(
          divisor, page, object.getBytes().asSlice(directory.getOffset(0), page.storedLength));
    }

    boolean isStored() {
      return page.location != StoredPage.NO_LOCATION;
    }
  }

  /** A thread that sees a page record before its constructor's writes reads default values. */
  @Test
  void defaultLocationValueAddressesNoPage() {
    var arena = new PageArena(384 << 10);
    Sample first = Sample.create(30);
    arena.addPage(first.page, first.bytes, 0);
    StoredPage uninitialized = Sample.create(31).page;
    uninitialized.location = 0;
    assertThat(arena.probe(uninitialized, 30)).isEqualTo(PageStore.NOT_CACHED);
    assertThat(arena.probe(first.page, 30)).isEqualTo(PageStore.PRESENT);
  }

  @ParameterizedTest(name = "resizes: {1}")
  @CsvSource({"384, false", "1024, true"})
  void readersNeverUseRecycledOrReleasedMemory(int sizeKibibytes, boolean resizes) {
    int arenaBytes = sizeKibibytes << 10;
    var arena = new PageArena(arenaBytes);
    List<Sample> samples = IntStream.range(2, 40).mapToObj(Sample::create).toList();
    try (var executor = Executors.newFixedThreadPool(2)) {
      var readers =
          CompletableFuture.allOf(
              CompletableFuture.runAsync(() -> verifyReads(arena, samples, 1), executor),
              CompletableFuture.runAsync(() -> verifyReads(arena, samples, 2), executor));
      var random = new SplittableRandom(0);
      while (!readers.isDone()) {
        Sample sample = samples.get(random.nextInt(samples.size()));
        if (resizes && random.nextInt(50) == 0) {
          arena.setMemoryLimit(random.nextInt(arenaBytes), arena::removePage);
        } else if (sample.isStored()) {
          arena.removePage(sample.page);
        } else if (sumStoredBytes(samples) + sample.page.cachedLength <= arena.getCapacityBytes()) {
          arena.addPage(sample.page, sample.bytes, 0);
        }
      }
      assertThat(readers).isCompleted();
    }
  }

  @Test
  void aReleaseDuringWritesAndCompactionsCorruptsNoPage() {
    int arenaBytes = 1 << 20;
    var arena = new PageArena(arenaBytes);
    List<Sample> samples = IntStream.range(2, 40).mapToObj(Sample::create).toList();
    Consumer<StoredPage> evictPage =
        page -> {
          page.setCached(false);
          arena.removePage(page);
        };
    try (var executor = Executors.newFixedThreadPool(2)) {
      var reader = CompletableFuture.runAsync(() -> verifyReads(arena, samples, 1), executor);
      var random = new SplittableRandom(0);
      while (!reader.isDone()) {
        int limitBytes = random.nextInt(arenaBytes);
        var release = CompletableFuture.runAsync(() -> arena.releaseMemory(limitBytes), executor);
        while (!release.isDone()) {
          Sample sample = samples.get(random.nextInt(samples.size()));
          long cachedBytes =
              samples.stream()
                  .mapToLong(other -> other.page.isCached() ? other.page.cachedLength : 0)
                  .sum();
          if (sample.page.isCached()) {
            evictPage.accept(sample.page);
          } else if (cachedBytes + sample.page.cachedLength <= arena.getCapacityBytes()) {
            arena.addPage(sample.page, sample.bytes, 0);
            sample.page.setCached(true);
          }
        }
        arena.setMemoryLimit(arenaBytes, evictPage);
        assertThat(release).isCompleted();
        assertThat(samples).allMatch(sample -> sample.isStored() == sample.page.isCached());
        Sample sample = samples.get(random.nextInt(samples.size()));
        if (!sample.isStored()) {
          arena.addPage(sample.page, sample.bytes, 0);
          sample.page.setCached(true);
        }
      }
      assertThat(reader).isCompleted();
    }
  }

  private static long sumStoredBytes(List<Sample> samples) {
    return samples.stream()
        .filter(Sample::isStored)
        .mapToLong(sample -> sample.page.cachedLength)
        .sum();
  }

  /** Probes singly, in batches over all pages, and in runs of one chunk. */
  private static void verifyReads(PageArena arena, List<Sample> samples, long seed) {
    var random = new SplittableRandom(seed);
    MemorySegment copy = MemorySegment.ofArray(new byte[Page.MAX_LENGTH]);
    int[] ids = new int[PageStore.MAX_PROBE_COUNT];
    var probed = new Sample[ids.length];
    long[] locations = new long[ids.length];
    int[] firstKeys = new int[ids.length];
    byte[] results = new byte[ids.length];
    for (int round = 0, hitCount = 0; hitCount < 3_000_000; round++) {
      Sample sample = samples.get(random.nextInt(samples.size()));
      boolean isRun = round % 3 == 0;
      int firstId = random.nextInt(ID_COUNT) & -4096;
      for (int i = 0; i < ids.length; i++) {
        probed[i] = isRun ? sample : samples.get(random.nextInt(samples.size()));
        locations[i] = probed[i].page.location;
        ids[i] = isRun ? firstId + random.nextInt(4096) : random.nextInt(ID_COUNT);
      }
      boolean isValid =
          isRun
              ? arena.probeChunk(sample.page, ids, 0, ids.length, results)
              : round % 3 == 1 && arena.probeAll(locations, firstKeys, ids, 0, ids.length, results);
      if (!isValid) {
        for (int i = 0; i < ids.length; i++) {
          results[i] = arena.probe(probed[i].page, ids[i]);
        }
      }
      for (int i = 0; i < ids.length; i++) {
        if (results[i] != PageStore.NOT_CACHED) {
          hitCount++;
          if ((results[i] == PageStore.PRESENT) != (ids[i] % probed[i].divisor == 0)) {
            throw new AssertionError("wrong answer in round " + round + " of kind " + round % 3);
          }
        }
      }
      if (arena.copyPage(sample.page, copy)) {
        assertThat(copy.asSlice(0, sample.bytes.byteSize()).mismatch(sample.bytes)).isEqualTo(-1);
      }
    }
  }
}
