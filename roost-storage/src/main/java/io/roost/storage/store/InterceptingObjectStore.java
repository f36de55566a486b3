package io.roost.storage.store;

import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Routes every request through {@link #intercept}, to count, delay, repeat or fail it. */
public abstract class InterceptingObjectStore implements ObjectStore {
  /** One constant per request method of {@link ObjectStore}. */
  public enum Operation {
    GET,
    GET_IF_CHANGED,
    GET_RANGE,
    OPEN_STREAM,
    PUT,
    DELETE,
    LIST,
    GET_STORE_TIME,
    CREATE_UPLOAD,
    UPLOAD_PART,
    COMPLETE_UPLOAD,
    ABORT_UPLOAD,
    LIST_UPLOADS
  }

  private final ObjectStore delegate;

  protected InterceptingObjectStore(ObjectStore delegate) {
    this.delegate = delegate;
  }

  /** Handles one call. {@code request} executes it; {@code key} is the prefix of a listing. */
  protected abstract <T> T intercept(Operation operation, String key, Supplier<T> request);

  private void interceptVoid(Operation operation, String key, Runnable request) {
    intercept(
        operation,
        key,
        () -> {
          request.run();
          return true;
        });
  }

  @Override
  public String getEndpoint() {
    return delegate.getEndpoint();
  }

  @Override
  public String getUrl() {
    return delegate.getUrl();
  }

  @Override
  public Optional<StoredObject> get(String key) {
    return intercept(Operation.GET, key, () -> delegate.get(key));
  }

  @Override
  public Optional<StoredObject> get(String key, LongConsumer lengthListener) {
    return intercept(Operation.GET, key, () -> delegate.get(key, lengthListener));
  }

  @Override
  public ConditionalRead getIfChanged(String key, String etag) {
    return intercept(Operation.GET_IF_CHANGED, key, () -> delegate.getIfChanged(key, etag));
  }

  @Override
  public void getRange(String key, long offset, MemorySegment destination) {
    interceptVoid(Operation.GET_RANGE, key, () -> delegate.getRange(key, offset, destination));
  }

  @Override
  public Optional<ObjectChecksum> readChecksum(String key, StoreRetrier retrier) {
    return intercept(Operation.GET, key, () -> delegate.readChecksum(key, retrier));
  }

  @Override
  public InputStream openStream(String key) {
    return intercept(Operation.OPEN_STREAM, key, () -> delegate.openStream(key));
  }

  @Override
  public String put(String key, byte[] content, WriteCondition condition) {
    return intercept(Operation.PUT, key, () -> delegate.put(key, content, condition));
  }

  @Override
  public void delete(String key) {
    interceptVoid(Operation.DELETE, key, () -> delegate.delete(key));
  }

  @Override
  public ListPage listPage(String prefix, String startAfter, String continuationToken) {
    return intercept(
        Operation.LIST, prefix, () -> delegate.listPage(prefix, startAfter, continuationToken));
  }

  @Override
  public List<ObjectSummary> listLatestVersions(String prefix, StoreRetrier retrier) {
    return delegate.listLatestVersions(prefix, retrier);
  }

  @Override
  public Instant getStoreTime() {
    return intercept(Operation.GET_STORE_TIME, "", delegate::getStoreTime);
  }

  @Override
  public String createUpload(String key) {
    return intercept(Operation.CREATE_UPLOAD, key, () -> delegate.createUpload(key));
  }

  @Override
  public String uploadPart(
      String key, String uploadId, int partNumber, byte[] content, int length) {
    return intercept(
        Operation.UPLOAD_PART,
        key,
        () -> delegate.uploadPart(key, uploadId, partNumber, content, length));
  }

  @Override
  public void completeUpload(String key, String uploadId, List<String> partEtags) {
    interceptVoid(
        Operation.COMPLETE_UPLOAD, key, () -> delegate.completeUpload(key, uploadId, partEtags));
  }

  @Override
  public void abortUpload(String key, String uploadId) {
    interceptVoid(Operation.ABORT_UPLOAD, key, () -> delegate.abortUpload(key, uploadId));
  }

  @Override
  public List<PendingUpload> listUploads(String prefix) {
    return intercept(Operation.LIST_UPLOADS, prefix, () -> delegate.listUploads(prefix));
  }

  @Override
  public void close() {
    delegate.close();
  }
}
