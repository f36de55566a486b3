package io.roost.query.version;

import io.roost.storage.metadata.HistoryLinks;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoredObject;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/**
 * Bounds the heap of a reader's pointer and history reads. A pointer can have 1.5 MiB of notes,
 * which no query needs, and hundreds of reads can be pending. So a large body reserves its length
 * before it is received, and loses its notes before it releases that reservation.
 */
public final class CompactMetadataStore extends InterceptingObjectStore {
  /** Receiving and decoding take about three times as much heap. */
  static final int MAX_RESERVED_BYTES = 4 << 20;

  /** The number of connections bounds shorter bodies, so they never wait behind long ones. */
  private static final int MIN_RESERVED_BYTES = 16 << 10;

  private final ObjectStore store;
  private final Semaphore freeBytes = new Semaphore(MAX_RESERVED_BYTES, true);

  public CompactMetadataStore(ObjectStore store) {
    super(store);
    this.store = store;
  }

  @Override
  public Optional<StoredObject> get(String key) {
    var reservedBytes = new AtomicInteger();
    try {
      return store
          .get(key, length -> reservedBytes.addAndGet(reserveBytes(key, length)))
          .map(object ->
              new StoredObject(
                  removeNotes(key, object.content()), object.etag(), object.lastModified()));
    } finally {
      freeBytes.release(reservedBytes.get());
    }
  }

  @Override
  protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
    return request.get();
  }

  private int reserveBytes(String key, long length) {
    if (length < MIN_RESERVED_BYTES) {
      return 0;
    }
    int byteCount = (int) Math.min(length, MAX_RESERVED_BYTES);
    try {
      freeBytes.acquire(byteCount);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw new StoreException(
          StoreException.Kind.UNAVAILABLE,
          "GET " + key + " timed out while it waited for " + byteCount + " bytes of heap",
          interrupt);
    }
    return byteCount;
  }

  private static byte[] removeNotes(String key, byte[] content) {
    if (key.startsWith(Pointer.PREFIX)) {
      Pointer pointer = Pointer.decode(key.substring(Pointer.PREFIX.length()), content);
      return new Pointer(
              pointer.settings(),
              pointer.history().stream().map(CompactMetadataStore::removeNotes).toList())
          .encode();
    }
    return key.startsWith(VersionRecord.PREFIX)
        ? removeNotes(VersionRecord.decode(key, content)).encode()
        : content;
  }

  private static VersionRecord removeNotes(VersionRecord record) {
    // Without this short note, the verifier lists all retained versions.
    String links = record.notes().get(HistoryLinks.NOTE);
    return new VersionRecord(
        record.segment(),
        record.version(),
        record.data(),
        record.loadId(),
        record.publishedAt(),
        record.source(),
        links == null ? Map.of() : Map.of(HistoryLinks.NOTE, links));
  }
}
