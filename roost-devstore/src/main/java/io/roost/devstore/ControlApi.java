package io.roost.devstore;

import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** The JSON endpoints under {@code /_roost/}. They are exempt from latency, faults and counters. */
final class ControlApi {
  static final String PATH_PREFIX = "/_roost/";
  static final String SETTINGS_PATH = PATH_PREFIX + "settings";
  static final String FAULTS_PATH = PATH_PREFIX + "faults";
  static final String STATISTICS_PATH = PATH_PREFIX + "statistics";
  static final String OBJECT_BYTES_PATH = PATH_PREFIX + "object-bytes";
  static final JsonMapper JSON =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .build();

  private static final int MAX_BODY_LENGTH = 64 << 10;
  private static final int MAX_RULE_COUNT = 1000;

  private final FaultInjector injector;
  private final RequestCounters counters;

  ControlApi(FaultInjector injector, RequestCounters counters) {
    this.injector = injector;
    this.counters = counters;
  }

  S3Response handleRequest(HttpRequest request, InputStream body) throws IOException {
    byte[] json = body.readNBytes(MAX_BODY_LENGTH);
    try {
      QueryStringDecoder target = new QueryStringDecoder(request.uri());
      String route = request.method() + " " + target.path();
      List<FaultRule> rules = injector.getRules();
      Object result =
          switch (route) {
            case "GET " + SETTINGS_PATH -> injector.getSettings();
            case "PATCH " + SETTINGS_PATH -> patchSettings(json);
            case "GET " + FAULTS_PATH -> List.copyOf(rules);
            case "POST " + FAULTS_PATH -> {
              if (rules.size() >= MAX_RULE_COUNT) {
                throw new IllegalArgumentException("the limit is " + MAX_RULE_COUNT + " rules");
              }
              rules.add(parseRule(json));
              yield List.copyOf(rules);
            }
            case "DELETE " + FAULTS_PATH -> {
              if (json.length == 0) {
                rules.clear();
              } else {
                rules.remove(parseRule(json));
              }
              yield List.copyOf(rules);
            }
            case "GET " + STATISTICS_PATH ->
                Map.of("counters", counters.getStatistics().counters());
            case "GET " + OBJECT_BYTES_PATH ->
                counters.getObjectBytesSent(
                    target.parameters().getOrDefault("prefix", List.of("")).getFirst(),
                    target.parameters().getOrDefault("except_client", List.of()));
            default -> throw new IllegalArgumentException(route + " is not a control endpoint");
          };
      return createResponse(200, result);
    } catch (IllegalArgumentException | JacksonException failure) {
      Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
      String message =
          cause instanceof JacksonException error ? error.getOriginalMessage() : cause.getMessage();
      return createResponse(
          400, Map.of("code", "invalid_argument", "message", String.valueOf(message)));
    }
  }

  private synchronized StoreSettings patchSettings(byte[] json) {
    ObjectNode fields = JSON.valueToTree(injector.getSettings());
    injector.setSettings(JSON.treeToValue(fields.setAll(parseFields(json)), StoreSettings.class));
    return injector.getSettings();
  }

  private static FaultRule parseRule(byte[] json) {
    ObjectNode fields = parseFields(json);
    if (!fields.has("fault")) {
      throw new IllegalArgumentException("the field 'fault' is required");
    }
    ObjectNode defaults = JSON.valueToTree(FaultRule.of(Fault.OUTAGE, 1));
    return JSON.treeToValue(defaults.setAll(fields), FaultRule.class);
  }

  private static ObjectNode parseFields(byte[] json) {
    if (JSON.readTree(json) instanceof ObjectNode fields
        && fields.valueStream().allMatch(value -> value.isValueNode() && !value.isNull())) {
      return fields;
    }
    throw new IllegalArgumentException(
        "the body must be a JSON object of numbers, strings and booleans");
  }

  private static S3Response createResponse(int status, Object body) {
    return S3Response.ofText(status, "application/json", JSON.writeValueAsString(body));
  }
}
