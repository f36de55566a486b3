package io.roost.reader.http;

import static io.roost.server.HttpResponses.writeVersions;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.roost.protocol.Arguments;
import io.roost.protocol.Ids;
import io.roost.protocol.Principal;
import io.roost.protocol.RequestClass;
import io.roost.protocol.Right;
import io.roost.protocol.RoostException;
import io.roost.protocol.SegmentNames;
import io.roost.protocol.TaggedVersion;
import io.roost.query.version.PreparedExpression;
import io.roost.query.version.RequestedVersions;
import io.roost.query.version.VersionStatistics;
import io.roost.reader.service.ReaderServices;
import io.roost.reader.service.RequestMetrics.Operation;
import io.roost.server.HttpResponses;
import io.roost.server.QueryParameters;
import io.roost.storage.SegmentVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import tools.jackson.core.JsonGenerator;

/** Routes HTTP requests, and answers those that need no scan. All event loops share an instance. */
public final class HttpApi {
  private static final String SEGMENT_PATH_PREFIX = "/v1/segments/";
  private static final int DEFAULT_LIST_LIMIT = 100;
  private static final int MAX_LIST_LIMIT = 1000;

  private interface Handler {
    void handle(QueryParameters parameters, ReceivedRequest request, Exchange exchange);
  }

  /** An operation and the query parameters that it accepts. */
  private record Route(Handler handler, List<String> parameterNames) {
    Route(Handler handler, String... parameterNames) {
      this(handler, List.of(parameterNames));
    }
  }

  private final ReaderServices services;
  private final Map<String, Route> routes = new HashMap<>();

  public HttpApi(ReaderServices services) {
    this.services = services;
    var scans = new ScanEndpoints(services);
    routes.put(
        "GET /v1/contains",
        new Route(
            (query, _, exchange) -> exchange.getCheckEndpoint().checkId(query, exchange),
            "q",
            "id"));
    routes.put(
        "POST /v1/contains",
        new Route(
            (_, request, exchange) -> exchange.getCheckEndpoint().checkIds(request, exchange)));
    routes.put(
        "GET /v1/explain",
        new Route(
            (query, _, exchange) ->
                explainId(
                    query.getRequired("q"), Ids.parseId("id", query.getRequired("id")), exchange),
            "q",
            "id"));
    routes.put(
        "POST /v1/explain",
        new Route((_, request, exchange) -> {
          ContainsBody body = ContainsBody.parseSingleId(request.copyBody());
          explainId(body.expression(), body.ids()[0], exchange);
        }));
    routes.put(
        "GET /v1/count",
        new Route((query, _, exchange) -> scans.countMembers(query, exchange), "q", "from", "to"));
    routes.put(
        "GET /v1/members",
        new Route(
            (query, _, exchange) -> scans.listMembers(query, exchange),
            "q",
            "limit",
            "cursor",
            "from",
            "to"));
    routes.put(
        "GET /v1/export",
        new Route(
            (query, _, exchange) -> scans.exportMembers(query, exchange),
            "q",
            "format",
            "from",
            "to"));
    routes.put(
        "GET /v1/split",
        new Route(
            (query, _, exchange) -> scans.splitMembers(query, exchange),
            "q",
            "parts",
            "from",
            "to"));
    routes.put(
        "POST /v1/warm",
        new Route((_, request, exchange) ->
            new WarmEndpoint(services).warmOperands(request.copyBody(), exchange)));
    routes.put(
        "GET /v1/memberships",
        new Route(
            (query, _, exchange) ->
                new MembershipEndpoint(services).listMemberships(query, exchange),
            "id",
            "prefix",
            "limit",
            "cursor"));
    routes.put(
        "GET /v1/segments",
        new Route(
            (query, _, exchange) -> listSegments(query, exchange), "prefix", "limit", "cursor"));
    routes.put(
        "GET /v1/segments/{name}", new Route((query, _, exchange) -> getSegment(query, exchange)));
    routes.put(
        "GET /v1/top",
        new Route(
            (query, _, exchange) -> TopEndpoint.getTop(services, query, exchange), "by", "limit"));
    routes.put("GET /metrics", new Route((_, _, exchange) -> getMetrics(exchange)));
    routes.put("GET /healthz", new Route((_, _, exchange) -> sendStatus(exchange, "alive")));
    routes.put(
        "GET /readyz",
        new Route((query, _, exchange) -> getReadiness(query, exchange), "fail_open"));
  }

  /** Returns the query parameter names of each {@code METHOD path}. */
  public Map<String, List<String>> describeRoutes() {
    return routes.entrySet().stream()
        .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().parameterNames()));
  }

  void handleRequest(ReceivedRequest request, Exchange exchange) {
    try {
      var parameters = new QueryParameters(request.head().uri());
      String path = parameters.getPath();
      if (!path.equals("/healthz") && !path.equals("/readyz")) {
        exchange.validateHeaders(path.startsWith("/v1/"));
      }
      HttpMethod method = request.head().method();
      Route route =
          routes.get(
              (method.equals(HttpMethod.HEAD) ? "GET" : method.name())
                  + " "
                  + (path.startsWith(SEGMENT_PATH_PREFIX) ? SEGMENT_PATH_PREFIX + "{name}" : path));
      if (route == null) {
        throw Arguments.createError(
            "A reader has no endpoint " + Arguments.quoteValue(method + " " + path));
      }
      parameters.allowOnly(route.parameterNames());
      route.handler().handle(parameters, request, exchange);
    } catch (RuntimeException failure) {
      exchange.sendError(RoostException.from(failure));
    }
  }

  /** Answers the request that {@code matcher} has just matched. */
  void handleCheck(CheckRequestMatcher matcher, Exchange exchange) {
    try {
      exchange.validateHeaders(true);
      exchange.getCheckEndpoint().checkId(matcher, exchange);
    } catch (RuntimeException failure) {
      exchange.sendError(RoostException.from(failure));
    }
  }

  private void explainId(String expression, int id, Exchange exchange) {
    PreparedExpression prepared = exchange.prepareQuery(expression);
    exchange.sendJson(
        Operation.OTHER,
        services
            .checks()
            .explain(
                exchange.createContext(RequestClass.CHECK), prepared, RequestedVersions.NONE, id),
        (result, json) -> {
          json.writeBooleanProperty("member", result.member());
          json.writeObjectPropertyStart("operands");
          for (int index = 0; index < result.versions().getSegmentCount(); index++) {
            json.writeBooleanProperty(
                result.versions().getVersion(index).segment(), result.segmentMembers().get(index));
          }
          json.writeEndObject();
          writeVersions(json, result.versions().toMap());
        });
  }

  private void listSegments(QueryParameters parameters, Exchange exchange) {
    String prefix = Objects.requireNonNullElse(parameters.getOptional("prefix"), "");
    String cursor = Objects.requireNonNullElse(parameters.getOptional("cursor"), "");
    int limit = (int) parameters.getLong("limit", 1, MAX_LIST_LIMIT, DEFAULT_LIST_LIMIT);
    Principal principal = exchange.getPrincipal();
    respondInBackground(
        exchange,
        () -> {
          List<SegmentVersion> segments =
              principal.listReadable(
                  prefix,
                  cursor,
                  limit + 1,
                  services.resolver()::listSegments,
                  SegmentVersion::segment);
          return HttpResponses.createJson(json -> {
            json.writeArrayPropertyStart("segments");
            for (SegmentVersion segment : segments.subList(0, Math.min(limit, segments.size()))) {
              json.writeStartObject();
              writeSegment(segment, json);
              json.writeEndObject();
            }
            json.writeEndArray();
            json.writeStringProperty(
                "next_cursor", segments.size() > limit ? segments.get(limit - 1).segment() : null);
          });
        });
  }

  private void getSegment(QueryParameters parameters, Exchange exchange) {
    String segment = parameters.getPath().substring(SEGMENT_PATH_PREFIX.length());
    exchange.getPrincipal().checkRight(Right.READ, SegmentNames.checkName(segment));
    exchange.sendJson(
        Operation.OTHER, services.resolver().resolveSegment(segment), HttpApi::writeSegment);
  }

  private static void writeSegment(SegmentVersion segment, JsonGenerator json) {
    json.writeStringProperty("segment", segment.segment());
    json.writeNumberProperty("version", segment.version());
    json.writeStringProperty("version_tag", TaggedVersion.formatTag(segment.nonce()));
    json.writeNumberProperty("cardinality", segment.object().cardinality());
    json.writeNumberProperty("size_bytes", segment.object().length());
  }

  private void getMetrics(Exchange exchange) {
    exchange.getPrincipal().checkMonitoring();
    respondInBackground(
        exchange,
        () ->
            HttpResponses.create(
                HttpResponseStatus.OK,
                PrometheusTextFormatWriter.CONTENT_TYPE,
                services.monitor().renderMetrics()));
  }

  private void getReadiness(QueryParameters parameters, Exchange exchange) {
    if (parameters.getLong("fail_open", 0, 1, 0) == 0) {
      sendReadiness(exchange);
      return;
    }
    exchange.awaitResult(
        Operation.OTHER,
        services
            .monitor()
            .detectFleetOutage()
            .thenApply(isOutage -> {
              if (!isOutage) {
                services.monitor().checkReady();
              }
              return isOutage ? "stale" : "ready";
            }),
        status -> sendStatus(exchange, status));
  }

  private void sendReadiness(Exchange exchange) {
    services.monitor().checkReady();
    exchange.sendResponse(
        HttpResponses.createJson(json -> {
          json.writeStringProperty("status", "ready");
          if (services.monitor().isStoreEmpty()) {
            json.writeStringProperty("warning", VersionStatistics.EMPTY_STORE_WARNING);
          }
        }));
  }

  private static void sendStatus(Exchange exchange, String status) {
    exchange.sendResponse(
        HttpResponses.createJson(json -> json.writeStringProperty("status", status)));
  }

  private void respondInBackground(Exchange exchange, Supplier<FullHttpResponse> task) {
    exchange.awaitResult(
        Operation.OTHER,
        CompletableFuture.supplyAsync(task, services.background()),
        exchange::sendResponse);
  }
}
