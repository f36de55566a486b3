package io.roost.cache.disk;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The tier's private, locked subdirectory and its open files. Confined to the filler's thread. */
final class DiskDirectory {
  static final String SUBDIRECTORY = "roost-extents";

  /** The files of an earlier layout, whose space counts toward the same limit. */
  private static final Pattern EXTENT_NAME =
      Pattern.compile("[0-9a-f]{8}-[0-9a-f]{16}-\\d{1,9}-\\d{1,7}\\.extent");

  private record OpenFile(Path path, FileChannel channel, @Nullable Object fileKey) {}

  private final Path path;
  private final List<OpenFile> openFiles = new ArrayList<>();

  DiskDirectory(Path parent) {
    path = parent.resolve(SUBDIRECTORY);
  }

  Path getPath() {
    return path;
  }

  void acquireLock() throws IOException {
    createPrivateDirectory();
    if (openFile("lock", CREATE, WRITE).tryLock() == null) {
      throw new IOException(path + " is locked by another reader");
    }
    try (DirectoryStream<Path> files = Files.newDirectoryStream(path)) {
      for (Path file : files) {
        if (EXTENT_NAME.matcher(file.getFileName().toString()).matches()
            && Files.isRegularFile(file, NOFOLLOW_LINKS)) {
          Files.delete(file);
        }
      }
    }
  }

  /** Opens a file that is no link, until {@link #closeFiles}. */
  FileChannel openFile(String name, OpenOption... options) throws IOException {
    Path file = path.resolve(name);
    Set<OpenOption> allOptions = new HashSet<>(List.of(options));
    allOptions.add(NOFOLLOW_LINKS);
    FileChannel channel = FileChannel.open(file, allOptions);
    openFiles.add(new OpenFile(file, channel, findFileKey(file)));
    return channel;
  }

  /** Throws if an open file was deleted or replaced. */
  void checkFiles() throws IOException {
    for (OpenFile file : openFiles) {
      if (!Objects.equals(file.fileKey, findFileKey(file.path))) {
        throw new IOException(file.path + " was deleted or replaced");
      }
    }
  }

  /** Releases the lock last. */
  void closeFiles() {
    while (!openFiles.isEmpty()) {
      try {
        openFiles.removeLast().channel.close();
      } catch (IOException _) {
        // The descriptor is released anyway, and lost writes fail verification.
      }
    }
  }

  /** Also restricts an existing directory, and fails if another user could undo that. */
  private void createPrivateDirectory() throws IOException {
    var permissions = PosixFilePermissions.fromString("rwx------");
    Files.createDirectories(path, PosixFilePermissions.asFileAttribute(permissions));
    // Only root can change the mode of another user's directory.
    if (System.getProperty("user.name").equals("root")
        && !Files.getAttribute(path, "unix:uid").equals(0)) {
      throw new IOException(path + " belongs to " + Files.getOwner(path) + ", not root");
    }
    Files.setPosixFilePermissions(path, permissions);
    if (!Files.getPosixFilePermissions(path).equals(permissions)) {
      throw new IOException("the file system of " + path + " ignores the mode 0700");
    }
  }

  private static @Nullable Object findFileKey(Path file) {
    try {
      return Files.readAttributes(file, BasicFileAttributes.class, NOFOLLOW_LINKS).fileKey();
    } catch (IOException _) {
      return null;
    }
  }
}
