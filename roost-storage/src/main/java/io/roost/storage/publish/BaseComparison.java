package io.roost.storage.publish;

import io.roost.bitmap.ChunkSink;
import io.roost.bitmap.Chunks;
import io.roost.bitmap.IdSet;
import io.roost.bitmap.Page;
import io.roost.bitmap.PageDirectory;
import io.roost.storage.ObjectVerifier;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.ChangeEncoder;
import io.roost.storage.store.ObjectStore;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * A replacement's ids, which are compared with the stored base while they are being encoded. It can
 * be written once. Not thread-safe.
 *
 * <p>The result is only a hint, so the comparison is abandoned, and the ids just pass through, once
 * the change is large, a read fails or the reads have delayed the upload too much.
 */
final class BaseComparison implements IdSet {
  /** Readers fetch a smaller base's successor about as fast as its change. */
  private static final int MIN_BASE_LENGTH = 1 << 20;

  /** The ranges of up to 4 MiB that are read ahead. */
  private static final int WINDOW_RANGE_COUNT = 6;

  // The upload waits for the base at most this long, plus the time to read it at this speed.
  private static final Duration MIN_WAIT = Duration.ofSeconds(1);
  private static final double MIN_BYTES_PER_NANO = 0.05;

  private final IdSet ids;
  private final SegmentVersion base;
  private final ObjectVerifier verifier;
  private final Executor executor;
  private final ChangeEncoder change;
  private final CompletableFuture<PageDirectory> directoryRead;
  private final Queue<CompletableFuture<List<MemorySegment>>> rangeReads = new ArrayDeque<>();
  private final Queue<MemorySegment> pages = new ArrayDeque<>();
  private final long[] words = new long[Chunks.WORD_COUNT];
  private final CompletableFuture<ChangeEncoder> result = new CompletableFuture<>();
  private long remainingWaitNanos;
  private int nextPageIndex;

  /** The base's next chunk, in the first of {@link #pages}. */
  private int chunkIndex;

  BaseComparison(
      IdSet ids, SegmentVersion base, ObjectStore store, StorageEnvironment environment) {
    this.ids = ids;
    this.base = base;
    verifier = new ObjectVerifier(store, environment.withRetryTimeout(MIN_WAIT));
    executor = environment.executor();
    change = new ChangeEncoder(base);
    remainingWaitNanos = MIN_WAIT.toNanos() + (long) (base.object().length() / MIN_BYTES_PER_NANO);
    directoryRead = CompletableFuture.supplyAsync(() -> verifier.verifyDirectory(base), executor);
  }

  /** Returns whether the sizes leave the chance of a change that is worth storing. */
  static boolean isApplicable(IdSet ids, SegmentVersion base) {
    return base.object().length() >= MIN_BASE_LENGTH
        && ChangeEncoder.isWrittenFor(
            base, Math.abs(ids.getCardinality() - base.object().cardinality()));
  }

  /** Completes by the end of {@link #writeTo}, and is cancelled if the comparison is abandoned. */
  CompletableFuture<ChangeEncoder> getChange() {
    return result;
  }

  @Override
  public long getCardinality() {
    return ids.getCardinality();
  }

  @Override
  public void writeTo(ChunkSink sink) throws IOException {
    ids.writeTo(
        new ChunkSink() {
          @Override
          public void writeWords(int key, long[] newWords) throws IOException {
            sink.writeWords(key, newWords);
            if (decodeBaseChunk(key)) {
              for (int index = 0; index < words.length; index++) {
                words[index] ^= newWords[index];
              }
              change.addChunk(key, words);
            }
          }

          @Override
          public void writeValues(int key, char[] values, int count) throws IOException {
            sink.writeValues(key, values, count);
            if (decodeBaseChunk(key)) {
              for (int index = 0; index < count; index++) {
                words[values[index] >>> 6] ^= 1L << values[index];
              }
              change.addChunk(key, words);
            }
          }
        });
    if (decodeBaseChunk(Chunks.KEY_COUNT)) {
      result.complete(change);
    }
  }

  /**
   * Adds the base's chunks below {@code key} to the change, and sets {@link #words} to its chunk
   * {@code key}. Returns false if the comparison has been abandoned.
   */
  private boolean decodeBaseChunk(int key) {
    try {
      while (!result.isDone() && !change.isTooLarge()) {
        int baseKey = findNextBaseKey();
        if (baseKey > key) {
          Arrays.fill(words, 0);
          return true;
        }
        Page.decodeWords(pages.element(), 0, chunkIndex++, words);
        if (baseKey == key) {
          return true;
        }
        change.addChunk(baseKey, words);
      }
    } catch (CompletionException _) {
      // The load does not depend on its base's bytes.
    }
    rangeReads.clear();
    pages.clear();
    result.cancel(false);
    return false;
  }

  /** Returns a number above every key after the base's last chunk. */
  private int findNextBaseKey() {
    if (!pages.isEmpty() && chunkIndex == Page.getChunkCount(pages.element(), 0)) {
      pages.remove();
      chunkIndex = 0;
    }
    if (pages.isEmpty()) {
      PageDirectory directory = awaitRead(directoryRead);
      while (rangeReads.size() < WINDOW_RANGE_COUNT && nextPageIndex < directory.getPageCount()) {
        int firstIndex = nextPageIndex;
        rangeReads.add(
            CompletableFuture.supplyAsync(
                () -> verifier.loadPageRange(base, directory, firstIndex), executor));
        nextPageIndex += ObjectVerifier.PAGES_PER_RANGE;
      }
      if (rangeReads.isEmpty()) {
        return Integer.MAX_VALUE;
      }
      pages.addAll(awaitRead(rangeReads.remove()));
    }
    return Page.getKey(pages.element(), 0, chunkIndex);
  }

  private <T> T awaitRead(CompletableFuture<T> read) {
    long startNanos = System.nanoTime();
    T value = read.orTimeout(remainingWaitNanos, TimeUnit.NANOSECONDS).join();
    remainingWaitNanos -= System.nanoTime() - startNanos;
    return value;
  }
}
