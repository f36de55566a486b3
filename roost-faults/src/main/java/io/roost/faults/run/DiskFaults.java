package io.roost.faults.run;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.roost.devstore.cluster.ManagedProcess;
import io.roost.faults.load.TaskGroup;
import io.roost.faults.trace.Event;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BinaryOperator;
import java.util.zip.CRC32C;

/** Faults of the readers' disk caches. One runs at a time, and none excuses a failed query. */
record DiskFaults(Testbed testbed, SplittableRandom random) {
  /** The first reader's share fits on its disk, the second evicts, and the others have no disk. */
  static final List<Integer> LIMITS_MIB = List.of(256, 24);

  private static final int BLOCK_LENGTH = 4096;

  /** Lets a log grow while the larger files of blocks cannot be written. */
  private static final int LOG_MARGIN_BYTES = 64 << 10;

  private interface DiskFault {
    void injectFault(ManagedProcess reader, Duration duration)
        throws IOException, InterruptedException;
  }

  private interface FileAction {
    void changeFile(Path file) throws IOException;
  }

  List<FaultAction> listFaults() {
    return List.of(
        rewriteFiles("disk-flipped-bits", (bytes, _) -> flipBits(bytes)),
        rewriteFiles("disk-truncated-files", (bytes, _) -> truncateBytes(bytes)),
        rewriteFiles(
            "disk-torn-writes", (bytes, _) -> Arrays.copyOf(truncateBytes(bytes), bytes.length)),
        rewriteFiles("disk-pages-at-wrong-offset", (bytes, _) -> shiftBlocks(bytes)),
        rewriteFiles(
            "disk-pages-in-wrong-file", (bytes, other) -> Arrays.copyOf(other, bytes.length)),
        nameFault("disk-hangs", this::hangDisk),
        nameFault("disk-io-errors", this::failReads),
        nameFault("disk-full", this::failWrites),
        nameFault("disk-deleted", (reader, _) -> deleteDirectory(reader)),
        nameFault("disk-of-another-store", (reader, _) -> renameObjects(reader)),
        nameFault("disk-stale-index", this::restoreIndex),
        nameFault("disk-in-use", this::lockDirectory));
  }

  /** Records each new maximum of a reader's disk use. */
  void startSampling(TaskGroup tasks) {
    Map<Integer, Long> peakBytesByReader = new HashMap<>();
    tasks.startLoop(
        "disk-observer",
        Duration.ofMillis(100),
        () -> {
          for (int index = 0; index < LIMITS_MIB.size(); index++) {
            ManagedProcess reader = testbed.readers.get(index);
            long usedBytes =
                listFiles(reader).stream().filter(File::isFile).mapToLong(File::length).sum();
            if (usedBytes > peakBytesByReader.getOrDefault(index, 0L)) {
              peakBytesByReader.put(index, usedBytes);
              testbed.trace.writeEvent(
                  new Event.DiskUse(
                      reader.getName(), usedBytes, (long) LIMITS_MIB.get(index) << 20));
            }
          }
        });
  }

  private FaultAction nameFault(String name, DiskFault fault) {
    return testbed.nameFault(
        name,
        duration ->
            fault.injectFault(testbed.readers.get(random.nextInt(LIMITS_MIB.size())), duration));
  }

  /** {@code change} receives a file's content and the original content of the previous file. */
  private FaultAction rewriteFiles(String name, BinaryOperator<byte[]> change) {
    return nameFault(
        name,
        (reader, duration) -> {
          byte[][] previous = {new byte[0]};
          changeFiles(
              reader,
              file -> {
                byte[] original = Files.readAllBytes(file);
                byte[] changed = change.apply(original, previous[0]);
                previous[0] = original;
                try (var channel = FileChannel.open(file, WRITE)) {
                  channel.write(ByteBuffer.wrap(changed));
                  channel.truncate(changed.length);
                }
              });
          Thread.sleep(duration);
        });
  }

  private byte[] flipBits(byte[] bytes) {
    byte[] changed = bytes.clone();
    for (int offset = random.nextInt(64);
        offset < bytes.length;
        offset += random.nextInt(1, 1 << 17)) {
      changed[offset] ^= (byte) (1 << random.nextInt(Byte.SIZE));
    }
    return changed;
  }

  private byte[] truncateBytes(byte[] bytes) {
    return Arrays.copyOf(bytes, random.nextInt(bytes.length + 1));
  }

  private static byte[] shiftBlocks(byte[] bytes) {
    int start = Math.min(BLOCK_LENGTH, bytes.length);
    return Arrays.copyOfRange(bytes, start, start + bytes.length);
  }

  /** Hangs the reads and writes of the open files, and then the opening of the directory. */
  private void hangDisk(ManagedProcess reader, Duration duration)
      throws IOException, InterruptedException {
    setAgentFlag(reader, DiskFaultAgent.HANG_FLAG, duration.plus(FaultAction.FRESHNESS_LIMIT));
    blockOpen(reader, duration);
  }

  private void setAgentFlag(ManagedProcess reader, String flagName, Duration duration)
      throws IOException, InterruptedException {
    Path flagFile = Files.createDirectories(getDirectory(reader)).resolveSibling(flagName);
    DiskFaultAgent.attachAgent(reader, testbed.cluster.getDiskDirectory(reader.getName()));
    Files.createFile(flagFile);
    try {
      Thread.sleep(duration);
    } finally {
      Files.delete(flagFile);
    }
  }

  /** Replaces the lock with a FIFO, whose opening for writes blocks until it has a reader. */
  private void blockOpen(ManagedProcess reader, Duration duration)
      throws IOException, InterruptedException {
    Path lockFile = Files.createDirectories(getDirectory(reader)).resolve("lock");
    Path fifo = getDirectory(reader).resolveSibling("fifo");
    if (!runCommand("mkfifo", fifo.toString())) {
      throw new IOException("mkfifo " + fifo + " failed");
    }
    Files.move(fifo, lockFile, StandardCopyOption.ATOMIC_MOVE);
    Thread.sleep(duration.plus(FaultAction.FRESHNESS_LIMIT));
    try (var _ = FileChannel.open(lockFile, READ, WRITE)) {
      Files.delete(lockFile);
    }
  }

  /** Fails the reads and writes of the open files, and then replaces files with directories. */
  private void failReads(ManagedProcess reader, Duration duration)
      throws IOException, InterruptedException {
    setAgentFlag(reader, DiskFaultAgent.ERROR_FLAG, duration);
    List<Path> files =
        changeFiles(
            reader,
            file -> {
              Files.delete(file);
              Files.createDirectory(file);
            });
    Thread.sleep(duration);
    deleteFiles(files);
  }

  /** Makes writes stop partway, as on a full file system, which only root could mount. */
  private void failWrites(ManagedProcess reader, Duration duration)
      throws IOException, InterruptedException {
    long pid = reader.getPid();
    limitFileSize(reader, pid, Long.toString(Files.size(reader.getLogFile()) + LOG_MARGIN_BYTES));
    // The reader then has its whole share to write.
    deleteDirectory(reader);
    Thread.sleep(duration.plus(FaultAction.FRESHNESS_LIMIT));
    limitFileSize(reader, pid, "unlimited");
  }

  /** Does nothing once another fault has ended the process {@code pid}. */
  private static void limitFileSize(ManagedProcess reader, long pid, String limit)
      throws IOException, InterruptedException {
    if (reader.isAlive() && reader.getPid() == pid) {
      var _ = runCommand("prlimit", "--pid=" + pid, "--fsize=" + limit + ":");
    }
  }

  private void deleteDirectory(ManagedProcess reader) throws IOException {
    deleteFiles(listFiles(reader).stream().map(File::toPath).toList());
    // This fails if the reader has just created another file.
    var _ = getDirectory(reader).toFile().delete();
  }

  /** Gives the index's records the names of objects that the store lacks. */
  private void renameObjects(ManagedProcess reader) throws IOException {
    var log = ByteBuffer.wrap(readIndex(reader));
    while (log.remaining() > 2 * Integer.BYTES) {
      int length = log.getInt();
      int start = log.position() + Integer.BYTES;
      if (length <= 0 || length > log.limit() - start) {
        break;
      }
      log.put(start, (byte) ~log.get(start));
      var checksum = new CRC32C();
      checksum.update(log.array(), start, length);
      log.putInt((int) checksum.getValue()).position(start + length);
    }
    replaceIndex(reader, log.array());
  }

  /** As after a power loss, the index then names blocks that other versions have overwritten. */
  private void restoreIndex(ManagedProcess reader, Duration duration)
      throws IOException, InterruptedException {
    byte[] log = readIndex(reader);
    Thread.sleep(duration.plus(FaultAction.FRESHNESS_LIMIT));
    replaceIndex(reader, log);
  }

  private byte[] readIndex(ManagedProcess reader) throws IOException {
    Path file = getDirectory(reader).resolve("index");
    return Files.isRegularFile(file) ? Files.readAllBytes(file) : new byte[0];
  }

  /** The reader notices the new file, and loads it. */
  private void replaceIndex(ManagedProcess reader, byte[] log) throws IOException {
    Path directory = Files.createDirectories(getDirectory(reader));
    Files.move(
        Files.write(directory.resolveSibling("other-index"), log),
        directory.resolve("index"),
        StandardCopyOption.ATOMIC_MOVE);
  }

  private void lockDirectory(ManagedProcess reader, Duration duration)
      throws IOException, InterruptedException {
    Path directory = Files.createDirectories(getDirectory(reader));
    Path lockFile = directory.resolveSibling("other-lock");
    try (var channel = FileChannel.open(lockFile, CREATE, WRITE);
        var _ = channel.lock()) {
      Files.move(lockFile, directory.resolve("lock"), StandardCopyOption.ATOMIC_MOVE);
      Thread.sleep(duration.plus(FaultAction.FRESHNESS_LIMIT));
    }
  }

  /**
   * Applies {@code action} to about half of the files of blocks and the index, and returns those.
   */
  private List<Path> changeFiles(ManagedProcess reader, FileAction action) throws IOException {
    List<Path> changed = new ArrayList<>();
    for (File file : listFiles(reader)) {
      try {
        if (!file.getName().equals("lock") && file.length() > 0 && random.nextBoolean()) {
          action.changeFile(file.toPath());
          changed.add(file.toPath());
        }
      } catch (NoSuchFileException | FileAlreadyExistsException _) {
        // The reader has just deleted or created the file.
      }
    }
    return changed;
  }

  private List<File> listFiles(ManagedProcess reader) {
    return List.of(
        Objects.requireNonNullElse(getDirectory(reader).toFile().listFiles(), new File[0]));
  }

  private Path getDirectory(ManagedProcess reader) {
    return testbed.cluster.getDiskDirectory(reader.getName()).resolve("roost-extents");
  }

  private static void deleteFiles(List<Path> files) throws IOException {
    for (Path file : files) {
      Files.deleteIfExists(file);
    }
  }

  private static boolean runCommand(String... command) throws IOException, InterruptedException {
    return new ProcessBuilder(command).inheritIO().start().waitFor() == 0;
  }
}
