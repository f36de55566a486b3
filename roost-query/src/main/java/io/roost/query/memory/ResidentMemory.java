package io.roost.query.memory;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The resident set size of a process, now and at its peak, as the kernel reports it. */
public record ResidentMemory(long currentBytes, long peakBytes) {
  /** Returns the sizes of {@code process}, or zeros on a system without {@code /proc}. */
  public static ResidentMemory read(ProcessHandle process) {
    try {
      List<String> lines = Files.readAllLines(Path.of("/proc/" + process.pid() + "/status"));
      return new ResidentMemory(findBytes(lines, "VmRSS:"), findBytes(lines, "VmHWM:"));
    } catch (IOException _) {
      return new ResidentMemory(0, 0);
    }
  }

  private static long findBytes(List<String> lines, String field) {
    return lines.stream()
        .filter(line -> line.startsWith(field))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) << 10)
        .sum();
  }
}
