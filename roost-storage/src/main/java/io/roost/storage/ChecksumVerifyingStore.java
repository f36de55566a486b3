package io.roost.storage;

import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.InterceptingObjectStore.Operation;
import io.roost.storage.store.ObjectChecksum;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreException.Kind;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.StoredObject;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * Fails a read with {@code UNAVAILABLE} unless it returns the bytes that the store's own checksum
 * describes. Without a usable checksum, reads pass unverified. A range costs a read of its whole
 * object.
 */
final class ChecksumVerifyingStore extends InterceptingObjectStore {
  private static final int BLOCK_LENGTH = 1 << 16;

  ChecksumVerifyingStore(ObjectStore store) {
    super(store);
  }

  @Override
  public Optional<StoredObject> get(String key) {
    Optional<StoredObject> object = super.get(key);
    if (object.isPresent()) {
      Optional<ObjectChecksum> checksum = readChecksum(key, StoreRetrier.NONE);
      checksum.ifPresent(expected -> expected.addBytes(object.get().content()));
      verifyChecksum(key, checksum);
    }
    return object;
  }

  @Override
  public void getRange(String key, long offset, MemorySegment destination) {
    super.getRange(key, offset, destination); // Only a GET reports a missing or short object.
    Optional<ObjectChecksum> checksum = readChecksum(key, StoreRetrier.NONE);
    if (checksum.isEmpty()) {
      return;
    }
    try (InputStream input = openStream(key)) {
      long position = 0;
      for (byte[] block = input.readNBytes(BLOCK_LENGTH);
          block.length > 0;
          block = input.readNBytes(BLOCK_LENGTH)) {
        checksum.get().addBytes(block);
        long start = Math.max(position, offset);
        long end = Math.min(position + block.length, offset + destination.byteSize());
        if (start < end) {
          MemorySegment.copy(
              MemorySegment.ofArray(block),
              start - position,
              destination,
              start - offset,
              end - start);
        }
        position += block.length;
      }
    } catch (IOException failure) {
      throw new StoreException(Kind.UNAVAILABLE, "reading " + key + " failed: " + failure, failure);
    }
    verifyChecksum(key, checksum);
  }

  @Override
  protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
    return request.get();
  }

  private void verifyChecksum(String key, Optional<ObjectChecksum> checksum) {
    if (checksum.isPresent() && !checksum.get().matchesBytes() && hasUsableChecksums()) {
      throw new StoreException(
          Kind.UNAVAILABLE,
          "the responses for %s differ from the store's checksum, so they are damaged in transit; if another network path gives the same result, the store's disk is damaged: run `roost repair`, and if that fails too, save the key and delete it first"
              .formatted(key));
    }
  }

  /**
   * Tests the checksum of an empty object, since some stores have random ETags that look like MD5s.
   */
  private boolean hasUsableChecksums() {
    String key = ConditionCheckingStore.PROBE_KEY;
    return super.get(key).isEmpty()
        || readChecksum(key, StoreRetrier.NONE).map(ObjectChecksum::matchesBytes).orElse(true);
  }
}
