package io.roost.cli.query;

import io.roost.cli.options.ClientOptions;
import io.roost.client.QueryResult;
import io.roost.client.RoostClient;
import io.roost.protocol.Expression;
import io.roost.protocol.Ids;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.function.Consumer;
import java.util.function.Function;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** A command that sends one query and prints its result as text or JSON. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public abstract class QueryCommand<T> implements Runnable {
  static final String EXPRESSION_DESCRIPTION =
      "A segment name or a quoted expression, such as 'vip AND eu EXCLUDING opted-out'.";

  @Parameters(index = "0", paramLabel = "EXPR", description = EXPRESSION_DESCRIPTION)
  String expression;

  @Option(names = "--json", description = "Print a JSON object that includes the versions read.")
  private boolean printsJson;

  @Mixin private ClientOptions clientOptions;
  @Spec private CommandSpec command;

  /** Validates the arguments, before any connection is made, and returns the call to make. */
  abstract Function<RoostClient, QueryResult<T>> prepareQuery(String query);

  abstract void printText(QueryResult<T> result, PrintWriter output);

  abstract void writeJsonProperties(T value, JsonGenerator json);

  static long parseId(String parameter, String text) {
    return Integer.toUnsignedLong(Ids.parseId(parameter, text));
  }

  /**
   * Validates {@code expression} and adds {@code @>=1} to its operands. A reader then reads the
   * pointer of a name that is not in its catalog yet, so a query can follow a first publish at
   * once.
   */
  static String requireFirstVersions(String expression) {
    return Expression.parse(expression).formatWithMinimumVersions(_ -> 1);
  }

  @Override
  public final void run() {
    Function<RoostClient, QueryResult<T>> query = prepareQuery(requireFirstVersions(expression));
    PrintWriter output = command.commandLine().getOut();
    try (RoostClient client = clientOptions.connect()) {
      QueryResult<T> result = query.apply(client);
      if (printsJson) {
        output.println(formatJson(result));
      } else {
        printText(result, output);
      }
    }
  }

  private String formatJson(QueryResult<T> result) {
    return formatJsonObject(json -> {
      writeJsonProperties(result.getValue(), json);
      json.writeObjectPropertyStart("versions");
      result.getVersions().forEach(json::writeNumberProperty);
      json.writeEndObject();
    });
  }

  /** Uses the streaming API, because starting the object mapper takes longer than the query. */
  public static String formatJsonObject(Consumer<JsonGenerator> propertyWriter) {
    var text = new StringWriter();
    try (JsonGenerator json = new JsonFactory().createGenerator(ObjectWriteContext.empty(), text)) {
      propertyWriter.accept(json.writeStartObject());
      json.writeEndObject();
    }
    return text.toString();
  }
}
