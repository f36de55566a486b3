package io.roost.cli.query;

import io.roost.client.QueryResult;
import io.roost.client.RoostClient;
import io.roost.protocol.Ids;
import java.io.PrintWriter;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JsonGenerator;

@Command(name = "contains", description = "Print true or false for each id, one per line.")
final class ContainsCommand extends QueryCommand<boolean[]> {
  @Parameters(index = "1..*", arity = "1..*", paramLabel = "ID", description = "Up to 10,000 ids.")
  private List<String> ids = List.of();

  @Override
  Function<RoostClient, QueryResult<boolean[]>> prepareQuery(String query) {
    Ids.checkBatchSize(ids.size());
    long[] parsedIds = ids.stream().mapToLong(id -> parseId("ID", id)).toArray();
    return client -> client.containsEach(query, parsedIds);
  }

  @Override
  void printText(QueryResult<boolean[]> result, PrintWriter output) {
    for (boolean isMember : result.getValue()) {
      output.println(isMember);
    }
  }

  @Override
  void writeJsonProperties(boolean[] members, JsonGenerator json) {
    json.writeArrayPropertyStart("members");
    for (boolean isMember : members) {
      json.writeBoolean(isMember);
    }
    json.writeEndArray();
  }
}
