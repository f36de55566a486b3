package io.roost.storage;

import io.roost.bitmap.ObjectDescriptor;
import io.roost.bitmap.Page;
import io.roost.bitmap.PageDirectory;
import io.roost.bitmap.SegmentObject;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.storage.store.ObjectStore;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Verifies stored objects without keeping them. Blocking and thread-safe; all calls of one instance
 * together hold about 64 MiB. Methods fail as {@link ObjectLoader#loadObject} does.
 */
public final class ObjectVerifier {
  private static final int PAGES_PER_RANGE = (4 << 20) / Page.MAX_LENGTH;
  private static final int MAX_RANGE_COUNT = 16;
  private static final int DAMAGE_CONFIRMATION_COUNT = 8;
  private static final Duration DAMAGE_CONFIRMATION_INTERVAL = Duration.ofMillis(250);

  private final ObjectLoader loader;
  private final StorageEnvironment environment;
  private final Semaphore rangePermits = new Semaphore(MAX_RANGE_COUNT, true);

  public ObjectVerifier(ObjectStore store, StorageEnvironment environment) {
    this.loader = new ObjectLoader(store, environment);
    this.environment = environment;
  }

  /** Verifies every byte of {@code version}'s object. */
  public void verifyObject(SegmentVersion version) {
    verifyObject(version, _ -> {});
  }

  /** As above, and passes each page once to the thread-safe {@code pageConsumer}, in any order. */
  public void verifyObject(SegmentVersion version, Consumer<MemorySegment> pageConsumer) {
    PageDirectory directory = verifyDirectory(version);
    environment.forEachInParallel(
        IntStream.iterate(
                0,
                index -> index == 0 || index < directory.getPageCount(),
                index -> index + PAGES_PER_RANGE)
            .boxed()
            .toList(),
        MAX_RANGE_COUNT,
        firstIndex -> verifyRange(version, directory, firstIndex, pageConsumer));
  }

  /** Verifies the end of the object with one request, which fails if it is missing or truncated. */
  public PageDirectory verifyDirectory(SegmentVersion version) {
    ObjectDescriptor object = version.object();
    return loader.loadRange(
        version,
        object.directoryOffset(),
        object.length() - object.directoryOffset(),
        bytes -> {
          PageDirectory directory = PageDirectory.parse(object, bytes);
          SegmentObject.verifyFooter(object, bytes);
          return directory;
        });
  }

  /**
   * Returns whether the stored object is missing or corrupt, and false if it was collected. Bytes
   * that are damaged in transit can fail several reads too, but not all, and not twice in the same
   * way.
   *
   * @param readsPages whether to verify more than the directory
   */
  public boolean isDamaged(SegmentVersion version, boolean readsPages) {
    Set<String> messages = new HashSet<>();
    for (int count = 1; ; count++) {
      try {
        if (readsPages) {
          verifyObject(version);
        } else {
          var _ = verifyDirectory(version);
        }
        return false;
      } catch (RoostException failure) {
        if (failure.getCode() == ErrorCode.VERSION_EXPIRED) {
          return false;
        }
        messages.add(String.valueOf(failure.getMessage()));
        if (failure.getCode() != ErrorCode.CORRUPT_DATA
            || messages.size() == DAMAGE_CONFIRMATION_COUNT) {
          throw failure;
        }
      }
      if (count == DAMAGE_CONFIRMATION_COUNT) {
        return true;
      }
      environment.time().sleep(DAMAGE_CONFIRMATION_INTERVAL);
    }
  }

  /** The first range includes the object's header. */
  private void verifyRange(
      SegmentVersion version,
      PageDirectory directory,
      int firstIndex,
      Consumer<MemorySegment> pageConsumer) {
    int endIndex = Math.min(firstIndex + PAGES_PER_RANGE, directory.getPageCount());
    int offset = firstIndex == 0 ? 0 : directory.getOffset(firstIndex);
    rangePermits.acquireUninterruptibly();
    try {
      MemorySegment range =
          loader.loadRange(
              version,
              offset,
              directory.getOffset(endIndex) - offset,
              bytes -> {
                if (firstIndex == 0) {
                  SegmentObject.verifyHeader(bytes);
                }
                for (int index = firstIndex; index < endIndex; index++) {
                  Page.verify(
                      bytes,
                      directory.getOffset(index) - offset,
                      directory.getLength(index),
                      directory.getChecksum(index));
                }
                return bytes;
              });
      for (int index = firstIndex; index < endIndex; index++) {
        pageConsumer.accept(range.asSlice(directory.getOffset(index) - offset));
      }
    } finally {
      rangePermits.release();
    }
  }
}
