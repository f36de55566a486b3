package io.roost.cli.admin;

import io.roost.protocol.Arguments;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Compares the volumes that a Linux machine should have mounted with those that it has. */
record MountTable(Path configuredFile, Path mountedFile) {
  static final MountTable SYSTEM =
      new MountTable(Path.of("/etc/fstab"), Path.of("/proc/self/mounts"));

  private static final Pattern OCTAL_ESCAPE = Pattern.compile("\\\\([0-7]{3})");

  /**
   * Fails with {@code invalid_argument} if {@code directory} is on a volume that is not mounted.
   */
  void checkMounted(Path directory) {
    List<Path> mounted = readMountPoints(mountedFile);
    Path resolved = resolveLinks(directory.toAbsolutePath());
    for (Path configured : readMountPoints(configuredFile)) {
      // Resolving the mount point itself would hang on any volume whose server is down.
      Path parent = configured.getParent();
      if (parent == null) {
        continue; // A chroot's table lacks its root.
      }
      Path mountPoint = resolveLinks(parent).resolve(configured.getFileName());
      // Another volume may be mounted below it.
      if (!mounted.isEmpty()
          && resolved.startsWith(mountPoint)
          && mounted.stream()
              .noneMatch(point -> point.startsWith(mountPoint) && resolved.startsWith(point))) {
        throw Arguments.createError(
            "%s is below %s, which %s lists but which is not mounted; mount that volume"
                .formatted(directory, configured, configuredFile));
      }
    }
  }

  /** Returns none on a system without that file. */
  private static List<Path> readMountPoints(Path file) {
    try {
      return new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
          .lines()
          .map(line -> line.strip().split("\\s+", -1))
          .filter(fields -> fields.length > 2 && !fields[0].startsWith("#"))
          .map(fields -> fields[1])
          .filter(name -> name.matches("/\\p{ASCII}*"))
          .map(name ->
              OCTAL_ESCAPE
                  .matcher(name)
                  .replaceAll(match ->
                      Matcher.quoteReplacement(
                          Character.toString(Integer.parseInt(match.group(1), 8)))))
          .map(Path::of)
          .toList();
    } catch (IOException _) {
      return List.of();
    }
  }

  /** Resolves the links in the part of {@code path} that exists. */
  private static Path resolveLinks(Path path) {
    try {
      return path.toRealPath();
    } catch (IOException _) {
      Path parent = path.getParent();
      return parent == null ? path : resolveLinks(parent).resolve(path.getFileName()).normalize();
    }
  }
}
