package io.roost.devstore;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A durable sorted map from keys to immutable files, with its index on the heap.
 *
 * <p>Invariant, while {@link StoreSettings#syncsWrites}: the index shows only what survives a power
 * loss. A write is staged in a synced temporary file. Under the key's lock it is checked against
 * its precondition and renamed to a new sequence number, the directory is synced, and only then
 * does the index change. On recovery a key's highest sequence number wins. Files are never
 * modified, so hard links can clone a store.
 */
final class BlobStore implements Closeable {
  private static final String TEMPORARY_PREFIX = "tmp-";
  private static final int SEQUENCE_DIGIT_COUNT = 16;
  private static final int MAX_NAME_HINT_LENGTH = 200;
  private static final Pattern UNSAFE_NAME_CHARACTER = Pattern.compile("[^A-Za-z0-9.-]");

  private final Path directory;
  private final DirectorySyncer syncer;
  private final InstantSource clock;
  private final BooleanSupplier syncsWrites;
  private final NavigableMap<String, Blob> index = new ConcurrentSkipListMap<>();
  private final StripedLocks keyLocks = new StripedLocks();
  private final AtomicLong sequence = new AtomicLong();

  BlobStore(Path directory, InstantSource clock, BooleanSupplier syncsWrites) throws IOException {
    this.directory = directory;
    this.clock = clock;
    this.syncsWrites = syncsWrites;
    recoverIndex();
    this.syncer = new DirectorySyncer(directory);
    // A killed predecessor may have renamed a file without syncing the directory.
    syncer.syncDirectory();
  }

  /** Creates {@code path} and its missing ancestors so that they survive a power loss. */
  static Path createSyncedDirectories(Path path) throws IOException {
    Path parent = path.toAbsolutePath().getParent();
    if (parent != null && !Files.isDirectory(path)) {
      try (FileChannel parentChannel = FileChannel.open(createSyncedDirectories(parent), READ)) {
        Files.createDirectories(path);
        parentChannel.force(true);
      }
    }
    return path;
  }

  private void recoverIndex() throws IOException {
    List<Blob> blobs;
    // Only a StoreImporter creates subdirectories.
    try (Stream<Path> files = Files.find(directory, 2, (_, file) -> !file.isDirectory())) {
      blobs =
          files.sorted(Comparator.comparing(Path::getFileName)).toList().parallelStream()
              .flatMap(this::recoverFile)
              .toList();
    } catch (UncheckedIOException failure) {
      throw new IOException(failure.getMessage(), failure);
    }
    for (Blob blob : blobs) {
      addToIndex(blob);
    }
  }

  private Stream<Blob> recoverFile(Path file) {
    String name = String.valueOf(file.getFileName());
    try {
      if (name.startsWith(TEMPORARY_PREFIX)) {
        Files.delete(file);
        return Stream.empty();
      }
      Blob blob = Blob.readTrailer(file);
      sequence.accumulateAndGet(
          HexFormat.fromHexDigitsToLong(name, 0, SEQUENCE_DIGIT_COUNT), Math::max);
      return Stream.of(blob);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure.getMessage(), failure);
    }
  }

  @Nullable Blob findBlob(String key) {
    return index.get(key);
  }

  /** Returns a live view of the blobs whose keys start with {@code prefix}. */
  NavigableMap<String, Blob> getBlobs(String prefix) {
    return index.subMap(prefix, true, prefix + Character.MAX_VALUE, true);
  }

  /** Writes {@code content} to a temporary file. The caller commits the result. */
  Blob stageContent(String key, InputStream content) throws IOException {
    return stageFile((file, output) -> {
      MessageDigest md5 = Digests.createDigest("MD5");
      long length = content.transferTo(new DigestOutputStream(output, md5));
      String etag = HexFormat.of().formatHex(md5.digest());
      return new Blob(key, file, length, etag, clock.millis(), "");
    });
  }

  /** Stages a multipart object, whose content stays in the parts of {@code uploadId}. */
  Blob stageManifest(String key, long length, String etag, String uploadId) throws IOException {
    return stageFile((file, _) -> new Blob(key, file, length, etag, clock.millis(), uploadId));
  }

  private interface ContentWriter {
    Blob writeContent(Path file, OutputStream output) throws IOException;
  }

  private Blob stageFile(ContentWriter writer) throws IOException {
    Path file = directory.resolve(TEMPORARY_PREFIX + sequence.incrementAndGet());
    try (FileChannel channel = FileChannel.open(file, CREATE_NEW, WRITE)) {
      OutputStream output = Channels.newOutputStream(channel);
      Blob blob = writer.writeContent(file, output);
      output.write(blob.encodeTrailer());
      if (syncsWrites.getAsBoolean()) {
        channel.force(false);
      }
      return blob;
    } catch (IOException | RuntimeException failure) {
      Files.deleteIfExists(file);
      throw failure;
    }
  }

  /** Makes a staged blob visible, unless {@code precondition} throws for the current one. */
  void commitBlob(Blob staged, Consumer<@Nullable Blob> precondition) throws IOException {
    String key = staged.key();
    synchronized (keyLocks.getLock(key)) {
      try {
        precondition.accept(index.get(key));
      } catch (RuntimeException failure) {
        Files.delete(staged.file());
        throw failure;
      }
      String name = getFileName(sequence.incrementAndGet(), key);
      Path file =
          Files.move(staged.file(), directory.resolve(name), StandardCopyOption.ATOMIC_MOVE);
      syncDirectory();
      addToIndex(
          new Blob(
              key,
              file,
              staged.length(),
              staged.etag(),
              staged.modifiedMillis(),
              staged.uploadId()));
    }
  }

  static String getFileName(long sequenceNumber, String key) {
    String nameHint =
        UNSAFE_NAME_CHARACTER
            .matcher(key.substring(0, Math.min(key.length(), MAX_NAME_HINT_LENGTH)))
            .replaceAll("_");
    return HexFormat.of().toHexDigits(sequenceNumber) + "-" + nameHint;
  }

  private void syncDirectory() throws IOException {
    if (syncsWrites.getAsBoolean()) {
      syncer.syncDirectory();
    }
  }

  private void addToIndex(Blob blob) throws IOException {
    Blob replaced = index.put(blob.key(), blob);
    if (replaced != null) {
      Files.deleteIfExists(replaced.file());
    }
  }

  void deleteBlob(String key) throws IOException {
    synchronized (keyLocks.getLock(key)) {
      Blob blob = index.get(key);
      if (blob != null) {
        Files.deleteIfExists(blob.file());
        syncDirectory();
        index.remove(key);
      }
    }
  }

  /** Returns whether {@code blob} is still in the index once its key's pending write has ended. */
  boolean isCurrent(Blob blob) {
    synchronized (keyLocks.getLock(blob.key())) {
      return blob.equals(index.get(blob.key()));
    }
  }

  @Override
  public void close() throws IOException {
    syncer.close();
  }
}
