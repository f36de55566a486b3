package io.roost.devstore;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Writes objects straight into the data directory of a test store that has not yet started. Each
 * key may be written once, and nothing is synced. Thread-safe.
 */
public final class StoreImporter {
  /** A file system creates the files of one directory one at a time. */
  private static final int SUBDIRECTORY_COUNT = 64;

  private final List<Path> subdirectories = new ArrayList<>();
  private final AtomicLong sequence = new AtomicLong();

  /** Creates {@code dataDirectory}, which must hold no objects. */
  public StoreImporter(Path dataDirectory) throws IOException {
    Path objects = Files.createDirectories(dataDirectory).resolve(TestStore.OBJECT_DIRECTORY_NAME);
    Files.createDirectory(objects);
    for (int index = 0; index < SUBDIRECTORY_COUNT; index++) {
      subdirectories.add(Files.createDirectory(objects.resolve("imported-" + index)));
    }
  }

  /**
   * Writes the concatenation of {@code parts} as the object {@code BUCKET/KEY}.
   *
   * @param etag without quotes, or null for the content's MD5 digest
   * @return the ETag
   */
  public String importObject(
      String path, List<byte[]> parts, @Nullable String etag, Instant modified) {
    long number = sequence.incrementAndGet();
    Path file =
        subdirectories
            .get((int) (number % SUBDIRECTORY_COUNT))
            .resolve(BlobStore.getFileName(number, path));
    long length = parts.stream().mapToLong(part -> part.length).sum();
    var blob =
        new Blob(
            path,
            file,
            length,
            etag == null ? computeEtag(parts) : etag,
            modified.toEpochMilli(),
            "");
    try (OutputStream output = Files.newOutputStream(file, StandardOpenOption.CREATE_NEW)) {
      for (byte[] part : parts) {
        output.write(part);
      }
      output.write(blob.encodeTrailer());
    } catch (IOException failure) {
      throw new UncheckedIOException("cannot write " + file, failure);
    }
    return blob.etag();
  }

  private static String computeEtag(List<byte[]> parts) {
    MessageDigest md5 = Digests.createDigest("MD5");
    parts.forEach(md5::update);
    return HexFormat.of().formatHex(md5.digest());
  }
}
