package io.roost.cli.query;

import io.roost.cli.options.ClientOptions;
import io.roost.client.RoostClient;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.Member;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.ReaderStatus;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "status",
    description = {
      "Show each reader's freshness, memory, hit ratio and release.",
      "Exits with 1 if a reader does not reply."
    })
final class StatusCommand implements Callable<Integer> {
  private static final String ROW_FORMAT = "%-22s %-12s %10s %10s %9s %12s %12s %12s %10s %8s";
  private static final String HEADER =
      ROW_FORMAT.formatted(
          "READER",
          "STATE",
          "UPTIME",
          "FRESHNESS",
          "SEGMENTS",
          "MEMORY MiB",
          "CACHE MiB",
          "CHECKS",
          "HIT RATIO",
          "RELEASE");

  @Option(names = "--json", description = "Print one JSON object per reader.")
  private boolean printsJson;

  @Mixin private final ClientOptions clientOptions = new ClientOptions();

  @SuppressWarnings("NullAway.Init") // picocli sets the field.
  @Spec
  private CommandSpec command;

  @Override
  public Integer call() {
    try (RoostClient client = clientOptions.connect()) {
      List<HostPort> members = client.getReaders().stream().map(Member::address).toList();
      List<HostPort> addresses =
          Stream.concat(members.stream(), clientOptions.getReaders().stream()).distinct().toList();
      var statuses = addresses.stream().map(client::getStatusAsync).toList();
      PrintWriter output = command.commandLine().getOut();
      if (!printsJson) {
        output.println(HEADER);
      }
      boolean allReplied = true;
      for (int i = 0; i < addresses.size(); i++) {
        HostPort address = addresses.get(i);
        ReaderStatus status = awaitStatus(statuses.get(i));
        // A given address of a serving reader is another name of a member, or a load balancer.
        boolean isAlias =
            !members.isEmpty()
                && i >= members.size()
                && status != null
                && status.state().equals("serving");
        if (!isAlias) {
          output.println(printsJson ? formatJson(address, status) : formatRow(address, status));
        }
        allReplied &= status != null;
      }
      return allReplied ? 0 : 1;
    }
  }

  /** Returns null, after printing the cause, if the reader does not reply. */
  private @Nullable ReaderStatus awaitStatus(CompletableFuture<ReaderStatus> status) {
    try {
      return status.join();
    } catch (CompletionException failure) {
      RoostException error = RoostException.from(failure);
      if (error.getCode() == ErrorCode.PERMISSION_DENIED) {
        throw error;
      }
      command.commandLine().getErr().println("roost: " + error.getMessage());
      return null;
    }
  }

  private static String formatJson(HostPort address, @Nullable ReaderStatus status) {
    return QueryCommand.formatJsonObject(json -> {
      json.writeStringProperty("reader", address.toString())
          .writeStringProperty("state", status == null ? "unreachable" : status.state());
      if (status != null) {
        json.writeNumberProperty("uptime_ms", status.uptimeMillis())
            .writeNumberProperty("freshness_age_ms", status.freshnessAgeMillis())
            .writeNumberProperty("segments", status.segmentCount())
            .writeNumberProperty("resident_bytes", status.residentBytes())
            .writeNumberProperty("memory_limit_bytes", status.memoryLimitBytes())
            .writeNumberProperty("cache_used_bytes", status.cacheUsedBytes())
            .writeNumberProperty("cache_capacity_bytes", status.cacheCapacityBytes())
            .writeNumberProperty("checks", status.checkCount())
            .writeNumberProperty("misses", status.missCount())
            .writeStringProperty("release", status.release());
      }
    });
  }

  private static String formatRow(HostPort address, @Nullable ReaderStatus status) {
    if (status == null) {
      return "%-22s unreachable".formatted(address);
    }
    Duration uptime = Duration.ofMillis(status.uptimeMillis());
    long hitCount = Math.max(0, status.checkCount() - status.missCount());
    return ROW_FORMAT.formatted(
        address,
        status.state(),
        "%d:%02d:%02d".formatted(uptime.toHours(), uptime.toMinutesPart(), uptime.toSecondsPart()),
        status.freshnessAgeMillis() < 0 ? "never" : status.freshnessAgeMillis() + " ms",
        status.segmentCount(),
        formatUsage(status.residentBytes(), status.memoryLimitBytes()),
        formatUsage(status.cacheUsedBytes(), status.cacheCapacityBytes()),
        status.checkCount(),
        status.checkCount() == 0 ? "-" : "%.2f%%".formatted(100.0 * hitCount / status.checkCount()),
        status.release().isEmpty() ? "-" : status.release());
  }

  private static String formatUsage(long usedBytes, long limitBytes) {
    return (usedBytes >> 20) + "/" + (limitBytes >> 20);
  }
}
