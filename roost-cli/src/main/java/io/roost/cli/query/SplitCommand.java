package io.roost.cli.query;

import io.roost.client.QueryResult;
import io.roost.client.RoostClient;
import io.roost.protocol.IdRange;
import io.roost.protocol.ResultPart;
import java.io.PrintWriter;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JsonGenerator;

@Command(
    name = "split",
    description = "Split a result into id ranges of nearly equal count: from, to, count per line.")
final class SplitCommand extends QueryCommand<List<ResultPart>> {
  @Parameters(index = "1", paramLabel = "PARTS", description = "The number of ranges.")
  private int partCount;

  @Mixin private final RangeOptions rangeOptions = new RangeOptions();

  @Override
  Function<RoostClient, QueryResult<List<ResultPart>>> prepareQuery(String query) {
    IdRange range = rangeOptions.getRange();
    return client -> client.split(query, range, partCount);
  }

  @Override
  void printText(QueryResult<List<ResultPart>> result, PrintWriter output) {
    for (ResultPart part : result.getValue()) {
      output.println(part.range().from() + "\t" + part.range().to() + "\t" + part.count());
    }
  }

  @Override
  void writeJsonProperties(List<ResultPart> parts, JsonGenerator json) {
    json.writeArrayPropertyStart("parts");
    for (ResultPart part : parts) {
      json.writeStartObject()
          .writeNumberProperty("from", part.range().from())
          .writeNumberProperty("to", part.range().to())
          .writeNumberProperty("count", part.count())
          .writeEndObject();
    }
    json.writeEndArray();
  }
}
