package io.roost.writer.input;

import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Instant;
import java.util.Objects;

/** A regular file, with the attributes that it had when it was listed. */
record FilePart(Path path, BasicFileAttributes attributes) implements SeekablePart {
  static FilePart of(Path path) throws IOException {
    return new FilePart(path, Files.readAttributes(path, BasicFileAttributes.class));
  }

  @Override
  public String getName() {
    return path.toString();
  }

  @Override
  public long getLength() {
    return attributes.size();
  }

  @Override
  public Instant getLastModified() {
    return attributes.lastModifiedTime().toInstant();
  }

  @Override
  public InputStream openStream() throws IOException {
    return Files.newInputStream(path);
  }

  @Override
  public byte[] readRange(long offset, int length) throws IOException {
    // The JDK copies through a native buffer as long as each read.
    int maxReadLength = 1 << 16;
    try (var file = new RandomAccessFile(path.toFile(), "r")) {
      byte[] bytes = new byte[length];
      file.seek(offset);
      for (int remaining = length; remaining > 0; remaining -= maxReadLength) {
        file.readFully(bytes, length - remaining, Math.min(remaining, maxReadLength));
      }
      return bytes;
    }
  }

  @Override
  public void verifyComplete() throws IOException {
    BasicFileAttributes current = of(path).attributes;
    if (current.size() != attributes.size()
        || !current.lastModifiedTime().equals(attributes.lastModifiedTime())
        || !Objects.equals(current.fileKey(), attributes.fileKey())) {
      throw new IOException("the file changed during the load");
    }
  }
}
