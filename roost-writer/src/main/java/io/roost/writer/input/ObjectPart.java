package io.roost.writer.input;

import io.roost.storage.StorageEnvironment;
import io.roost.storage.store.ObjectChecksum;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreRetrier;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * An object in a store. It is read in ranges, so that a failed request repeats only its range.
 *
 * <p>Invariant: a stream ends normally only if it matches the store's checksum of the object.
 * Without a checksum, and for random access, a range is accepted only from two equal responses.
 * {@link #verifyComplete} compares the ranges of random access with a stream that has a checksum.
 */
final class ObjectPart implements SeekablePart {
  static final StoreRetrier RETRIER = StorageEnvironment.SYSTEM.createRetrier();

  private static final int RANGE_LENGTH = 8 << 20;
  private static final int BLOCK_LENGTH = 64 << 10;
  private static final int MAX_RESPONSE_COUNT = 4;

  private final ObjectStore store;
  private final String bucket;
  private final ObjectSummary summary;

  /** The verified content of an object of one range, while its stream is open. */
  private volatile byte @Nullable [] openContent;

  /** The CRC-32C of each fetched block, by the block's offset. */
  private final Map<Long, Long> blockChecksums = new ConcurrentHashMap<>();

  /** The open stream, if the object has a checksum. */
  private volatile @Nullable InputStream checksummedStream;

  ObjectPart(ObjectStore store, String bucket, ObjectSummary summary) {
    this.store = store;
    this.bucket = bucket;
    this.summary = summary;
  }

  @Override
  public String getName() {
    return "s3://" + bucket + "/" + summary.key();
  }

  @Override
  public long getLength() {
    return summary.length();
  }

  @Override
  public Instant getLastModified() {
    return summary.lastModified();
  }

  @Override
  public InputStream openStream() {
    ObjectChecksum checksum = store.readChecksum(summary.key(), RETRIER).orElse(null);
    var stream =
        new BlockStream() {
          private long offset;

          @Override
          protected ByteBuffer readBlock() throws IOException {
            int length = (int) Math.min(RANGE_LENGTH, getLength() - offset);
            byte[] bytes =
                checksum == null ? fetchConfirmedRange(offset, length) : fetchRange(offset, length);
            if (checksum != null && length > 0) {
              checksum.addBytes(bytes);
              if (offset + length == getLength() && !checksum.matchesBytes()) {
                checkUnchanged();
                throw createCorruptionError("bytes that differ from the object's checksum");
              }
              compareBlocks(offset, bytes);
            }
            if (length == getLength()) {
              openContent = bytes;
            }
            offset += length;
            return ByteBuffer.wrap(bytes);
          }

          @Override
          public void close() {
            openContent = null;
            checksummedStream = null;
            blockChecksums.clear();
          }
        };
    checksummedStream = checksum == null ? null : stream;
    return stream;
  }

  @Override
  public byte[] readRange(long offset, int length) throws IOException {
    byte[] content = openContent;
    long start = 0;
    if (content == null) {
      start = offset / BLOCK_LENGTH * BLOCK_LENGTH;
      long end = Math.min(Math.ceilDiv(offset + length, BLOCK_LENGTH) * BLOCK_LENGTH, getLength());
      content = fetchConfirmedRange(start, Math.toIntExact(end - start));
      compareBlocks(start, content);
    }
    return Arrays.copyOfRange(content, (int) (offset - start), (int) (offset - start) + length);
  }

  /** Throws if a block differs from an earlier read of it. {@code offset} is that of a block. */
  private void compareBlocks(long offset, byte[] bytes) throws IOException {
    for (int start = 0; start < bytes.length; start += BLOCK_LENGTH) {
      var crc = new CRC32C();
      crc.update(bytes, start, Math.min(BLOCK_LENGTH, bytes.length - start));
      Long previous = blockChecksums.putIfAbsent(offset + start, crc.getValue());
      if (previous != null && previous != crc.getValue()) {
        checkUnchanged();
        throw createCorruptionError("different bytes for two reads at offset " + (offset + start));
      }
    }
  }

  private byte[] fetchConfirmedRange(long offset, int length) {
    byte[] previous = fetchRange(offset, length);
    for (int count = 1; count < MAX_RESPONSE_COUNT; count++) {
      byte[] current = fetchRange(offset, length);
      if (Arrays.equals(previous, current)) {
        return current;
      }
      previous = current;
    }
    throw createCorruptionError("different bytes for each read at offset " + offset);
  }

  private StoreException createCorruptionError(String problem) {
    return new StoreException(
        StoreException.Kind.UNAVAILABLE,
        getName()
            + ": the store returned "
            + problem
            + "; load it again or, if the object is intact, download it and publish the file");
  }

  private byte[] fetchRange(long offset, int length) {
    byte[] bytes = new byte[length];
    if (length > 0) {
      RETRIER.run(() -> store.getRange(summary.key(), offset, MemorySegment.ofArray(bytes)));
    }
    return bytes;
  }

  @Override
  public void verifyComplete() throws IOException {
    InputStream stream = checksummedStream;
    if (stream != null) {
      stream.transferTo(OutputStream.nullOutputStream());
    }
    checkUnchanged();
  }

  private void checkUnchanged() throws IOException {
    if (store
        .findObject(summary.key(), RETRIER)
        .filter(object -> object.etag().equals(summary.etag()))
        .isEmpty()) {
      throw new IOException("the object changed during the load");
    }
  }
}
