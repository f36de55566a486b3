package io.roost.reader;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import io.roost.protocol.HostPort;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.Locale;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.dataformat.yaml.YAMLMapper;

/** An HTTP client that fails the test if a response contradicts {@code docs/openapi.yaml}. */
final class DocumentedApi {
  static final JsonNode SPECIFICATION = new YAMLMapper().readTree(Path.of("../docs/openapi.yaml"));
  private static final HttpClient CLIENT =
      HttpClient.newBuilder().proxy(HttpClient.Builder.NO_PROXY).build();

  private final HostPort address;
  private final String token;

  /** The {@code Roost-Store-Id} of the following requests, or null. */
  String storeId;

  DocumentedApi(ReaderServer reader, String token) {
    this.address = reader.getAddress();
    this.token = token;
  }

  JsonNode getJson(String target, int expectedStatus) throws Exception {
    return JsonMapper.shared().readTree(sendRequest("GET", target, "", expectedStatus).body());
  }

  JsonNode postJson(String target, String body, int expectedStatus) throws Exception {
    return JsonMapper.shared().readTree(sendRequest("POST", target, body, expectedStatus).body());
  }

  HttpResponse<byte[]> sendRequest(String method, String target, String body, int expectedStatus)
      throws Exception {
    URI uri = URI.create("http://" + address + target.replace(" ", "+").replace(">", "%3E"));
    var request =
        HttpRequest.newBuilder(uri).method(method, HttpRequest.BodyPublishers.ofString(body));
    if (!token.isEmpty()) {
      request.header("Authorization", "Bearer " + token);
    }
    if (storeId != null) {
      request.header("Roost-Store-Id", storeId);
    }
    var response = CLIENT.send(request.build(), HttpResponse.BodyHandlers.ofByteArray());
    assertThat(response.statusCode())
        .as(() -> new String(response.body(), UTF_8))
        .isEqualTo(expectedStatus);
    String path = uri.getPath().replaceFirst("^/v1/segments/.*", "/v1/segments/{name}");
    validateResponse(
        SPECIFICATION.get("paths").required(path).required(method.toLowerCase(Locale.ROOT)),
        response);
    return response;
  }

  static JsonNode resolveReference(JsonNode node) {
    return node.has("$ref")
        ? SPECIFICATION.requiredAt(node.get("$ref").asString().substring(1))
        : node;
  }

  private static void validateResponse(JsonNode operation, HttpResponse<byte[]> response) {
    JsonNode documented =
        resolveReference(
            operation.get("responses").required(response.statusCode() == 200 ? "200" : "default"));
    String mediaType =
        response.headers().firstValue("Content-Type").orElseThrow().replaceFirst(";.*", "");
    var schema =
        (ObjectNode) documented.get("content").required(mediaType).get("schema").deepCopy();
    if (mediaType.equals("application/json")) {
      schema.set("components", SPECIFICATION.get("components"));
      var validator =
          SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12).getSchema(schema);
      assertThat(validator.validate(JsonMapper.shared().readTree(response.body()))).isEmpty();
    }
  }
}
