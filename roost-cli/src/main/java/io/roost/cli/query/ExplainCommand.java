package io.roost.cli.query;

import io.roost.client.Explanation;
import io.roost.client.QueryResult;
import io.roost.client.RoostClient;
import java.io.PrintWriter;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;
import tools.jackson.core.JsonGenerator;

@Command(name = "explain", description = "Show each segment's version and answer for one id.")
final class ExplainCommand extends QueryCommand<Explanation> {
  @Parameters(index = "1", paramLabel = "ID", description = "The id to check.")
  private String id = "";

  @Override
  Function<RoostClient, QueryResult<Explanation>> prepareQuery(String query) {
    long parsedId = parseId("ID", id);
    return client -> client.explain(query, parsedId);
  }

  @Override
  void printText(QueryResult<Explanation> result, PrintWriter output) {
    Explanation explanation = result.getValue();
    output.println(expression + ": " + explanation.isMember());
    explanation
        .membershipBySegment()
        .forEach((segment, isMember) ->
            output.println("  " + segment + "@" + result.getVersion(segment) + ": " + isMember));
  }

  @Override
  void writeJsonProperties(Explanation explanation, JsonGenerator json) {
    json.writeBooleanProperty("member", explanation.isMember());
    json.writeObjectPropertyStart("operands");
    explanation.membershipBySegment().forEach(json::writeBooleanProperty);
    json.writeEndObject();
  }
}
