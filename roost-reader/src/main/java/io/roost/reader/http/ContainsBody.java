package io.roost.reader.http;

import io.roost.protocol.Arguments;
import io.roost.protocol.Ids;
import io.roost.protocol.RoostException;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.json.JsonFactory;

/** The body of {@code POST /v1/contains} or {@code POST /v1/explain}. */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
record ContainsBody(String expression, int[] ids) {
  static final JsonFactory JSON =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_PROPERTY_NAMES).build();

  /** Parses {@code {"q": EXPR, "ids": [...]}}, or throws {@code invalid_argument}. */
  static ContainsBody parse(byte[] body) {
    return parseObject(() -> JSON.createParser(ObjectReadContext.empty(), body), "ids");
  }

  static ContainsBody parse(String body) {
    return parseObject(() -> JSON.createParser(ObjectReadContext.empty(), body), "ids");
  }

  /** Parses {@code {"q": EXPR, "id": N}}, or throws {@code invalid_argument}. */
  static ContainsBody parseSingleId(byte[] body) {
    return parseObject(() -> JSON.createParser(ObjectReadContext.empty(), body), "id");
  }

  private static ContainsBody parseObject(Supplier<JsonParser> parser, String idProperty) {
    boolean isBatch = idProperty.equals("ids");
    try (JsonParser json = parser.get()) {
      if (json.nextToken() != JsonToken.START_OBJECT) {
        throw createError(isBatch, "it is not a JSON object");
      }
      String expression = null;
      int[] ids = null;
      for (String name; (name = json.nextName()) != null; ) {
        JsonToken value = json.nextToken();
        if (name.equals("q") && expression == null && value == JsonToken.VALUE_STRING) {
          expression = json.getString();
        } else if (name.equals(idProperty)
            && ids == null
            && isBatch == (value == JsonToken.START_ARRAY)) {
          ids = isBatch ? parseIds(json) : new int[] {Ids.parseId("id", json.getString())};
        } else {
          throw createError(
              isBatch, Arguments.quoteValue(name) + " is unknown, repeated or of the wrong type");
        }
      }
      if (expression == null || ids == null) {
        throw createError(
            isBatch, expression == null ? "'q' is missing" : "'" + idProperty + "' is missing");
      }
      if (json.nextToken() != null) {
        throw createError(isBatch, "more JSON follows the object");
      }
      return new ContainsBody(expression, ids);
    } catch (JacksonException failure) {
      throw createError(isBatch, "it is malformed: " + failure.getOriginalMessage());
    }
  }

  private static int[] parseIds(JsonParser json) {
    IntStream.Builder ids = IntStream.builder();
    for (int idCount = 1; json.nextToken() != JsonToken.END_ARRAY; idCount++) {
      Ids.checkBatchSize(idCount);
      boolean fitsLong = json.hasToken(JsonToken.VALUE_NUMBER_INT) && json.getStringLength() < 19;
      ids.add(
          fitsLong
              ? Ids.checkId("an element of ids", json.getLongValue())
              : Ids.parseId("an element of ids", json.getString()));
    }
    return ids.build().toArray();
  }

  private static RoostException createError(boolean isBatch, String reason) {
    return Arguments.createError(
        "The body must be {\"q\": EXPRESSION, %s}, but %s"
            .formatted(isBatch ? "\"ids\": [ID, ...]" : "\"id\": ID", reason));
  }
}
