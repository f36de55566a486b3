package io.roost.reader.http;

import static io.roost.server.HttpResponses.writeVersions;

import io.roost.protocol.Arguments;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RoostException;
import io.roost.protocol.WarmStatus;
import io.roost.query.version.RequestedVersions;
import io.roost.reader.service.ReaderServices;
import io.roost.reader.service.RequestMetrics.Operation;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;

/** Answers {@code POST /v1/warm}. */
record WarmEndpoint(ReaderServices services) {
  private record Body(String expression, long seconds) {}

  void warmOperands(byte[] bodyBytes, Exchange exchange) {
    Body body = parseBody(bodyBytes);
    exchange.sendJson(
        Operation.OTHER,
        services
            .warming()
            .warmOperands(
                exchange.createContext(RequestClass.SCAN),
                exchange.prepareQuery(body.expression).getExpression(),
                RequestedVersions.NONE,
                body.seconds),
        (result, json) -> {
          json.writeNumberProperty("cached_share", result.value().cachedShare());
          json.writeBooleanProperty("loading", result.value().isLoading());
          writeVersions(json, result.versions().toMap());
        });
  }

  private static Body parseBody(byte[] body) {
    try (JsonParser json = ContainsBody.JSON.createParser(ObjectReadContext.empty(), body)) {
      if (json.nextToken() != JsonToken.START_OBJECT) {
        throw createError("it is not a JSON object");
      }
      String expression = null;
      Long seconds = null;
      for (String name; (name = json.nextName()) != null; ) {
        JsonToken value = json.nextToken();
        if (name.equals("q") && expression == null && value == JsonToken.VALUE_STRING) {
          expression = json.getString();
        } else if (name.equals("seconds")
            && seconds == null
            && value == JsonToken.VALUE_NUMBER_INT) {
          seconds = json.getLongValue();
        } else {
          throw createError(
              Arguments.quoteValue(name) + " is unknown, repeated or of the wrong type");
        }
      }
      if (expression == null || json.nextToken() != null) {
        throw createError(expression == null ? "'q' is missing" : "more JSON follows the object");
      }
      return new Body(
          expression, seconds == null ? WarmStatus.DEFAULT_DURATION.toSeconds() : seconds);
    } catch (JacksonException failure) {
      throw createError("it is malformed: " + failure.getOriginalMessage());
    }
  }

  private static RoostException createError(String reason) {
    return Arguments.createError(
        "The body must be {\"q\": EXPRESSION} with an optional \"seconds\": INTEGER, but "
            + reason);
  }
}
