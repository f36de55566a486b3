package io.roost.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;

/** Names the clock of {@link System#nanoTime}. Processes with equal ids read the same clock. */
final class MonotonicClockId {
  /** Twice the resolution of {@code /proc/uptime}. */
  private static final double TOLERANCE_SECONDS = 0.02;

  static final String VALUE = Long.toHexString(readId().getLeastSignificantBits());

  private MonotonicClockId() {}

  /** Returns a random id unless {@link System#nanoTime} counts from the boot of a Linux kernel. */
  private static UUID readId() {
    try {
      double earliestSeconds = System.nanoTime() / 1e9 - TOLERANCE_SECONDS;
      double uptimeSeconds =
          Double.parseDouble(Files.readString(Path.of("/proc/uptime")).split(" ", -1)[0]);
      if (uptimeSeconds < earliestSeconds
          || uptimeSeconds > System.nanoTime() / 1e9 + TOLERANCE_SECONDS) {
        return UUID.randomUUID();
      }
      // The boot time separates time namespaces, and clones of one virtual machine's snapshot.
      String boot =
          Files.readString(Path.of("/proc/sys/kernel/random/boot_id"))
              + Files.readAllLines(Path.of("/proc/stat")).stream()
                  .filter(line -> line.startsWith("btime "))
                  .toList();
      return UUID.nameUUIDFromBytes(boot.getBytes(UTF_8));
    } catch (IOException | NumberFormatException _) {
      return UUID.randomUUID();
    }
  }
}
