package io.roost.storage.store;

import io.roost.storage.SingleFlight;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Streams one object to a key that was never used before. Not thread-safe.
 *
 * <p>The object becomes visible only in {@link #complete}; closing earlier aborts the upload. An
 * object that fits one part is a single PUT on the calling thread. A larger one is a multipart
 * upload whose parts are sent in parallel while the caller keeps writing, from at most {@code
 * parallelism + 1} heap buffers.
 */
public final class UploadStream extends OutputStream {
  /** S3's minimum. It bounds an object at 48 GiB and minimizes the wait for the last part. */
  public static final int PART_LENGTH = 5 << 20;

  private static final int MAX_DEFAULT_PARALLELISM = 24;

  private final ObjectStore store;
  private final String key;
  private final StoreRetrier retrier;
  private final int parallelism;
  private final Semaphore partPermits;
  private final Queue<byte[]> freeBuffers = new ConcurrentLinkedQueue<>();
  private final SortedMap<Integer, String> partEtags = new ConcurrentSkipListMap<>();
  private final AtomicReference<@Nullable RuntimeException> partFailure = new AtomicReference<>();
  private final SingleFlight creation = new SingleFlight();
  private byte[] buffer = new byte[0];
  private int bufferedLength;
  private long totalLength;
  private int partCount;
  private volatile @Nullable String uploadId;
  private boolean isOpen = true;

  /** Creates a stream whose buffers take at most an eighth of the heap, and at most 125 MiB. */
  public UploadStream(ObjectStore store, String key, StoreRetrier retrier) {
    long bufferCount = Runtime.getRuntime().maxMemory() / 8 / PART_LENGTH;
    this(store, key, retrier, Math.clamp(bufferCount - 1, 1, MAX_DEFAULT_PARALLELISM));
  }

  public UploadStream(ObjectStore store, String key, StoreRetrier retrier, int parallelism) {
    if (parallelism < 1) {
      throw new IllegalArgumentException("parallelism must be positive: " + parallelism);
    }
    this.store = store;
    this.key = key;
    this.retrier = retrier;
    this.parallelism = parallelism;
    this.partPermits = new Semaphore(parallelism);
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] source) {
    write(source, 0, source.length);
  }

  @Override
  public void write(byte[] source, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, source.length);
    checkOpen();
    for (int copied = 0; copied < length; ) {
      if (bufferedLength == PART_LENGTH) {
        sendPart();
        buffer = Objects.requireNonNullElseGet(freeBuffers.poll(), () -> new byte[PART_LENGTH]);
      }
      int count = Math.min(length - copied, PART_LENGTH - bufferedLength);
      if (bufferedLength + count > buffer.length) {
        int capacity = Math.clamp(2L * buffer.length, bufferedLength + count, PART_LENGTH);
        buffer = Arrays.copyOf(buffer, capacity);
      }
      System.arraycopy(source, offset + copied, buffer, bufferedLength, count);
      bufferedLength += count;
      copied += count;
    }
    totalLength += length;
  }

  /** Returns once the whole object is stored, or throws a {@link StoreException}. */
  public void complete() {
    checkOpen();
    isOpen = false;
    if (partCount == 0) {
      byte[] content = Arrays.copyOf(buffer, bufferedLength);
      retrier.call(() -> store.put(key, content, WriteCondition.NONE));
      return;
    }
    sendPart();
    awaitParts();
    throwPartFailure();
    if (partEtags.size() != partCount) {
      throw new IllegalStateException(
          "only " + partEtags.size() + " of " + partCount + " parts of " + key + " were uploaded");
    }
    String id = getOrCreateUpload();
    List<String> etags = new ArrayList<>(partEtags.values());
    try {
      retrier.run(() -> store.completeUpload(key, id, etags));
    } catch (StoreException failure) {
      // A retry finds no upload if the first attempt was applied and its response was lost.
      if (failure.getKind() != StoreException.Kind.NOT_FOUND || !isObjectStored()) {
        throw failure;
      }
    }
    uploadId = null;
  }

  @Override
  public void close() {
    isOpen = false;
    awaitParts();
    String id = uploadId;
    uploadId = null;
    if (id != null) {
      try {
        store.abortUpload(key, id);
      } catch (StoreException failure) {
        LoggerFactory.getLogger(UploadStream.class)
            .warn("Left the upload of {} to garbage collection: {}", key, failure.getMessage());
      }
    }
  }

  private boolean isObjectStored() {
    return store
        .findObject(key, retrier)
        .filter(object -> object.length() == totalLength)
        .isPresent();
  }

  private void sendPart() {
    throwPartFailure();
    byte[] content = buffer;
    int length = bufferedLength;
    int partNumber = ++partCount;
    bufferedLength = 0;
    partPermits.acquireUninterruptibly();
    // Socket I/O on a virtual thread starts the JDK's pollers, which delay the exit by 300 ms.
    Thread.ofPlatform()
        .daemon()
        .name("roost-upload")
        .start(() -> {
          try {
            String id = getOrCreateUpload();
            partEtags.put(
                partNumber,
                retrier.call(() -> store.uploadPart(key, id, partNumber, content, length)));
            freeBuffers.add(content);
          } catch (RuntimeException failure) {
            partFailure.compareAndSet(null, failure);
          } finally {
            partPermits.release();
          }
        });
  }

  /** Runs on the threads of the parts, so that the caller keeps writing meanwhile. */
  private String getOrCreateUpload() {
    creation.runOrJoin(() -> {
      if (uploadId == null) {
        throwPartFailure();
        uploadId = retrier.call(() -> store.createUpload(key));
      }
    });
    return Objects.requireNonNull(uploadId);
  }

  private void awaitParts() {
    partPermits.acquireUninterruptibly(parallelism);
    partPermits.release(parallelism);
  }

  private void throwPartFailure() {
    RuntimeException failure = partFailure.get();
    if (failure != null) {
      throw failure;
    }
  }

  private void checkOpen() {
    if (!isOpen) {
      throw new IllegalStateException("the upload of " + key + " has ended");
    }
  }
}
