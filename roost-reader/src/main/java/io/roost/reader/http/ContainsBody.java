package io.roost.reader.http;

import io.roost.protocol.Arguments;
import io.roost.protocol.Ids;
import io.roost.protocol.RoostException;
import java.util.Arrays;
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
    return parseObject(body, "ids");
  }

  /** Parses {@code {"q": EXPR, "id": N}}, or throws {@code invalid_argument}. */
  static ContainsBody parseSingleId(byte[] body) {
    return parseObject(body, "id");
  }

  private static ContainsBody parseObject(byte[] body, String idProperty) {
    boolean isBatch = idProperty.equals("ids");
    try (JsonParser json = JSON.createParser(ObjectReadContext.empty(), body)) {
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
          ids =
              isBatch
                  ? parseIds(json, Math.min(body.length / 2, Ids.MAX_BATCH_SIZE))
                  : new int[] {Ids.parseId("id", json.getString())};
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

  private static int[] parseIds(JsonParser json, int maxIdCount) {
    int[] ids = new int[maxIdCount];
    int idCount = 0;
    for (JsonToken token; (token = json.nextToken()) != JsonToken.END_ARRAY; ) {
      Ids.checkBatchSize(idCount + 1);
      boolean fitsLong = token == JsonToken.VALUE_NUMBER_INT && json.getStringLength() < 19;
      ids[idCount++] =
          fitsLong
              ? Ids.checkId("an element of ids", json.getLongValue())
              : Ids.parseId("an element of ids", json.getString());
    }
    return Arrays.copyOf(ids, idCount);
  }

  private static RoostException createError(boolean isBatch, String reason) {
    return Arguments.createError(
        "The body must be {\"q\": EXPRESSION, %s}, but %s"
            .formatted(isBatch ? "\"ids\": [ID, ...]" : "\"id\": ID", reason));
  }
}
