package io.roost.storage;

import io.roost.bitmap.IdSet;
import io.roost.bitmap.ObjectDescriptor;
import io.roost.bitmap.ObjectEncoder;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.StoreRetrier;
import io.roost.storage.store.UploadStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;

/** Encodes sets as segment objects and streams them to the store. */
public final class ObjectUploader {
  private ObjectUploader() {}

  /** Uploads {@code ids}. Fails with {@code NOT_FOUND} if a collector aborted the upload. */
  public static SegmentVersion uploadObject(
      ObjectStore store, StoreRetrier retrier, ObjectKey key, IdSet ids) {
    try (UploadStream output = new UploadStream(store, key.format(), retrier)) {
      ObjectDescriptor descriptor = encodeObject(ids, output);
      output.complete();
      return key.toVersion(descriptor);
    }
  }

  /** Returns the descriptor that an upload of {@code ids} would have. */
  public static ObjectDescriptor computeDescriptor(IdSet ids) {
    return encodeObject(ids, OutputStream.nullOutputStream());
  }

  /** Writes {@code ids} to {@code output} as a whole object. */
  public static ObjectDescriptor encodeObject(IdSet ids, OutputStream output) {
    try {
      return ObjectEncoder.encode(ids, output);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
