package io.roost.storage.store;

import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The subset of S3 that Roost uses. Implementations are thread-safe and strongly consistent.
 *
 * <p>Every abstract method blocks, never retries, and fails with a {@link StoreException}. A write
 * that fails with {@link StoreException.Kind#UNAVAILABLE} may have been applied, or may still be
 * applied later. Keys are relative to the store's configured prefix.
 */
public interface ObjectStore extends AutoCloseable {
  /** Returns the bucket and prefix as a URL, which is the same through every endpoint. */
  String getUrl();

  /** Returns the address of the store's server. It is empty for Amazon S3. */
  default String getEndpoint() {
    return "";
  }

  /** Reads a whole object onto the heap. Returns empty if {@code key} does not exist. */
  Optional<StoredObject> get(String key);

  /**
   * As {@link #get(String)}, but first passes the object's length, or {@link Long#MAX_VALUE} if it
   * is unknown, to {@code lengthListener}. That may block until the request's timeout interrupts
   * it. The default, for objects that are already in memory, calls it last.
   */
  default Optional<StoredObject> get(String key, LongConsumer lengthListener) {
    Optional<StoredObject> result = get(key);
    result.ifPresent(object -> lengthListener.accept(object.content().length));
    return result;
  }

  /** Reads a whole object unless its ETag is still {@code etag}. */
  ConditionalRead getIfChanged(String key, String etag);

  /**
   * Fills the non-empty {@code destination} with the bytes at {@code offset}. Nothing writes to
   * {@code destination} after the call ends. Fails with {@code NOT_FOUND}, or with {@code
   * INVALID_RANGE} if the object is too short.
   */
  void getRange(String key, long offset, MemorySegment destination);

  /**
   * Starts a {@link #getRange} whose destination is supplied later, so that the wait for the first
   * byte needs no buffer. The response holds a connection until it is closed. A failure may be
   * thrown by either step. By default the request is sent only when the body is read.
   */
  default RangeResponse openRange(String key, long offset, long length) {
    return destination -> getRange(key, offset, destination);
  }

  /** Returns the store's checksum of the object, or empty if it supplies none. */
  default Optional<ObjectChecksum> readChecksum(String key, StoreRetrier retrier) {
    return Optional.empty();
  }

  /** Streams a whole object, or fails with {@code NOT_FOUND}. A truncated body is an I/O error. */
  InputStream openStream(String key);

  /**
   * Writes an object atomically and returns its ETag. An unmet {@code condition} fails with {@code
   * PRECONDITION_FAILED}. That includes {@code If-Match} on a missing key, except on MinIO, which
   * creates the object.
   */
  String put(String key, byte[] content, WriteCondition condition);

  /**
   * Writes an object with retries. Returns false if its last attempt did not meet {@code
   * condition}.
   */
  default boolean tryPut(
      String key, byte[] content, WriteCondition condition, StoreRetrier retrier) {
    try {
      retrier.run(() -> put(key, content, condition));
      return true;
    } catch (StoreException failure) {
      if (failure.getKind() != StoreException.Kind.PRECONDITION_FAILED) {
        throw failure;
      }
      return false;
    }
  }

  /** Deletes an object. A missing key is not an error. */
  void delete(String key);

  /** Lists the next keys under {@code prefix} that follow {@code startAfter} ("" to start). */
  ListPage listPage(String prefix, String startAfter);

  /** Returns the clock that stamps last-modified times. Its resolution may be one second. */
  Instant getStoreTime();

  /** Starts a multipart upload and returns its id. Most callers use {@link UploadStream}. */
  String createUpload(String key);

  /** Uploads the first {@code length} bytes as a part, numbered from 1, and returns its ETag. */
  String uploadPart(String key, String uploadId, int partNumber, byte[] content, int length);

  /** Makes the parts visible as one object. An unknown upload fails with {@code NOT_FOUND}. */
  void completeUpload(String key, String uploadId, List<String> partEtags);

  /** Discards a multipart upload. An unknown upload is not an error. */
  void abortUpload(String key, String uploadId);

  /** Lists all incomplete multipart uploads under {@code prefix}. */
  List<PendingUpload> listUploads(String prefix);

  /** Visits every object under {@code prefix} in key order, retrying each page separately. */
  default void forEachObject(String prefix, StoreRetrier retrier, Consumer<ObjectSummary> visitor) {
    ListPage page = retrier.call(() -> listPage(prefix, ""));
    page.objects().forEach(visitor);
    while (page.isTruncated()) {
      String startAfter = page.objects().getLast().key();
      page = retrier.call(() -> listPage(prefix, startAfter));
      page.objects().forEach(visitor);
    }
  }

  /** Lists every object under {@code prefix} in key order, without retries. */
  default List<ObjectSummary> list(String prefix) {
    List<ObjectSummary> objects = new ArrayList<>();
    forEachObject(prefix, StoreRetrier.NONE, objects::add);
    return objects;
  }

  @Override
  void close();
}
