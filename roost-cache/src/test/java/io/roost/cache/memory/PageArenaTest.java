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

  private static void verifyReads(PageArena arena, List<Sample> samples, long seed) {
    var random = new SplittableRandom(seed);
    MemorySegment copy = MemorySegment.ofArray(new byte[Page.MAX_LENGTH]);
    byte[] results = new byte[1];
    for (int hitCount = 0; hitCount < 1_000_000; ) {
      Sample sample = samples.get(random.nextInt(samples.size()));
      int id = random.nextInt(ID_COUNT);
      if (random.nextBoolean()) {
        results[0] = arena.probe(sample.page, id);
      } else {
        arena.probeAll(new StoredPage[] {sample.page}, new int[] {id}, 1, results);
      }
      if (results[0] == PageStore.NOT_CACHED) {
        continue;
      }
      assertThat(results[0] == PageStore.PRESENT).isEqualTo(id % sample.divisor == 0);
      if (++hitCount % 200 == 0 && arena.copyPage(sample.page, copy)) {
        assertThat(copy.asSlice(0, sample.bytes.byteSize()).mismatch(sample.bytes)).isEqualTo(-1);
      }
    }
  }
}
