package io.roost.cli.query;

import io.roost.client.QueryResult;
import io.roost.client.RoostClient;
import io.roost.protocol.IdRange;
import java.io.PrintWriter;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import tools.jackson.core.JsonGenerator;

@Command(name = "count", description = "Print the exact number of ids in a result.")
final class CountCommand extends QueryCommand<Long> {
  @Mixin private final RangeOptions rangeOptions = new RangeOptions();

  @Override
  Function<RoostClient, QueryResult<Long>> prepareQuery(String query) {
    IdRange range = rangeOptions.getRange();
    return client -> client.count(query, range);
  }

  @Override
  void printText(QueryResult<Long> result, PrintWriter output) {
    output.println(result.getValue());
  }

  @Override
  void writeJsonProperties(Long count, JsonGenerator json) {
    json.writeNumberProperty("count", count);
  }
}
