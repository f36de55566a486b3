package io.roost.cache.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The tier's files, in a locked subdirectory. Only the filler's thread may call methods other than
 * {@link #readBytes}, {@link #markDamaged} and the getters.
 *
 * <p>Each file is written once, sequentially, and never synced: a torn write fails verification.
 * Only regular files with an extent's name are ever deleted.
 *
 * <p>Invariant: while {@link #isWritable}, the index lists every file, so it bounds the disk use. A
 * failed write or delete ends that until the next {@link #refreshDirectory}. Reads continue.
 */
final class ExtentFiles {
  static final String SUBDIRECTORY = "roost-extents";
  static final OpenOption DIRECT = findDirectOption();

  private static final int WRITE_BUFFER_BYTES = 512 << 10;

  /** The space that is left to other users of the file system. */
  private static final long MIN_FREE_BYTES = 64 << 20;

  /** {@link FileChannel#open} and the free space, so that tests can inject faults. */
  interface FileOpener {
    FileChannel openFile(Path file, OpenOption... options) throws IOException;

    default long measureUsableBytes(Path directory) throws IOException {
      return Files.getFileStore(directory).getUsableSpace();
    }
  }

  final ExtentIndex index = new ExtentIndex();
  final FailureCounter failures;
  private final DiskSettings settings;
  private final Path directory;
  private final Path lockFile;
  private final FileOpener opener;
  private final MemorySegment writeBuffer = allocateBuffer(WRITE_BUFFER_BYTES);
  private @Nullable FileChannel lockChannel;
  private @Nullable Object lockFileKey;
  private volatile boolean isWritable;
  private volatile long capacityBytes;

  ExtentFiles(DiskSettings settings, FileOpener opener) {
    this.settings = settings;
    this.opener = opener;
    directory = settings.directory().resolve(SUBDIRECTORY);
    lockFile = directory.resolve("lock");
    failures = new FailureCounter(settings.directory());
  }

  static MemorySegment allocateBuffer(int length) {
    return Arena.ofAuto().allocate(length, Extent.BLOCK_BYTES);
  }

  boolean isWritable() {
    return isWritable;
  }

  long getCapacityBytes() {
    return capacityBytes;
  }

  /** Locks and lists the directory if necessary, and measures the free space. */
  void refreshDirectory() {
    try {
      if (isLockLost()) {
        failures.recordFailure(DiskFailure.DIRECTORY, lockFile + " was deleted");
        releaseLock();
      }
      if (lockChannel == null) {
        acquireLock();
      }
      if (!isWritable) {
        isWritable = true;
        listFiles();
      }
      measureCapacity();
    } catch (IOException | DirectoryIteratorException | OverlappingFileLockException failure) {
      failures.recordFailure(DiskFailure.DIRECTORY, failure.toString());
      releaseLock();
    }
  }

  private void measureCapacity() throws IOException {
    long usableBytes = opener.measureUsableBytes(directory);
    capacityBytes =
        Math.clamp(index.getUsedBytes() + usableBytes - MIN_FREE_BYTES, 0, settings.limitBytes());
    if (capacityBytes < settings.limitBytes() && usableBytes < 2 * MIN_FREE_BYTES) {
      failures.recordFailure(DiskFailure.FULL, "only " + usableBytes + " bytes are free");
    }
  }

  /** Measures again, because other programs may have used the free space since the last plan. */
  private boolean hasCapacity(Extent extent) {
    try {
      measureCapacity();
      return index.getUsedBytes() + Extent.getDiskBytes(extent.length) <= capacityBytes;
    } catch (IOException failure) {
      stopWrites(failure);
      return false;
    }
  }

  /** Returns whether the file that this reader has locked was deleted or replaced. */
  boolean isLockLost() {
    try {
      return lockChannel != null && !Objects.equals(lockFileKey, readLockFileKey());
    } catch (IOException _) {
      return true;
    }
  }

  /** Stops using the directory, and leaves its files. */
  void releaseLock() {
    isWritable = false;
    capacityBytes = 0;
    index.getExtents().forEach(index::removeExtent);
    try (FileChannel _ = lockChannel) {
      lockChannel = null;
    } catch (IOException failure) {
      failures.recordFailure(DiskFailure.DIRECTORY, failure.toString());
    }
  }

  /**
   * Reads the object's bytes from {@code offset}, up to {@code endOffset} or the end of the extent
   * or of {@code buffer}. Returns them as a slice of {@code buffer}.
   */
  MemorySegment readBytes(Extent extent, int offset, int endOffset, MemorySegment buffer)
      throws IOException {
    int position = offset - extent.offset;
    int padding = position % Extent.BLOCK_BYTES;
    int length =
        Math.min(
            Math.min(endOffset, extent.getEndOffset()) - offset, (int) buffer.byteSize() - padding);
    try (FileChannel file = opener.openFile(getPath(extent), READ, DIRECT)) {
      ByteBuffer blocks = buffer.asSlice(0, Extent.alignLength(padding + length)).asByteBuffer();
      if (file.read(blocks, (long) position - padding) < padding + length) {
        throw new EOFException(getPath(extent) + " ends before byte " + (position + length));
      }
    }
    return buffer.asSlice(padding, length);
  }

  /** Creates the extent's file and adds it to the index. Returns whether that succeeded. */
  boolean writeExtent(Extent extent, MemorySegment bytes) {
    if (!hasCapacity(extent)) {
      return false;
    }
    try (FileChannel file = opener.openFile(getPath(extent), CREATE_NEW, WRITE, DIRECT)) {
      for (int position = 0; position < extent.length; position += WRITE_BUFFER_BYTES) {
        int length = Math.min(WRITE_BUFFER_BYTES, extent.length - position);
        MemorySegment blocks = writeBuffer.asSlice(0, Extent.alignLength(length));
        blocks.copyFrom(bytes.asSlice(position, length)).asSlice(length).fill((byte) 0);
        if (file.write(blocks.asByteBuffer()) < blocks.byteSize()) {
          throw new IOException(getPath(extent) + " had a partial write at byte " + position);
        }
      }
    } catch (IOException | UnsupportedOperationException failure) {
      stopWrites(failure);
      return false;
    }
    index.addExtent(extent);
    return true;
  }

  void deleteExtent(Extent extent) {
    // A concurrent read that finds no file must not find the extent in the index either.
    index.removeExtent(extent);
    try {
      if (!hasFile(extent) || !Files.deleteIfExists(getPath(extent))) {
        // The file may have been renamed, in which case no space was freed.
        isWritable = false;
      }
    } catch (IOException failure) {
      stopWrites(failure);
    }
  }

  /** Makes reads skip an extent that has failed. The next plan deletes its file. */
  void markDamaged(Extent extent, DiskFailure kind, Exception cause) {
    // Otherwise the extent was evicted during the read.
    if (index.hasExtent(extent)) {
      extent.isDamaged = true;
      failures.recordFailure(kind, getPath(extent) + ": " + cause);
    }
  }

  /** The module jdk.unsupported exports it, but naming it causes an unsuppressible warning. */
  private static OpenOption findDirectOption() {
    try {
      return (OpenOption)
          Class.forName("com.sun.nio.file.ExtendedOpenOption").getField("DIRECT").get(null);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError("--disk-cache needs the JDK module jdk.unsupported", failure);
    }
  }

  private void stopWrites(Exception cause) {
    isWritable = false;
    failures.recordFailure(DiskFailure.WRITE, cause.toString());
  }

  private void acquireLock() throws IOException {
    createPrivateDirectory();
    lockChannel = opener.openFile(lockFile, CREATE, WRITE, NOFOLLOW_LINKS);
    if (lockChannel.tryLock() == null) {
      throw new IOException(lockFile + " is locked by another reader");
    }
    lockFileKey = readLockFileKey();
  }

  /** Also restricts an existing directory, and fails if another user could undo that. */
  private void createPrivateDirectory() throws IOException {
    var permissions = PosixFilePermissions.fromString("rwx------");
    Files.createDirectories(directory, PosixFilePermissions.asFileAttribute(permissions));
    // Only root can change the mode of another user's directory.
    if (System.getProperty("user.name").equals("root")
        && !Files.getAttribute(directory, "unix:uid").equals(0)) {
      throw new IOException(directory + " belongs to " + Files.getOwner(directory) + ", not root");
    }
    Files.setPosixFilePermissions(directory, permissions);
    if (!Files.getPosixFilePermissions(directory).equals(permissions)) {
      throw new IOException("the file system of " + directory + " ignores the mode 0700");
    }
  }

  private @Nullable Object readLockFileKey() throws IOException {
    return Files.readAttributes(lockFile, BasicFileAttributes.class).fileKey();
  }

  /** Makes the index list exactly the complete files, and deletes those of interrupted writes. */
  private void listFiles() throws IOException {
    index.getExtents().stream().filter(extent -> !hasFile(extent)).forEach(index::removeExtent);
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
      for (Path file : files) {
        Extent extent = Extent.parseFileName(file.getFileName().toString());
        if (extent == null || !Files.isRegularFile(file, NOFOLLOW_LINKS)) {
          continue;
        }
        if (file.toFile().length() != Extent.alignLength(extent.length)
            || !index.addExtent(extent)) {
          deleteExtent(extent);
        }
      }
    }
  }

  private boolean hasFile(Extent extent) {
    return Files.isRegularFile(getPath(extent), NOFOLLOW_LINKS);
  }

  private Path getPath(Extent extent) {
    return directory.resolve(extent.getFileName());
  }
}
