package io.roost.writer.service;

import static java.util.Objects.requireNonNull;

import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.roost.protocol.Arguments;
import io.roost.protocol.RoostException;
import io.roost.server.AccessToken;
import io.roost.server.HttpResponses;
import io.roost.server.QueryParameters;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.OutcomeUnknownException;
import io.roost.writer.IdSource;
import io.roost.writer.LoadPreview;
import io.roost.writer.LoadRequest;
import io.roost.writer.SegmentChange;
import io.roost.writer.SegmentLoader;
import io.roost.writer.input.Input;
import io.roost.writer.input.InputOptions;
import io.roost.writer.input.TextOptions;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JsonGenerator;

/** The writer's HTTP endpoints. Blocking and thread-safe. */
final class WriterApi {
  static final List<String> PUBLISH_PARAMETERS =
      List.of(
          "format",
          "column",
          "header",
          "delimiter",
          "quoting",
          "skip_lines",
          "base",
          "load_id",
          "mode",
          "expect_rows",
          "allow_empty",
          "override_policy",
          "dry_run",
          "source");

  private static final Logger LOGGER = LoggerFactory.getLogger(WriterApi.class);
  private static final String SEGMENT_PATH_PREFIX = "/v1/segments/";
  private static final Map<String, String> PARAMETERS_BY_OPTION =
      Map.ofEntries(
          Map.entry("--allow-empty", "allow_empty=true"),
          Map.entry("--override-policy", "override_policy=true"),
          Map.entry("--expect-rows", "expect_rows"),
          Map.entry("--column", "column=NAME"),
          Map.entry("--header", "header=true"),
          Map.entry("--no-header", "header=false"),
          Map.entry("--delimiter", "delimiter=CHARACTER"),
          Map.entry("--quoting ", "quoting="),
          Map.entry("--skip-lines ", "skip_lines="),
          Map.entry("--base 0", "base=0"),
          Map.entry("--format ", "format="));
  private static final Pattern OPTION =
      Pattern.compile("(?<= )(" + String.join("|", PARAMETERS_BY_OPTION.keySet()) + ")");

  private final AccessToken token;
  private final SegmentLoader loader;
  private final LoadAdmission admission;
  private final Maintenance maintenance;
  private final WriterMetrics metrics;

  WriterApi(
      AccessToken token,
      SegmentLoader loader,
      LoadAdmission admission,
      Maintenance maintenance,
      WriterMetrics metrics) {
    this.token = token;
    this.loader = loader;
    this.admission = admission;
    this.maintenance = maintenance;
    this.metrics = metrics;
  }

  /** Passes one response to {@code responder}. A load counts as active until then. */
  void serveRequest(HttpRequest request, InputStream body, Consumer<FullHttpResponse> responder) {
    boolean isAdmitted = false;
    try {
      if (request.decoderResult().isFailure()) {
        throw Arguments.createError("The HTTP request line or headers are malformed or too long");
      }
      var parameters = new QueryParameters(request.uri());
      if (!List.of("/healthz", "/readyz").contains(parameters.getPath())) {
        token.authenticate(request);
      }
      if (request.method().equals(HttpMethod.PUT)
          && parameters.getPath().startsWith(SEGMENT_PATH_PREFIX)) {
        checkFraming(request);
        LoadRequest load = parseLoad(parameters, createInput(request, body));
        boolean isDryRun = parseFlag(parameters, "dry_run");
        admission.admitLoad();
        isAdmitted = true;
        responder.accept(isDryRun ? previewSegment(load) : publishSegment(load));
      } else {
        responder.accept(serveMonitoring(request.method(), parameters.getPath()));
      }
    } catch (RuntimeException | Error failure) {
      responder.accept(reportFailure(RoostException.from(failure)));
    } finally {
      if (isAdmitted) {
        admission.finishLoad();
      }
    }
  }

  private FullHttpResponse serveMonitoring(HttpMethod method, String path) {
    return switch ((method.equals(HttpMethod.HEAD) ? HttpMethod.GET : method) + " " + path) {
      case "GET /healthz" ->
          HttpResponses.createJson(json -> json.writeStringProperty("status", "alive"));
      case "GET /readyz" -> {
        admission.checkNotDraining();
        maintenance.checkStore();
        yield HttpResponses.createJson(json -> json.writeStringProperty("status", "ready"));
      }
      case "GET /metrics" ->
          HttpResponses.create(
              HttpResponseStatus.OK, PrometheusTextFormatWriter.CONTENT_TYPE, metrics.renderText());
      default ->
          throw Arguments.createError(
              "A writer has no endpoint "
                  + Arguments.quoteValue(method + " " + path)
                  + "; publish with PUT /v1/segments/NAME");
    };
  }

  private FullHttpResponse publishSegment(LoadRequest load) {
    long startNanos = System.nanoTime();
    VersionRecord record = loader.publishSegment(load);
    metrics.publishDuration.observe((System.nanoTime() - startNanos) / 1e9);
    LOGGER.info(
        "Published {}@{} with {} ids", record.segment(), record.version(), record.getCardinality());
    return HttpResponses.createJson(json -> {
      json.writeStringProperty("segment", record.segment());
      json.writeNumberProperty("version", record.version());
      json.writeNumberProperty("cardinality", record.getCardinality());
    });
  }

  private FullHttpResponse previewSegment(LoadRequest load) {
    LoadPreview preview = loader.previewSegment(load);
    if (preview.refusal() != null) {
      throw preview.refusal();
    }
    return HttpResponses.createJson(
        json -> preview.getFields().forEach((name, value) -> writeField(json, name, value)));
  }

  private static void writeField(JsonGenerator json, String name, Object value) {
    switch (value) {
      case Long number -> json.writeNumberProperty(name, number);
      case List<?> ids -> {
        json.writeArrayPropertyStart(name);
        ids.forEach(id -> json.writeNumber((long) (Long) id));
        json.writeEndArray();
      }
      default -> json.writeStringProperty(name, value.toString());
    }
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

  /** Refuses a request whose body would be read as less than the client meant to send. */
  private static void checkFraming(HttpRequest request) {
    if (!HttpUtil.isContentLengthSet(request) && !HttpUtil.isTransferEncodingChunked(request)) {
      throw Arguments.createError("The request needs Content-Length or Transfer-Encoding: chunked");
    }
    if (request.headers().contains(HttpHeaderNames.CONTENT_RANGE)) {
      throw Arguments.createError("Content-Range is not supported; send the whole input");
    }
  }

  private static Input createInput(HttpRequest request, InputStream body) {
    String name = "request body";
    return HttpHeaderValues.APPLICATION_X_WWW_FORM_URLENCODED.contentEqualsIgnoreCase(
            HttpUtil.getMimeType(request))
        ? Input.ofFormData(name, body)
        : Input.ofStream(name, body);
  }

  private static InputOptions parseInputOptions(QueryParameters parameters) {
    return InputOptions.parse(parameters.getOptional("format"), parameters.getOptional("column"))
        .withText(
            TextOptions.parse(
                parameters.getOptional("header") == null ? null : parseFlag(parameters, "header"),
                parameters.getOptional("delimiter"),
                parameters.getOptional("quoting"),
                Objects.requireNonNullElse(parseCount(parameters, "skip_lines"), 0L)));
  }

  private static LoadRequest parseLoad(QueryParameters parameters, Input input) {
    parameters.allowOnly(PUBLISH_PARAMETERS);
    IdSource source = IdSource.of(List.of(input), parseInputOptions(parameters));
    String mode = Objects.requireNonNullElse(parameters.getOptional("mode"), "replace");
    SegmentChange change =
        switch (mode) {
          case "replace" -> new SegmentChange.Replace(source);
          case "add" -> new SegmentChange.Update(source, null);
          case "remove" -> new SegmentChange.Update(null, source);
          default ->
              throw Arguments.createError(
                  "mode must be replace, add or remove, got " + Arguments.quoteValue(mode));
        };
    var options =
        new LoadOptions(
            parseCount(parameters, "base"),
            parameters.getOptional("load_id"),
            Objects.requireNonNullElse(parameters.getOptional("source"), "http"),
            mode.equals("replace") ? Map.of() : Map.of("mode", mode),
            parseFlag(parameters, "allow_empty"),
            parseFlag(parameters, "override_policy"));
    return new LoadRequest(
        parameters.getPath().substring(SEGMENT_PATH_PREFIX.length()),
        change,
        options,
        parseCount(parameters, "expect_rows"));
  }

  private static @Nullable Long parseCount(QueryParameters parameters, String name) {
    String text = parameters.getOptional(name);
    return text == null ? null : Arguments.parseDecimal(name, text, 0, Long.MAX_VALUE);
  }

  private static boolean parseFlag(QueryParameters parameters, String name) {
    String text = parameters.getOptional(name);
    if (text != null && !text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
      throw Arguments.createError(
          name + " must be true or false, got " + Arguments.quoteValue(text));
    }
    return Boolean.parseBoolean(text);
  }
}
