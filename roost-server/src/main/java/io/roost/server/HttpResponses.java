package io.roost.server;

import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.protocol.StoreIds;
import io.roost.protocol.TaggedVersion;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;

/** Builds the JSON and error responses of the HTTP API. */
public final class HttpResponses {
  /** In a request, the store that the client is bound to. In a response, the server's store. */
  public static final String STORE_ID_HEADER = "Roost-Store-Id";

  /** Replaces {@link #STORE_ID_HEADER} if {@link StoreIds#isFingerprint} holds for the id. */
  public static final String STORE_FINGERPRINT_HEADER = "Roost-Store-Fingerprint";

  private static final JsonFactory JSON = new JsonFactory();

  private HttpResponses() {}

  public static FullHttpResponse create(
      HttpResponseStatus status, CharSequence contentType, byte[] body) {
    var response =
        new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, status, Unpooled.wrappedBuffer(body));
    response
        .headers()
        .add(HttpHeaderNames.CONTENT_TYPE, contentType)
        .addInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
    return response;
  }

  /** Returns a 200 response with one JSON object, whose properties {@code writer} writes. */
  public static FullHttpResponse createJson(Consumer<JsonGenerator> writer) {
    return create(HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_JSON, encodeObject(writer));
  }

  public static FullHttpResponse createError(RoostException error) {
    return createError(error, _ -> {});
  }

  /** Returns an error response whose body also has the properties that {@code writer} writes. */
  public static FullHttpResponse createError(RoostException error, Consumer<JsonGenerator> writer) {
    ErrorCode code = error.getCode();
    FullHttpResponse response =
        createJson(json -> {
          json.writeStringProperty("code", code.getWireName());
          json.writeStringProperty("message", error.getMessage());
          if (code.isRetryable()) {
            json.writeNumberProperty("retry_after_ms", error.getRetryAfterMillis());
          }
          if (!error.getVersions().isEmpty()) {
            Map<String, TaggedVersion> tombstones = new HashMap<>();
            error
                .getVersions()
                .forEach((segment, number) ->
                    tombstones.put(
                        segment, new TaggedVersion(number, TaggedVersion.TOMBSTONE_TAG)));
            writeVersions(json, tombstones);
          }
          writer.accept(json);
        });
    if (code.isRetryable()) {
      int seconds = Math.ceilDiv(error.getRetryAfterMillis(), 1000);
      response.headers().addInt(HttpHeaderNames.RETRY_AFTER, seconds);
    } else if (code == ErrorCode.UNAUTHENTICATED) {
      response.headers().add(HttpHeaderNames.WWW_AUTHENTICATE, "Bearer");
    }
    return response.setStatus(HttpResponseStatus.valueOf(code.getHttpStatus()));
  }

  /** Returns the id of the store that the client is bound to, if any. */
  public static @Nullable String getClientStoreId(HttpRequest request) {
    String storeId = request.headers().get(STORE_ID_HEADER);
    return storeId == null ? request.headers().get(STORE_FINGERPRINT_HEADER) : storeId;
  }

  /** Adds {@link #STORE_ID_HEADER} unless {@code storeId} is null. */
  public static void addStoreId(HttpResponse response, @Nullable String storeId) {
    if (storeId != null) {
      response.headers().add(getStoreIdHeader(storeId), storeId);
    }
  }

  /** Returns the name of the response header that holds {@code storeId}. */
  public static String getStoreIdHeader(String storeId) {
    return StoreIds.isFingerprint(storeId) ? STORE_FINGERPRINT_HEADER : STORE_ID_HEADER;
  }

  /** Writes the properties {@code versions} and {@code version_tags}. */
  public static void writeVersions(JsonGenerator json, Map<String, TaggedVersion> versions) {
    json.writeObjectPropertyStart("versions");
    versions.forEach((segment, version) -> json.writeNumberProperty(segment, version.number()));
    json.writeEndObject();
    json.writeObjectPropertyStart("version_tags");
    versions.forEach((segment, version) ->
        json.writeStringProperty(segment, TaggedVersion.formatTag(version.tag())));
    json.writeEndObject();
  }

  public static JsonGenerator createGenerator(OutputStream output) {
    return JSON.createGenerator(ObjectWriteContext.empty(), output);
  }

  /** Returns one JSON object and a line feed as UTF-8. */
  public static byte[] encodeObject(Consumer<JsonGenerator> writer) {
    var body = new ByteArrayOutputStream(128);
    try (JsonGenerator json = createGenerator(body)) {
      json.writeStartObject();
      writer.accept(json);
      json.writeEndObject();
      json.writeRaw('\n');
    }
    return body.toByteArray();
  }
}
