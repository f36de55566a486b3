package io.roost.cli.query;

import io.roost.cli.options.ClientOptions;
import io.roost.client.QueryResult;
import io.roost.client.RoostClient;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.Ids;
import io.roost.protocol.RoostException;
import io.roost.protocol.TaggedVersion;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Map;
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
   * Returns {@code expression} with {@code @latest} operands, or throws {@code error} unless it
   * reports a missing segment. A reader learns of a first publish up to 2 s late, and the second
   * attempt lets a query follow it at once.
   */
  static String prepareSecondAttempt(Expression expression, RoostException error) {
    String latest = expression.formatWithLatestVersions();
    if (error.getCode() != ErrorCode.SEGMENT_NOT_FOUND || latest.equals(expression.getText())) {
      throw error;
    }
    return latest;
  }

  /** Returns the error to report. The caller did not write the second attempt's expression. */
  static RoostException selectError(RoostException first, RoostException second) {
    return second.getCode() == ErrorCode.INVALID_ARGUMENT ? first : second;
  }

  @Override
  public final void run() {
    Expression parsed = Expression.parse(expression);
    Function<RoostClient, QueryResult<T>> query = prepareQuery(expression);
    PrintWriter output = command.commandLine().getOut();
    try (RoostClient client = clientOptions.connect()) {
      QueryResult<T> result;
      try {
        result = query.apply(client);
      } catch (RoostException first) {
        String latest = prepareSecondAttempt(parsed, first);
        try {
          result = prepareQuery(latest).apply(client);
        } catch (RoostException second) {
          throw selectError(first, second);
        }
      }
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
      writeVersions(json, result.getTaggedVersions());
    });
  }

  static void writeVersions(JsonGenerator json, Map<String, TaggedVersion> versions) {
    json.writeObjectPropertyStart("versions");
    versions.forEach((segment, version) -> json.writeNumberProperty(segment, version.number()));
    json.writeEndObject().writeObjectPropertyStart("version_tags");
    versions.forEach((segment, version) ->
        json.writeStringProperty(segment, TaggedVersion.formatTag(version.tag())));
    json.writeEndObject();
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
