package io.roost.cli.query;

import io.roost.protocol.IdRange;
import io.roost.protocol.Ids;
import picocli.CommandLine.Option;

/** Restricts a query to an inclusive id range. */
final class RangeOptions {
  @Option(names = "--from", paramLabel = "ID", description = "The lowest id. Default: 0.")
  private String from = "0";

  @Option(names = "--to", paramLabel = "ID", description = "The highest id. Default: 4294967295.")
  private String to = Long.toString(Ids.MAX_ID);

  IdRange getRange() {
    return new IdRange(QueryCommand.parseId("--from", from), QueryCommand.parseId("--to", to));
  }
}
