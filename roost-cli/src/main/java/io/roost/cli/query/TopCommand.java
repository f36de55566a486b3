package io.roost.cli.query;

import io.roost.cli.options.ClientOptions;
import io.roost.client.RoostClient;
import io.roost.protocol.wire.TopSegments;
import io.roost.protocol.wire.TopSegments.Load;
import io.roost.reader.http.TopEndpoint;
import java.io.PrintWriter;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "top",
    description = {
      "Show the segments with the most load in the last minute, over the whole fleet.",
      "Also estimates the misses at half and twice the cache memory."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class TopCommand implements Runnable {
  @Option(names = "--by", paramLabel = "misses|checks|bytes", description = "Default: misses.")
  private String order = "misses";

  @Option(names = "--limit", description = "The number of segments, up to 256. Default: 20.")
  private int limit = TopSegments.DEFAULT_LIMIT;

  @Option(names = "--json", description = "Print a JSON object.")
  private boolean printsJson;

  @Mixin private ClientOptions clientOptions;
  @Spec private CommandSpec command;

  @Override
  public void run() {
    TopSegments.Order parsedOrder = TopSegments.Order.parse(order);
    PrintWriter output = command.commandLine().getOut();
    try (RoostClient client = clientOptions.connect()) {
      TopSegments top = client.getTop(parsedOrder, limit);
      if (printsJson) {
        output.println(QueryCommand.formatJsonObject(json -> TopEndpoint.writeTop(top, json)));
        return;
      }
      output.println("    CHECKS/s     MISSES/s     REMOTE/s   CACHED MiB  SEGMENT");
      top.segments().forEach(load -> printRow(load, load.segment(), output));
      printRow(
          top.total(),
          "(all, on %d of %d readers)"
              .formatted(top.readerCount(), top.readerCount() + top.unreachableCount()),
          output);
      output.printf(
          Locale.ROOT,
          "Estimated misses/s: %.1f at half the memory, %.1f at twice the memory%n",
          top.missRateAtHalfMemory(),
          top.missRateAtDoubleMemory());
    }
  }

  private static void printRow(Load load, String label, PrintWriter output) {
    output.printf(
        Locale.ROOT,
        "%12.1f %12.1f %12.1f %12.1f  %s%n",
        load.checkRate(),
        load.missRate(),
        load.remoteMissRate(),
        load.cachedBytes() / (double) (1 << 20),
        label);
  }
}
