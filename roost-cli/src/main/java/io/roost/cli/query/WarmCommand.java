package io.roost.cli.query;

import io.roost.cli.options.DurationConverter;
import io.roost.client.QueryResult;
import io.roost.client.RoostClient;
import io.roost.protocol.WarmStatus;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import tools.jackson.core.JsonGenerator;

@Command(
    name = "warm",
    description = "Announce a send, and wait until the readers have cached its segments.")
final class WarmCommand extends QueryCommand<WarmStatus> {
  @Option(
      names = "--for",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How long the segments count as being checked, up to 1h. Default: 10m.")
  private Duration duration = WarmStatus.DEFAULT_DURATION;

  @Override
  Function<RoostClient, QueryResult<WarmStatus>> prepareQuery(String query) {
    var _ = WarmStatus.checkSeconds(duration.toSeconds());
    return client -> client.warm(query, duration);
  }

  @Override
  void printText(QueryResult<WarmStatus> result, PrintWriter output) {
    WarmStatus status = result.getValue();
    output.print((int) (100 * status.cachedShare()) + "% cached");
    if (status.isLoading()) {
      output.print(", and still loading");
    } else if (status.cachedShare() < 1) {
      output.print(": the rest does not fit, or its reader did not answer");
    }
    output.println();
  }

  @Override
  void writeJsonProperties(WarmStatus status, JsonGenerator json) {
    json.writeNumberProperty("cached_share", status.cachedShare());
    json.writeBooleanProperty("loading", status.isLoading());
  }
}
