package io.roost.storage.store;

import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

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
   * Returns the content of an object, or empty if {@code key} does not exist. Unlike {@link #get},
   * it times out only without progress, so it suits a large object on a slow link.
   */
  default Optional<byte[]> downloadContent(String key) {
    try (InputStream input = openStream(key)) {
      return Optional.of(input.readAllBytes());
    } catch (IOException failure) {
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE, "reading " + key + " failed: " + failure, failure);
    } catch (StoreException failure) {
      if (failure.getKind() != StoreException.Kind.NOT_FOUND) {
        throw failure;
      }
      return Optional.empty();
    }
  }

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

  /**
   * Sends one list request for the keys under {@code prefix} that follow {@code startAfter} ("" for
   * all). Only stores call this, since one page proves no absence.
   *
   * @param continuationToken that of the previous page, or "" for the first
   */
  ListPage listPage(String prefix, String startAfter, String continuationToken);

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

  /** Lazily lists the objects under {@code prefix} in key order, retrying each page separately. */
  default Stream<ObjectSummary> streamObjects(String prefix, StoreRetrier retrier) {
    return Stream.generate(new Listing(this, prefix, "", retrier)::readPage)
        .takeWhile(objects -> !objects.isEmpty())
        .flatMap(List::stream);
  }

  /** Visits every object of {@link #streamObjects}. */
  default void forEachObject(String prefix, StoreRetrier retrier, Consumer<ObjectSummary> visitor) {
    streamObjects(prefix, retrier).forEachOrdered(visitor);
  }

  /**
   * Returns the first objects under {@code prefix} after {@code startAfter}, at least one if any
   * exists. On MinIO that needs a {@code startAfter} that is not inside a subdirectory whose name
   * begins a sibling's.
   */
  default List<ObjectSummary> listFirstObjects(
      String prefix, String startAfter, StoreRetrier retrier) {
    List<ObjectSummary> objects = new Listing(this, prefix, startAfter, retrier).readPage();
    // SeaweedFS repeats a versioned startAfter, which would keep a caller from advancing.
    return !objects.isEmpty() && objects.getLast().key().equals(startAfter) ? List.of() : objects;
  }

  /** Returns the listing's entry for exactly {@code key}, which precedes all longer keys. */
  default Optional<ObjectSummary> findObject(String key, StoreRetrier retrier) {
    return listFirstObjects(key, "", retrier).stream()
        .filter(object -> object.key().equals(key))
        .findFirst();
  }

  /**
   * Lists the directory {@code prefix} by its objects' versions, if this bucket's deleted keys can
   * hide others from {@link #streamObjects}. Otherwise returns nothing. It reads every old version.
   */
  default List<ObjectSummary> listLatestVersions(String prefix, StoreRetrier retrier) {
    return List.of();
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
