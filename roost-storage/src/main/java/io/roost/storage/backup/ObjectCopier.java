package io.roost.storage.backup;

import io.roost.storage.BufferLimiter;
import io.roost.storage.ObjectVerifier;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.UploadStream;

/**
 * Copies segment objects between stores with every byte verified. Blocking and thread-safe. Methods
 * fail as {@link ObjectVerifier#copyObject} does.
 */
final class ObjectCopier {
  private static final int UPLOAD_PARALLELISM = 4;

  /** The ranges of {@link ObjectVerifier#copyObject} and the parts of an upload. */
  private static final int MAX_BUFFERED_BYTES = 64 << 20;

  private final StorageEnvironment environment;
  private final BufferLimiter buffers;

  ObjectCopier(StorageEnvironment environment, BufferLimiter buffers) {
    this.environment = environment;
    this.buffers = buffers;
  }

  /** Leaves {@code targetKey} unchanged if it fails. */
  void copyObject(ObjectStore source, SegmentVersion data, ObjectStore target, String targetKey) {
    buffers.runTask(
        getBufferBytes(data),
        () -> {
          try (var upload =
              new UploadStream(
                  target, targetKey, environment.createRetrier(), UPLOAD_PARALLELISM)) {
            new ObjectVerifier(source, environment).copyObject(data, upload::write);
            upload.complete();
          }
        });
  }

  void verifyObject(ObjectStore source, SegmentVersion data) {
    buffers.runTask(
        getBufferBytes(data),
        () -> new ObjectVerifier(source, environment).copyObject(data, _ -> {}));
  }

  private static long getBufferBytes(SegmentVersion data) {
    return Math.min(MAX_BUFFERED_BYTES, 4L * data.object().length());
  }
}
