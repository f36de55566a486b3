package io.roost.cache.index;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The pages that were probed since the last drain, so that counting visits no others. Any thread
 * may add, and only a page's first probe after a drain does an atomic write. A page that a full
 * buffer or a race drops keeps its counts until it is probed again.
 */
public final class ProbeBuffer {
  private static final int CAPACITY = 16_384;

  private final @Nullable CachedPage[] pages = new CachedPage[CAPACITY];
  private final AtomicInteger size = new AtomicInteger();
  private volatile char generation = 1;

  public void recordProbe(CachedPage page, int id) {
    var _ = page.recordProbe(id);
    addPage(page);
  }

  /** Records {@code count} probes, which are distinct if the probe of {@code id} is. */
  public void recordProbes(CachedPage page, int id, int count) {
    boolean isDistinct = page.recordProbe(id);
    page.newDistinctCount += isDistinct ? count - 1 : 0;
    page.newProbeCount += count - 1;
    addPage(page);
  }

  private void addPage(CachedPage page) {
    char currentGeneration = generation;
    if (page.bufferGeneration != currentGeneration) {
      page.bufferGeneration = currentGeneration;
      int index = size.get() < CAPACITY ? size.getAndIncrement() : CAPACITY;
      if (index < CAPACITY) {
        pages[index] = page;
      }
    }
  }

  /** Passes each page to {@code consumer} and empties the buffer. One thread at a time may call. */
  public void drainPages(Consumer<CachedPage> consumer) {
    @Nullable CachedPage[] drained = Arrays.copyOf(pages, Math.min(size.get(), CAPACITY));
    Arrays.fill(pages, 0, drained.length, null);
    size.set(0);
    char nextGeneration = (char) (generation + 1);
    generation = nextGeneration;
    for (CachedPage page : drained) {
      if (page != null) {
        consumer.accept(page);
      }
    }
  }
}
