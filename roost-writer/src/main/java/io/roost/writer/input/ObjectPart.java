package io.roost.writer.input;

import io.roost.storage.StorageEnvironment;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreRetrier;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.time.Instant;
import java.util.Optional;

/** An object in a store. It is read in ranges, so that a failed request repeats only its range. */
record ObjectPart(ObjectStore store, String bucket, ObjectSummary summary) implements SeekablePart {
  static final StoreRetrier RETRIER = StorageEnvironment.SYSTEM.createRetrier();

  private static final int RANGE_LENGTH = 8 << 20;

  /** Returns the object whose key is exactly {@code key}. */
  static Optional<ObjectSummary> findObject(ObjectStore store, String key) {
    return RETRIER.call(() -> store.listPage(key, "")).objects().stream()
        .filter(object -> object.key().equals(key))
        .findFirst();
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
    return new InputStream() {
      private ByteArrayInputStream range = new ByteArrayInputStream(new byte[0]);
      private long nextOffset;

      @Override
      public int read() {
        return getCurrentRange().read();
      }

      @Override
      public int read(byte[] destination, int offset, int length) {
        return getCurrentRange().read(destination, offset, length);
      }

      private ByteArrayInputStream getCurrentRange() {
        if (range.available() == 0) {
          range =
              new ByteArrayInputStream(
                  readRange(nextOffset, (int) Math.min(RANGE_LENGTH, getLength() - nextOffset)));
          nextOffset += range.available();
        }
        return range;
      }
    };
  }

  @Override
  public byte[] readRange(long offset, int length) {
    byte[] bytes = new byte[length];
    if (length > 0) {
      RETRIER.run(() -> store.getRange(summary.key(), offset, MemorySegment.ofArray(bytes)));
    }
    return bytes;
  }

  @Override
  public void verifyComplete() throws IOException {
    if (findObject(store, summary.key())
        .filter(object -> object.etag().equals(summary.etag()))
        .isEmpty()) {
      throw new IOException("the object changed during the load");
    }
  }
}
