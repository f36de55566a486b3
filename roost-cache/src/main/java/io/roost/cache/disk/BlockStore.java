package io.roost.cache.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.roost.bitmap.CorruptDataException;
import io.roost.storage.SegmentVersion;
import java.io.IOException;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryIteratorException;
import java.util.Queue;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the directory, the files, the index and its log open together, and recovers from their
 * faults. Confined to the filler's thread, except for {@link #reportDamage} and the getters.
 *
 * <p>Invariant: no file reaches beyond the block {@link #getCapacityBlocks}, which bounds the disk
 * use. A failed write stops writes until the next {@link #refreshFiles}. Reads continue.
 */
final class BlockStore {
  static final String LOG_NAME = "index";

  /** The space that is left to other users of the file system. */
  private static final long MIN_FREE_BYTES = 64 << 20;

  /** Leaves time for a sweep before the first eviction. */
  private static final double SCARCE_SHARE = 0.85;

  private record Damage(SegmentVersion version, BlockRun run) {}

  final BlockFiles files;
  final DiskIndex index;
  final FailureCounter failures;
  private final DiskSettings settings;
  private final DiskDirectory directory;

  /** A report that does not fit is repeated by the next read of its run. */
  private final Queue<Damage> damages = new ArrayBlockingQueue<>(1024);

  /** Null until the whole log has been replayed. */
  private volatile @Nullable IndexLog log;

  private volatile boolean isWritable;
  private volatile int capacityBlocks;

  BlockStore(DiskSettings settings, BlockFiles files) {
    this.settings = settings;
    this.files = files;
    index = new DiskIndex(settings.getMaxBlockCount(), settings.indexBytes());
    directory = new DiskDirectory(settings.directory());
    failures = new FailureCounter(settings.directory());
  }

  boolean isWritable() {
    return isWritable;
  }

  /**
   * Returns null during the replay of the log, when the index has runs that a later record removes,
   * and whose blocks may hold another object.
   */
  @Nullable DiskObject findObject(ObjectId id) {
    return log == null ? null : index.findObject(id);
  }

  int getCapacityBlocks() {
    return capacityBlocks;
  }

  /** Returns whether eviction is near. */
  boolean isSpaceScarce() {
    return index.blocks.getUsedCount() > SCARCE_SHARE * capacityBlocks;
  }

  /** Opens the files if necessary, and returns whether that has loaded another index. */
  boolean refreshFiles() {
    try {
      directory.checkFiles();
    } catch (IOException failure) {
      failures.recordFailure(DiskFailure.DIRECTORY, failure.toString());
      closeFiles();
    }
    boolean isOpening = log == null;
    try {
      if (isOpening) {
        directory.acquireLock();
        files.openFiles(directory);
        var opened =
            new IndexLog(
                index,
                directory.openFile(LOG_NAME, CREATE, READ, WRITE),
                settings.getMaxLogBytes());
        opened.loadIndex(settings.getMaxBlockCount());
        capacityBlocks = index.blocks.getEndBlock();
        files.truncateFiles(capacityBlocks);
        log = opened;
      }
      measureCapacity();
      isWritable = true;
    } catch (IOException
        | DirectoryIteratorException
        | OverlappingFileLockException
        | UnsupportedOperationException failure) {
      failures.recordFailure(DiskFailure.DIRECTORY, failure.toString());
      closeFiles();
    }
    return isOpening && isWritable;
  }

  /** Shrinks the files if other programs have taken the space that the tier leaves free. */
  void measureCapacity() throws IOException {
    long usableBytes = files.measureUsableBytes(directory.getPath());
    long availableBytes = files.sumFileLengths() + usableBytes - MIN_FREE_BYTES;
    int capacity = Math.clamp(availableBytes / DiskBlock.LENGTH, 0, settings.getMaxBlockCount());
    if (capacity < settings.getMaxBlockCount() && usableBytes < 2 * MIN_FREE_BYTES) {
      failures.recordFailure(DiskFailure.FULL, "only " + usableBytes + " bytes are free");
    }
    if (capacity < index.blocks.getEndBlock()) {
      index.forEachObject(
          object -> index.removeRuns(object.getId(), run -> run.getEndBlock() > capacity));
    }
    if (capacity < capacityBlocks) {
      files.truncateFiles(capacity);
    }
    capacityBlocks = capacity;
  }

  void saveIndex() {
    try {
      if (log != null && isWritable && !index.changedObjects.isEmpty()) {
        log.saveChanges();
      }
    } catch (IOException failure) {
      stopWrites(failure);
    }
  }

  void stopWrites(Exception cause) {
    isWritable = false;
    failures.recordFailure(DiskFailure.WRITE, cause.toString());
  }

  /** Stops using the directory, and leaves its files. */
  void closeFiles() {
    isWritable = false;
    capacityBlocks = 0;
    log = null;
    index.forEachObject(object -> index.removeRuns(object.getId(), _ -> true));
    index.changedObjects.clear();
    files.closeFiles();
    directory.closeFiles();
  }

  /** Reports that a read of {@code run} has failed, which is no fault if it was freed meanwhile. */
  void reportDamage(SegmentVersion version, BlockRun run, Exception cause) {
    if (index.getRuns(ObjectId.of(version)).contains(run)) {
      failures.recordFailure(
          cause instanceof CorruptDataException ? DiskFailure.CORRUPT : DiskFailure.READ,
          cause.toString());
      var _ = damages.offer(new Damage(version, run));
    }
  }

  /** Removes the reported runs from all versions, and passes on their segments. */
  void removeDamagedRuns(Consumer<String> consumer) {
    for (Damage damage; (damage = damages.poll()) != null; ) {
      for (var object : index.listVersions(ObjectId.hashSegment(damage.version.segment()))) {
        index.removeRuns(object.getId(), damage.run::sharesBlocks);
      }
      consumer.accept(damage.version.segment());
    }
  }
}
