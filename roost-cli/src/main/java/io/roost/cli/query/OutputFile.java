package io.roost.cli.query;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.roost.protocol.Arguments;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/** A file that is replaced atomically, and keeps its mode, group, owner and Linux ACL. */
record OutputFile(Path path) {
  OutputFile {
    path = path.toAbsolutePath();
    boolean isValid =
        Files.exists(path, LinkOption.NOFOLLOW_LINKS)
            ? Files.isRegularFile(path, LinkOption.NOFOLLOW_LINKS)
            : Files.isDirectory(path.resolveSibling("."));
    if (!isValid) {
      throw Arguments.createError(
          "--output must be a regular file in an existing directory, got "
              + Arguments.quoteValue(path.toString()));
    }
  }

  void replaceContent(InputStream content) throws IOException {
    // Only this user can enter the directory.
    Path directory = Files.createTempDirectory(path.resolveSibling("."), ".partial-");
    Path partialFile = directory.resolve("content");
    directory.toFile().deleteOnExit();
    partialFile.toFile().deleteOnExit();
    try {
      PosixFileAttributes previous =
          Files.exists(path) ? Files.readAttributes(path, PosixFileAttributes.class) : null;
      try (var channel = FileChannel.open(partialFile, CREATE, WRITE)) {
        content.transferTo(Channels.newOutputStream(channel));
        if (previous != null) {
          AccessControlLists.writeAcl(partialFile, AccessControlLists.readAcl(path));
          copyAttributes(previous, partialFile);
        }
        channel.force(true);
      }
      Files.move(partialFile, path, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(partialFile);
      Files.delete(directory);
    }
  }

  private static void copyAttributes(PosixFileAttributes source, Path file) throws IOException {
    var target = Files.getFileAttributeView(file, PosixFileAttributeView.class);
    Set<PosixFilePermission> permissions = source.permissions();
    try {
      target.setGroup(source.group());
      target.setOwner(source.owner());
    } catch (FileSystemException _) {
      // This user may not assign them. Another group must not inherit the old group's access.
      if (!target.readAttributes().group().equals(source.group())) {
        permissions.removeAll(PosixFilePermissions.fromString("---rwx---"));
      }
    }
    target.setPermissions(permissions);
  }
}
