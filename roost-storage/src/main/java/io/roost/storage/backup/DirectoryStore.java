package io.roost.storage.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import io.roost.storage.store.ConditionalRead;
import io.roost.storage.store.ListPage;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.PendingUpload;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoreException.Kind;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.UploadStream;
import io.roost.storage.store.WriteCondition;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.MemorySegment;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A backup location in a file system, with one file for each key. Every write is durable when it
 * returns. An ETag is a hash of the content, and is empty in a listing.
 */
public final class DirectoryStore implements ObjectStore {
  /** Holds a file for each unfinished write, named by its encoded key and a nonce. */
  private static final String UPLOAD_DIRECTORY = "backup-uploads";

  private static final String LOCK_FILE = "backup-lock";

  /** A file lock excludes only other processes. */
  private static final ReentrantLock PROCESS_LOCK = new ReentrantLock();

  private interface FileOperation<T> {
    T run() throws IOException;
  }

  private final Path root;
  private final Path uploads;

  public DirectoryStore(Path root) {
    this.root = root.toAbsolutePath().normalize();
    this.uploads = this.root.resolve(UPLOAD_DIRECTORY);
  }

  @Override
  public String getUrl() {
    return root.toString();
  }

  @Override
  public Optional<StoredObject> get(String key) {
    return runRead(
        key,
        () -> {
          try {
            Path file = root.resolve(key);
            byte[] content = Files.readAllBytes(file);
            return Optional.of(
                new StoredObject(
                    content,
                    BackupCodec.computeHash(content),
                    Files.getLastModifiedTime(file).toInstant()));
          } catch (NoSuchFileException _) {
            return Optional.empty();
          }
        });
  }

  @Override
  public ConditionalRead getIfChanged(String key, String etag) {
    return get(key)
        .<ConditionalRead>map(
            object -> object.etag().equals(etag) ? new ConditionalRead.Unchanged() : object)
        .orElseGet(ConditionalRead.Missing::new);
  }

  @Override
  public void getRange(String key, long offset, MemorySegment destination) {
    runRead(
        key,
        () -> {
          try (FileChannel channel = FileChannel.open(root.resolve(key))) {
            ByteBuffer buffer = destination.asByteBuffer();
            while (buffer.hasRemaining()) {
              if (channel.read(buffer, offset + buffer.position()) < 0) {
                throw new StoreException(
                    Kind.INVALID_RANGE, key + " has " + channel.size() + " bytes");
              }
            }
            return true;
          }
        });
  }

  @Override
  public InputStream openStream(String key) {
    return runOperation(key, () -> Files.newInputStream(root.resolve(key)));
  }

  @Override
  public String put(String key, byte[] content, WriteCondition condition) {
    if (condition.equals(WriteCondition.NONE)) {
      return runOperation(key, () -> writeFile(key, content));
    }
    PROCESS_LOCK.lock();
    try {
      return runOperation(
          key,
          () -> {
            createDirectory(root);
            try (FileChannel channel = FileChannel.open(root.resolve(LOCK_FILE), CREATE, WRITE);
                var _ = channel.lock()) {
              if (!Objects.equals(
                  get(key).map(StoredObject::etag).orElse(null), condition.expectedEtag())) {
                throw new StoreException(
                    Kind.PRECONDITION_FAILED, key + " does not meet " + condition);
              }
              return writeFile(key, content);
            }
          });
    } finally {
      PROCESS_LOCK.unlock();
    }
  }

  @Override
  public void delete(String key) {
    runOperation(key, () -> Files.deleteIfExists(root.resolve(key)));
  }

  /** Returns one page with all keys. */
  @Override
  public ListPage listPage(String prefix, String startAfter, String continuationToken) {
    return runOperation(
        prefix,
        () -> {
          SortedMap<String, ObjectSummary> objects = new TreeMap<>();
          listFiles(prefix.substring(0, prefix.lastIndexOf('/') + 1), prefix, objects);
          return new ListPage(List.copyOf(objects.tailMap(startAfter + '\0').values()), "");
        });
  }

  @Override
  public Instant getStoreTime() {
    return Instant.now();
  }

  @Override
  public String createUpload(String key) {
    return runOperation(
        key,
        () -> {
          createDirectory(uploads);
          return Files.createFile(
                  uploads.resolve(URLEncoder.encode(key, UTF_8) + " " + UUID.randomUUID()))
              .getFileName()
              .toString();
        });
  }

  /** All parts but the last must have the length of {@link UploadStream}'s. */
  @Override
  public String uploadPart(
      String key, String uploadId, int partNumber, byte[] content, int length) {
    return runOperation(
        key,
        () -> {
          try (FileChannel channel = FileChannel.open(uploads.resolve(uploadId), WRITE)) {
            channel.position((partNumber - 1L) * UploadStream.PART_LENGTH);
            Channels.newOutputStream(channel).write(content, 0, length);
          }
          return Integer.toString(partNumber);
        });
  }

  @Override
  public void completeUpload(String key, String uploadId, List<String> partEtags) {
    runOperation(
        key,
        () -> {
          Path file = root.resolve(key);
          Path directory = requireNonNull(file.getParent());
          syncFile(uploads.resolve(uploadId));
          createDirectory(directory);
          Files.move(uploads.resolve(uploadId), file, StandardCopyOption.ATOMIC_MOVE);
          syncFile(directory);
          return true;
        });
  }

  @Override
  public void abortUpload(String key, String uploadId) {
    runOperation(key, () -> Files.deleteIfExists(uploads.resolve(uploadId)));
  }

  @Override
  public List<PendingUpload> listUploads(String prefix) {
    List<PendingUpload> pending = new ArrayList<>();
    for (ObjectSummary file : list(UPLOAD_DIRECTORY + "/")) {
      String uploadId = file.key().substring(UPLOAD_DIRECTORY.length() + 1);
      String key = URLDecoder.decode(uploadId.split(" ", -1)[0], UTF_8);
      if (key.startsWith(prefix)) {
        pending.add(new PendingUpload(key, uploadId, file.lastModified()));
      }
    }
    return pending;
  }

  @Override
  public void close() {}

  private String writeFile(String key, byte[] content) throws IOException {
    String uploadId = createUpload(key);
    try {
      Files.write(uploads.resolve(uploadId), content);
      completeUpload(key, uploadId, List.of());
    } finally {
      abortUpload(key, uploadId);
    }
    return BackupCodec.computeHash(content);
  }

  private void listFiles(String directoryKey, String prefix, Map<String, ObjectSummary> objects)
      throws IOException {
    try (var files = Files.newDirectoryStream(root.resolve(directoryKey))) {
      for (Path file : files) {
        String key = directoryKey + file.getFileName();
        if (!key.startsWith(prefix)) {
          continue;
        }
        try {
          var attributes = Files.readAttributes(file, BasicFileAttributes.class);
          if (attributes.isDirectory()) {
            listFiles(key + "/", prefix, objects);
          } else {
            objects.put(
                key,
                new ObjectSummary(
                    key, attributes.size(), "", attributes.lastModifiedTime().toInstant()));
          }
        } catch (NoSuchFileException _) {
          // Another process deleted the file during the listing.
        }
      }
    } catch (NoSuchFileException _) {
      // No key has this prefix.
    }
  }

  private static void createDirectory(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      Path parent = requireNonNull(directory.getParent());
      createDirectory(parent);
      Files.createDirectories(directory);
      syncFile(parent);
    }
  }

  private static void syncFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      channel.force(true);
    }
  }

  /** An error after the file was opened, such as EIO, is retried like that of any other store. */
  private <T> T runRead(String key, FileOperation<T> read) {
    try {
      return runOperation(key, read);
    } catch (StoreException failure) {
      if (failure.getCause() instanceof IOException cause
          && !(cause instanceof FileSystemException)) {
        throw new StoreException(Kind.UNAVAILABLE, String.valueOf(failure.getMessage()), cause);
      }
      throw failure;
    }
  }

  private <T> T runOperation(String key, FileOperation<T> operation) {
    try {
      return operation.run();
    } catch (IOException failure) {
      throw new StoreException(
          failure instanceof NoSuchFileException ? Kind.NOT_FOUND : Kind.REJECTED,
          "cannot access %s in %s: %s".formatted(key, root, failure),
          failure);
    }
  }
}
