package io.roost.storage.backup;

import io.roost.storage.ObjectVerifier;
import io.roost.storage.SegmentVersion;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.UploadStream;
import java.util.concurrent.Semaphore;

/** Copies segment objects between stores with every byte verified. Blocking and thread-safe. */
final class ObjectCopier {
  private static final int UPLOAD_PARALLELISM = 4;

  /** The ranges of {@link ObjectVerifier#copyObject} and the parts of an upload. */
  private static final int MAX_BUFFERED_BYTES = 64 << 20;

  private final StorageEnvironment environment;
  private final Semaphore bufferedBytes =
      new Semaphore(
          Math.clamp(Runtime.getRuntime().maxMemory() / 4, MAX_BUFFERED_BYTES, 1 << 30), true);

  ObjectCopier(StorageEnvironment environment) {
    this.environment = environment;
  }

  /** Fails as {@link ObjectLoader#loadObject} does, and then leaves {@code targetKey} unchanged. */
  void copyObject(ObjectStore source, SegmentVersion data, ObjectStore target, String targetKey) {
    int byteCount = (int) Math.min(MAX_BUFFERED_BYTES, 4L * data.object().length());
    bufferedBytes.acquireUninterruptibly(byteCount);
    try (var upload =
        new UploadStream(target, targetKey, environment.createRetrier(), UPLOAD_PARALLELISM)) {
      new ObjectVerifier(source, environment).copyObject(data, upload::write);
      upload.complete();
    } finally {
      bufferedBytes.release(byteCount);
    }
  }
}
