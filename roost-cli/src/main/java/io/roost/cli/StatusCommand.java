package io.roost.cli;

import io.roost.client.RoostClient;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.ReaderStatus;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "status",
    description = {
      "Show each reader's freshness, memory and hit ratio.",
      "Exits with 1 if a reader does not reply."
    })
final class StatusCommand implements Callable<Integer> {
  private static final String ROW_FORMAT = "%-22s %-12s %10s %10s %9s %12s %12s %12s %10s%n";

  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  @Override
  public Integer call() {
    try (RoostClient client = clientOptions.connect()) {
      List<HostPort> members = client.getReaders().stream().map(Member::address).toList();
      // A reader that has never reached the store knows no members.
      List<HostPort> addresses = members.isEmpty() ? clientOptions.getReaders() : members;
      var statuses = addresses.stream().map(client::getStatusAsync).toList();
      System.out.printf(
          ROW_FORMAT,
          "READER",
          "STATE",
          "UPTIME",
          "FRESHNESS",
          "SEGMENTS",
          "MEMORY MiB",
          "CACHE MiB",
          "CHECKS",
          "HIT RATIO");
      boolean allReplied = true;
      for (int i = 0; i < addresses.size(); i++) {
        allReplied &= printReader(addresses.get(i), statuses.get(i));
      }
      return allReplied ? 0 : 1;
    }
  }

  /** Prints one row, and returns whether the reader replied. */
  private static boolean printReader(HostPort address, CompletableFuture<ReaderStatus> status) {
    try {
      printRow(address, status.join());
      return true;
    } catch (CompletionException failure) {
      System.out.printf("%-22s unreachable%n", address);
      System.err.println("roost: " + RoostException.from(failure).getMessage());
      return false;
    }
  }

  private static void printRow(HostPort address, ReaderStatus status) {
    Duration uptime = Duration.ofMillis(status.uptimeMillis());
    long hitCount = Math.max(0, status.checkCount() - status.missCount());
    System.out.printf(
        ROW_FORMAT,
        address,
        status.state(),
        "%d:%02d:%02d".formatted(uptime.toHours(), uptime.toMinutesPart(), uptime.toSecondsPart()),
        status.freshnessAgeMillis() < 0 ? "never" : status.freshnessAgeMillis() + " ms",
        status.segmentCount(),
        formatUsage(status.residentBytes(), status.memoryLimitBytes()),
        formatUsage(status.cacheUsedBytes(), status.cacheCapacityBytes()),
        status.checkCount(),
        status.checkCount() == 0
            ? "-"
            : "%.2f%%".formatted(100.0 * hitCount / status.checkCount()));
  }

  private static String formatUsage(long usedBytes, long limitBytes) {
    return (usedBytes >> 20) + "/" + (limitBytes >> 20);
  }
}
