package io.roost.writer.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Principal;
import io.roost.protocol.RoostException;
import io.roost.server.AccessToken;
import io.roost.server.HttpResponses;
import io.roost.server.QueryParameters;
import io.roost.storage.StoreIdentity;
import io.roost.storage.VirtualThreads;
import io.roost.storage.publish.OutcomeUnknownException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.json.JsonMapper;

/** Authenticates and admits the writer's requests, and reports their errors. Thread-safe. */
final class WriterApi {
  private static final Logger LOGGER = LoggerFactory.getLogger(WriterApi.class);
  private static final Principal ANONYMOUS = new Principal("", Map.of());
  private static final List<String> PROBE_PATHS = List.of("/healthz", "/readyz");
  private static final Map<String, String> PARAMETERS_BY_OPTION =
      Map.ofEntries(
          Map.entry("--allow-empty", "allow_empty=true"),
          Map.entry("--allow-removals", "allow_removals=true"),
          Map.entry("--add ", "mode=add "),
          Map.entry("--override-policy", "override_policy=true"),
          Map.entry("--expect-rows", "expect_rows"),
          Map.entry("--column", "column=NAME"),
          Map.entry("--header", "header=true"),
          Map.entry("--no-header", "header=false"),
          Map.entry("--delimiter", "delimiter=CHARACTER"),
          Map.entry("--quoting ", "quoting="),
          Map.entry("--skip-lines ", "skip_lines="),
          Map.entry("--no-totals", "no_totals=true"),
          Map.entry("--base 0", "base=0"),
          Map.entry("--format ", "format="));
  private static final Pattern OPTION =
      Pattern.compile("(?<= )(" + String.join("|", PARAMETERS_BY_OPTION.keySet()) + ")");

  private final AccessToken token;
  private final ForwardedTokens forwardedTokens;
  private final StoreIdentity storeIdentity;
  private final IdentityCheckingStore store;
  private final SegmentEndpoints endpoints;
  private final UpdateRouter router;
  private final LoadAdmission admission;
  private final Maintenance maintenance;
  private final WriterMetrics metrics;

  WriterApi(
      AccessToken token,
      StoreIdentity storeIdentity,
      IdentityCheckingStore store,
      SegmentEndpoints endpoints,
      UpdateRouter router,
      LoadAdmission admission,
      Maintenance maintenance,
      WriterMetrics metrics) {
    this.token = token;
    this.forwardedTokens = new ForwardedTokens(token, router.writerId);
    this.storeIdentity = storeIdentity;
    this.store = store;
    this.endpoints = endpoints;
    this.router = router;
    this.admission = admission;
    this.maintenance = maintenance;
    this.metrics = metrics;
  }

  /**
   * Admits {@code request} on the event loop, and serves it on a virtual thread. It passes one
   * response to {@code responder}.
   */
  void startRequest(
      HttpRequest request, RequestBody body, Caller caller, Consumer<FullHttpResponse> responder) {
    Consumer<FullHttpResponse> identifiedResponder = responder;
    try {
      if (request.decoderResult().isFailure()) {
        throw Arguments.createError("The HTTP request line or headers are malformed or too long");
      }
      var parameters = new QueryParameters(request.uri());
      Principal principal = ANONYMOUS;
      String selectedId = null;
      if (!PROBE_PATHS.contains(parameters.getPath())) {
        forwardedTokens.restoreToken(request, caller.getLocalAddress());
        principal = token.authenticate(request);
        if (storeIdentity.isPending() && parameters.getPath().startsWith("/v1/")) {
          throw StoreIdentity.createPendingError();
        }
        String clientId = HttpResponses.getClientStoreId(request);
        String storeId = storeIdentity.selectId(clientId);
        identifiedResponder =
            response -> {
              HttpResponses.addStoreId(response, storeId);
              responder.accept(response);
            };
        StoreIdentity.checkClientId(clientId, storeId);
        selectedId = storeId;
      }
      startCall(request, parameters, body, caller, principal, selectedId, identifiedResponder);
    } catch (RuntimeException failure) {
      identifiedResponder.accept(reportFailure(RoostException.from(failure)));
    }
  }

  private void startCall(
      HttpRequest request,
      QueryParameters parameters,
      RequestBody body,
      Caller caller,
      Principal principal,
      @Nullable String storeId,
      Consumer<FullHttpResponse> responder) {
    Supplier<Principal> currentPrincipal =
        () -> {
          storeIdentity.checkCurrentId(storeId);
          return token.authenticate(request);
        };
    SegmentRequest call =
        endpoints.matchRequest(request, parameters, body, caller, currentPrincipal);
    if (call == null) {
      // A probe does not block, and a new thread would wait for those of all earlier requests.
      Executor executor =
          PROBE_PATHS.contains(parameters.getPath()) ? Runnable::run : VirtualThreads::startThread;
      executor.execute(() ->
          responder.accept(
              createResponse(
                  () -> serveMonitoring(request.method(), parameters.getPath(), principal))));
      return;
    }
    call.checkRights();
    boolean isSmall = call.isSmall();
    admission.admitLoad(isSmall);
    VirtualThreads.startThread(() -> {
      try {
        responder.accept(
            createResponse(() -> router.serveRequest(call, local -> serveCall(local, storeId))));
      } finally {
        admission.finishLoad(isSmall);
      }
    });
  }

  private FullHttpResponse createResponse(Supplier<FullHttpResponse> handler) {
    try {
      return handler.get();
    } catch (RuntimeException | Error failure) {
      return reportFailure(RoostException.from(failure));
    }
  }

  private FullHttpResponse serveCall(SegmentRequest call, @Nullable String storeId) {
    Map<String, ?> fields;
    try {
      fields = call.route().handler().apply(call);
    } catch (RoostException failure) {
      if (!failure.getCode().isRetryable() && failure.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
        store.checkSegment(call.segment(), storeId); // Another store's refusal is not final.
      }
      throw failure;
    }
    store.checkSegment(call.segment(), storeId);
    String json = JsonMapper.shared().writeValueAsString(fields) + "\n";
    return HttpResponses.create(
        HttpResponseStatus.OK, HttpHeaderValues.APPLICATION_JSON, json.getBytes(UTF_8));
  }

  private FullHttpResponse serveMonitoring(HttpMethod method, String path, Principal principal) {
    return switch ((method.equals(HttpMethod.HEAD) ? HttpMethod.GET : method) + " " + path) {
      case "GET /healthz" ->
          HttpResponses.createJson(json -> json.writeStringProperty("status", "alive"));
      case "GET /readyz" -> {
        admission.checkNotDraining();
        maintenance.checkStore();
        if (storeIdentity.getIds().isEmpty()) {
          throw StoreIdentity.createPendingError();
        }
        FullHttpResponse response =
            HttpResponses.createJson(json -> json.writeStringProperty("status", "ready"));
        response.headers().add(PeerWriter.WRITER_ID_HEADER, router.writerId);
        yield response;
      }
      case "GET /metrics" -> {
        principal.checkMonitoring();
        yield HttpResponses.create(
            HttpResponseStatus.OK, PrometheusTextFormatWriter.CONTENT_TYPE, metrics.renderText());
      }
      default ->
          throw Arguments.createError(
              "A writer has no endpoint "
                  + Arguments.quoteValue(method + " " + path)
                  + "; publish with PUT /v1/segments/NAME");
    };
  }

  private FullHttpResponse reportFailure(RoostException error) {
    metrics.errors.labelValues(error.getCode().getWireName()).inc();
    if (error.getCode().getHttpStatus() == HttpResponseStatus.INTERNAL_SERVER_ERROR.code()) {
      LOGGER.error("A request failed", error);
    }
    return HttpResponses.createError(
        renameOptions(error),
        json -> {
          if (error instanceof OutcomeUnknownException unknown) {
            json.writeNumberProperty("base", unknown.getBaseVersion());
            json.writeStringProperty("load_id", unknown.getLoadId());
          }
        });
  }

  /** The loader's messages name command-line options. */
  private static RoostException renameOptions(RoostException error) {
    String message =
        OPTION
            .matcher(error.getMessage())
            .replaceAll(match -> requireNonNull(PARAMETERS_BY_OPTION.get(match.group())));
    return new RoostException(
        error.getCode(), message, error.getRetryAfterMillis(), error.getVersions(), error);
  }
}
