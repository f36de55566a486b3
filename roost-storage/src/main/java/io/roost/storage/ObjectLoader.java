package io.roost.storage;

import io.roost.bitmap.CorruptDataException;
import io.roost.bitmap.ObjectDescriptor;
import io.roost.bitmap.PageDirectory;
import io.roost.bitmap.SegmentObject;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.zip.CRC32C;

/** Downloads whole versions into memory, for diffs, rollbacks and verification. Thread-safe. */
public final class ObjectLoader {
  private static final int RANGE_LENGTH = 4 << 20;
  private static final int PARALLELISM = 32;

  /** Keeps a large base version out of the heap, which is sized for the new version alone. */
  private static final int MIN_OFF_HEAP_LENGTH = 32 << 20;

  private final ObjectStore store;
  private final StorageEnvironment environment;
  private final MetadataReader metadata;

  public ObjectLoader(ObjectStore store, StorageEnvironment environment) {
    this.store = store;
    this.environment = environment;
    this.metadata = new MetadataReader(store, environment.createRetrier());
  }

  /**
   * Returns a version's object with every byte verified.
   *
   * @throws RoostException {@code version_expired} if the version was replaced and collected;
   *     {@code corrupt_data} if its object is damaged, or missing although the version is current
   */
  public SegmentObject loadObject(SegmentVersion version) {
    return loadRange(
        version,
        0,
        version.object().length(),
        bytes -> SegmentObject.parse(version.object(), bytes));
  }

  /** As {@link #loadObject}, for a range of bytes that {@code verifier} verifies and converts. */
  public <T> T loadRange(
      SegmentVersion version, int start, int length, Function<MemorySegment, T> verifier) {
    return environment
        .createRetrier()
        .readVerified(store, view -> downloadRange(view, version, start, length, verifier));
  }

  /** Returns memory for an object, which garbage collection frees. */
  public static MemorySegment allocateBytes(int length) {
    return length < MIN_OFF_HEAP_LENGTH
        ? MemorySegment.ofArray(new byte[length])
        : Arena.ofAuto().allocate(length, Long.BYTES);
  }

  /** Derives the reference to an object that no record names from its footer and directory. */
  public SegmentVersion describeObject(ObjectKey key) {
    return key.toVersion(
        environment
            .createRetrier()
            .readVerified(store, view -> readDescriptor(view, key.format())));
  }

  private static ObjectDescriptor readDescriptor(ObjectStore store, String key) {
    long length =
        store
            .findObject(key, StoreRetrier.NONE)
            .orElseThrow(() -> new RoostException(ErrorCode.CORRUPT_DATA, key + " is missing"))
            .length();
    if (length == 0 || length > Integer.MAX_VALUE) {
      throw new RoostException(ErrorCode.CORRUPT_DATA, key + " has " + length + " bytes");
    }
    int tailOffset = (int) Math.max(0, length - PageDirectory.MAX_TAIL_LENGTH);
    MemorySegment tail = MemorySegment.ofArray(new byte[(int) length - tailOffset]);
    store.getRange(key, tailOffset, tail);
    try {
      return PageDirectory.readDescriptor(tail, tailOffset);
    } catch (CorruptDataException failure) {
      throw createCorruptionError(key, tailOffset, tail, failure);
    }
  }

  /**
   * {@link CorruptionCheck} compares messages, and those about a header or footer lack a checksum.
   */
  private static RoostException createCorruptionError(
      String key, int offset, MemorySegment bytes, CorruptDataException failure) {
    var checksum = new CRC32C();
    checksum.update(bytes.asByteBuffer());
    return new RoostException(
        ErrorCode.CORRUPT_DATA,
        "%s: %s (the %d bytes at offset %d have CRC32C %08x)"
            .formatted(key, failure.getMessage(), bytes.byteSize(), offset, checksum.getValue()),
        failure);
  }

  private <T> T downloadRange(
      ObjectStore view,
      SegmentVersion version,
      int start,
      int length,
      Function<MemorySegment, T> verifier) {
    String key = version.getObjectKey();
    MemorySegment bytes = allocateBytes(length);
    StoreRetrier retrier = environment.createRetrier();
    // That view reads the whole object for each range.
    int rangeLength = view instanceof ChecksumVerifyingStore ? length : RANGE_LENGTH;
    try {
      environment.forEachInParallel(
          LongStream.iterate(0, offset -> offset < length, offset -> offset + rangeLength)
              .boxed()
              .toList(),
          PARALLELISM,
          offset -> {
            MemorySegment range = bytes.asSlice(offset, Math.min(rangeLength, length - offset));
            retrier.run(() -> view.getRange(key, start + offset, range));
          });
      return verifier.apply(bytes);
    } catch (CorruptDataException failure) {
      throw createCorruptionError(key, start, bytes, failure);
    } catch (StoreException failure) {
      boolean isMissing = failure.getKind() == StoreException.Kind.NOT_FOUND;
      if (isMissing
          && metadata.readPointer(version.segment()).pointer().getVersion() > version.version()) {
        throw new RoostException(
            ErrorCode.VERSION_EXPIRED,
            version.segment() + "@" + version.version() + " is past its retention time");
      }
      if (isMissing || failure.getKind() == StoreException.Kind.INVALID_RANGE) {
        throw new RoostException(
            ErrorCode.CORRUPT_DATA,
            key + (isMissing ? " is missing" : " has fewer than " + (start + length) + " bytes"),
            failure);
      }
      throw failure;
    }
  }
}
