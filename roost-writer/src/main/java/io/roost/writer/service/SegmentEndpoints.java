package io.roost.writer.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.roost.protocol.Arguments;
import io.roost.protocol.SegmentNames;
import io.roost.server.QueryParameters;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.admin.StoreInspector;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.IdUpdate;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.LoadOrigin;
import io.roost.storage.publish.Publisher;
import io.roost.storage.publish.StartQuery;
import io.roost.storage.store.ObjectStore;
import io.roost.writer.IdSource;
import io.roost.writer.LoadPreview;
import io.roost.writer.LoadRequest;
import io.roost.writer.Permits;
import io.roost.writer.QueryLoad;
import io.roost.writer.SegmentChange;
import io.roost.writer.SegmentLoader;
import io.roost.writer.SegmentQueues;
import io.roost.writer.input.Input;
import io.roost.writer.input.InputIds;
import io.roost.writer.input.InputOptions;
import io.roost.writer.input.InputReader;
import io.roost.writer.input.TextOptions;
import java.io.InputStream;
import java.math.BigDecimal;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The writer's endpoints under {@code /v1/segments}. Blocking and thread-safe. */
final class SegmentEndpoints {
  private static final Logger LOGGER = LoggerFactory.getLogger(SegmentEndpoints.class);
  private static final Pattern PATH = Pattern.compile("/v1/segments/([^/]*)(/[^/]+)?");
  private static final int MAX_SMALL_ADDITION_LENGTH = 16 << 10;
  private static final int MAX_JSON_LENGTH = 384 << 10;
  private static final int MAX_HISTORY_LIMIT = 1000;

  /** 35 years. A greater age selects the same version, and would overflow in nanoseconds. */
  private static final long MAX_AGE_MILLIS = 1L << 40;

  /**
   * A request whose segment name and parameter names are valid.
   *
   * @param digest covers the method and the URI. A handler adds the body.
   */
  record Call(
      Route route,
      String segment,
      HttpRequest request,
      QueryParameters parameters,
      InputStream body,
      MessageDigest digest,
      Caller caller,
      PolicyChangeCheck policyChangeCheck,
      SegmentQueues.Entry queueEntry) {
    /** Returns whether the load keeps its arrival order among the segment's updates. */
    boolean isQueued() {
      return switch (route.kind()) {
        case UPLOAD ->
            !getMode().equals("replace")
                && parameters.getOptional("base") == null
                && !getFlag("dry_run");
        case QUEUED -> true;
        case SMALL, OTHER -> false;
      };
    }

    /** Returns whether the request needs little memory while it waits. */
    boolean isSmall() {
      return route.kind() == Route.Kind.SMALL
          || (getMode().equals("add")
              && isQueued()
              && HttpUtil.getContentLength(request, Long.MAX_VALUE) <= MAX_SMALL_ADDITION_LENGTH);
    }

    /** Returns the fields of the response. */
    Map<String, ?> invokeHandler() {
      if (route.kind() == Route.Kind.QUEUED) {
        // The request is enqueued when its body ends.
        String content = new String(readSmallBody(body), UTF_8).strip();
        if (!content.isEmpty() && !content.equals("{}")) {
          throw Arguments.createError(
              "A rollback or deletion takes query parameters, but no body. To remove ids, use PUT with mode=remove");
        }
      }
      return route.handler().apply(this);
    }

    private String getMode() {
      return Objects.requireNonNullElse(parameters.getOptional("mode"), "replace");
    }

    private @Nullable Long getCount(String name) {
      String text = parameters.getOptional(name);
      return text == null ? null : Arguments.parseDecimal(name, text, 0, Long.MAX_VALUE);
    }

    private boolean getFlag(String name) {
      String text = parameters.getOptional(name);
      if (text != null && !text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
        throw Arguments.createError(
            name + " must be true or false, got " + Arguments.quoteValue(text));
      }
      return Boolean.parseBoolean(text);
    }

    private LoadOptions getLoadOptions() {
      return new LoadOptions(
          getCount("base"),
          getCount("start_version"),
          parameters.getOptional("load_id"),
          Objects.requireNonNullElse(parameters.getOptional("source"), "http"),
          Map.of(),
          getFlag("allow_empty"),
          getFlag("override_policy"),
          getFlag("allow_removals"),
          new LoadOrigin(
              caller.getArrivalNanos(),
              System.nanoTime(),
              getFlag("dry_run"),
              getCallerCheck(),
              (_, undoesRollback) -> {
                if (undoesRollback) {
                  caller.checkConnection();
                }
              },
              false));
    }

    private Runnable getCallerCheck() {
      if (getMode().equals("add")) {
        return () -> {};
      }
      if (isDroppedAfterClose()) {
        return caller::checkConnection;
      }
      return () -> {
        if (parameters.getOptional("base") == null) {
          caller.checkSession();
        }
        policyChangeCheck.checkCaller(segment, caller);
      };
    }

    /** Returns whether the request must not commit after its caller has closed the connection. */
    boolean isDroppedAfterClose() {
      return request.method().equals(HttpMethod.PATCH)
          || (isQueued() && !getMode().equals("add") && parameters.getOptional("base") == null);
    }

    /** Returns whether only {@link UnansweredRequests} can recognize a copy of the request. */
    boolean needsMarker() {
      return !request.method().equals(HttpMethod.GET)
          && route.parameterNames().contains("load_id")
          && parameters.getOptional("load_id") == null
          && !getFlag("dry_run");
    }

    /** Returns whether the load is an addition that never conflicts. */
    private boolean isPlainAddition() {
      return getMode().equals("add") && parameters.getOptional("base") == null;
    }
  }

  /** An endpoint and the query parameters that it accepts. */
  record Route(Kind kind, Function<Call, Map<String, ?>> handler, List<String> parameterNames) {
    /** How requests are admitted and ordered. For an upload, its parameters decide. */
    enum Kind {
      UPLOAD,
      QUEUED,
      SMALL,
      OTHER
    }

    static Route ofLoad(
        Kind kind, Function<Call, Map<String, ?>> handler, String... parameterNames) {
      return new Route(
          kind,
          handler,
          Stream.concat(
                  Stream.of(parameterNames),
                  Stream.of("base", "start_version", "load_id", "override_policy", "source"))
              .toList());
    }
  }

  /** By method and OpenAPI path. */
  final Map<String, Route> routes =
      Map.of(
          "PUT /v1/segments/{name}",
          Route.ofLoad(
              Route.Kind.UPLOAD,
              this::publishBody,
              "format",
              "column",
              "header",
              "delimiter",
              "quoting",
              "skip_lines",
              "no_totals",
              "mode",
              "expect_rows",
              "allow_empty",
              "allow_removals",
              "dry_run"),
          "DELETE /v1/segments/{name}",
          Route.ofLoad(Route.Kind.QUEUED, this::deleteSegment),
          "POST /v1/segments/{name}/freeze",
          Route.ofLoad(
              Route.Kind.OTHER,
              this::freezeQuery,
              "expect_rows",
              "allow_empty",
              "allow_removals",
              "dry_run"),
          "POST /v1/segments/{name}/rollback",
          Route.ofLoad(Route.Kind.QUEUED, this::rollBackSegment, "version"),
          "GET /v1/segments/{name}/version",
          new Route(
              Route.Kind.SMALL,
              this::readVersion,
              List.of("age_ms", "min_version", "max_version", "load_id", "mode")),
          "GET /v1/segments/{name}/history",
          new Route(Route.Kind.OTHER, this::readHistory, List.of("limit", "cursor")),
          "GET /v1/segments/{name}/policy",
          new Route(Route.Kind.OTHER, this::updatePolicy, List.of()),
          "PATCH /v1/segments/{name}/policy",
          new Route(
              Route.Kind.OTHER,
              this::updatePolicy,
              List.of("max_removed_share", "retention_seconds")));

  private final HistoryBudget historyBudget = new HistoryBudget();
  private final ObjectStore store;
  private final Publisher publisher;
  private final SegmentLoader loader;
  private final UnansweredRequests unansweredRequests;
  private final PolicyChangeCheck policyChangeCheck;
  private final WriterMetrics metrics;
  private final Duration waitTimeout;

  /** Small additions do not count toward {@code --max-loads}, but each parser has its buffers. */
  private final Semaphore smallParserPermits = new Semaphore(32, true);

  /** The additions of one batch share a record, which is logged once. */
  private final AtomicReference<@Nullable VersionRecord> lastLoggedRecord = new AtomicReference<>();

  SegmentEndpoints(
      ObjectStore store,
      Publisher publisher,
      UnansweredRequests unansweredRequests,
      WriterMetrics metrics,
      Duration waitTimeout) {
    this.store = store;
    this.publisher = publisher;
    this.loader = new SegmentLoader(publisher, metrics.rows::inc, waitTimeout);
    this.unansweredRequests = unansweredRequests;
    this.policyChangeCheck = new PolicyChangeCheck(store);
    this.metrics = metrics;
    this.waitTimeout = waitTimeout;
    metrics.registerCallback(
        "queued_loads",
        "Loads that wait for earlier loads of their segment",
        loader::getQueuedCount);
  }

  /** Returns null if no route matches. */
  @Nullable Call matchRequest(
      HttpRequest request, QueryParameters parameters, InputStream body, Caller caller) {
    Matcher path = PATH.matcher(parameters.getPath());
    Route route =
        path.matches()
            ? routes.get(
                request.method()
                    + " /v1/segments/{name}"
                    + Objects.requireNonNullElse(path.group(2), ""))
            : null;
    if (route == null) {
      return null;
    }
    parameters.allowOnly(route.parameterNames());
    String segment = SegmentNames.checkName(path.group(1));
    MessageDigest digest = BodyDigests.createDigest("SHA-256");
    digest.update((request.method() + " " + request.uri() + "\n").getBytes(UTF_8));
    return new Call(
        route,
        segment,
        request,
        parameters,
        BodyDigests.verifyBody(request.headers(), body),
        digest,
        caller,
        policyChangeCheck,
        loader.createQueueEntry(segment));
  }

  private Map<String, ?> publishBody(Call call) {
    checkFraming(call.request());
    Function<InputStream, IdSource> parser = createParser(call);
    String mode = call.getMode();
    Function<IdSource, SegmentChange> change =
        switch (mode) {
          case "replace" -> SegmentChange.Replace::new;
          case "add" -> source -> new SegmentChange.Update(source, null);
          case "remove" -> source -> new SegmentChange.Update(null, source);
          default ->
              throw Arguments.createError(
                  "mode must be replace, add or remove, got " + Arguments.quoteValue(mode));
        };
    Long rowCount = call.getCount("expect_rows");
    LoadOptions requested =
        mode.equals("replace")
            ? call.getLoadOptions()
            : call.getLoadOptions().withNote("mode", mode);
    boolean hasAdditionMarker = call.needsMarker() && call.isPlainAddition();
    var marker = unansweredRequests.createAddition(call.segment(), call.caller());
    LoadOptions started =
        call.isPlainAddition() ? requested : publisher.startLoad(call.segment(), requested);
    LoadOptions options = hasAdditionMarker ? marker.addCheck(started) : started;
    Function<IdSource, Map<String, ?>> load =
        source ->
            executeLoad(
                call, new LoadRequest(call.segment(), change.apply(source), options, rowCount));
    if (hasAdditionMarker) {
      return marker.runLoad(() ->
          load.apply(listener -> {
            InputIds input =
                SpooledBody.parseBody(
                    new DigestInputStream(call.body(), call.digest()),
                    content -> parser.apply(content).readIds(listener));
            // The marker keeps the ids, in the form that the update does not copy.
            input = new InputIds(IdUpdate.encodeIds(input.ids()), input.rowCount());
            marker.claimRequest(call.digest().digest(), input.ids());
            return input;
          }));
    }
    // A load whose id depends on its body begins after it. Any other may be refused before it.
    return call.needsMarker()
        ? SpooledBody.parseBody(
            new DigestInputStream(call.body(), call.digest()), parser.andThen(load))
        : load.apply(listener ->
            SpooledBody.parseBody(call.body(), content -> parser.apply(content).readIds(listener)));
  }

  private Map<String, ?> freezeQuery(Call call) {
    LoadOptions options = publisher.startLoad(call.segment(), call.getLoadOptions());
    return executeLoad(
        call,
        QueryLoad.createRequest(
            store,
            publisher,
            call.segment(),
            parseQuery(new DigestInputStream(call.body(), call.digest())),
            options,
            call.getCount("expect_rows")));
  }

  private Map<String, ?> deleteSegment(Call call) {
    return reportPublish(
        call,
        publisher.startLoad(call.segment(), call.getLoadOptions()),
        _ -> true,
        options -> loader.deleteSegment(call.queueEntry(), options));
  }

  private Map<String, ?> rollBackSegment(Call call) {
    long version =
        Arguments.parseDecimal(
            "version", call.parameters().getRequired("version"), 1, Long.MAX_VALUE);
    return reportPublish(
        call,
        publisher.startLoad(call.segment(), call.getLoadOptions()),
        _ -> true,
        options -> loader.rollBackSegment(call.queueEntry(), version, options));
  }

  private Map<String, ?> readVersion(Call call) {
    QueryParameters parameters = call.parameters();
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("segment", call.segment());
    if (call.route().parameterNames().stream()
        .map(parameters::getOptional)
        .allMatch(Objects::isNull)) {
      fields.put("version", publisher.readVersion(call.segment()));
      return fields;
    }
    long ageMillis = Math.min(parameters.getLong("age_ms", 0, Long.MAX_VALUE, 0), MAX_AGE_MILLIS);
    StartQuery.Result start =
        publisher.readStartVersion(
            call.segment(),
            new StartQuery(
                call.caller().getArrivalNanos() - TimeUnit.MILLISECONDS.toNanos(ageMillis),
                parameters.getLong("min_version", 0, Long.MAX_VALUE, 0),
                parameters.getLong("max_version", 0, Long.MAX_VALUE, Long.MAX_VALUE),
                call.isPlainAddition(),
                call.getLoadOptions().loadId()));
    fields.put("version", start.version());
    fields.put("age_ms", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start.sentNanos()));
    return fields;
  }

  private Map<String, ?> readHistory(Call call) {
    List<StoreInspector.HistoryEntry> entries =
        historyBudget.runRead(onRecord ->
            new StoreInspector(store, StorageEnvironment.SYSTEM)
                .readHistory(
                    call.segment(),
                    (int) call.parameters().getLong("limit", 1, MAX_HISTORY_LIMIT, 100),
                    call.parameters().getLong("cursor", 1, Long.MAX_VALUE, Long.MAX_VALUE),
                    onRecord));
    long nextVersion = entries.getLast().record().version() - 1;
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("history", entries.stream().map(StoreInspector.HistoryEntry::getFields).toList());
    fields.put("next_cursor", nextVersion == 0 ? null : Long.toString(nextVersion));
    return fields;
  }

  private Map<String, ?> updatePolicy(Call call) {
    Double share = parseShare(call.parameters().getOptional("max_removed_share"));
    Long seconds = call.getCount("retention_seconds");
    Duration retention = seconds == null ? null : Duration.ofSeconds(seconds);
    if (share == null && retention == null) {
      if (call.request().method().equals(HttpMethod.PATCH)
          && readSmallBody(call.body()).length > 0) {
        throw Arguments.createError(
            "max_removed_share and retention_seconds must be query parameters, not in the body");
      }
      return publisher.readPolicy(call.segment()).getFields(call.segment());
    }
    return publisher
        .updatePolicy(
            call.segment(),
            policy -> {
              SegmentPolicy changed = policy.withChanges(share, retention);
              if (!changed.equals(policy)) {
                // A caller that has left may have set a later policy through another writer.
                call.caller().checkConnection();
              }
              return changed;
            })
        .getFields(call.segment());
  }

  private Map<String, ?> executeLoad(Call call, LoadRequest load) {
    if (!call.getFlag("dry_run")) {
      return reportPublish(
          call,
          load.options(),
          load.change()::matchesSourceVersions,
          options -> loader.publishInOrder(load.withOptions(options), call.queueEntry()));
    }
    LoadPreview preview = loader.previewSegment(load, true);
    if (preview.refusal() != null) {
      throw preview.refusal();
    }
    return preview.getFields();
  }

  private Map<String, ?> reportPublish(
      Call call,
      LoadOptions started,
      Predicate<VersionRecord> hasSameSources,
      Function<LoadOptions, VersionRecord> load) {
    long startNanos = System.nanoTime();
    VersionRecord record =
        call.needsMarker() && !call.isPlainAddition()
            ? unansweredRequests.publishOnce(
                new UnansweredRequests.Request(
                    call.segment(), call.digest().digest(), hasSameSources, call.caller()),
                started,
                load)
            : load.apply(started);
    metrics.publishDuration.observe((System.nanoTime() - startNanos) / 1e9);
    if (!record.equals(lastLoggedRecord.getAndSet(record))) {
      LOGGER.info(
          "Published {}@{} with {} ids",
          record.segment(),
          record.version(),
          record.getCardinality());
    }
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("segment", record.segment());
    fields.put("version", record.version());
    fields.put("cardinality", record.getCardinality());
    return fields;
  }

  /** Refuses a request whose body would be read as less than the client meant to send. */
  private static void checkFraming(HttpRequest request) {
    if (!HttpUtil.isContentLengthSet(request) && !HttpUtil.isTransferEncodingChunked(request)) {
      throw Arguments.createError("The request needs Content-Length or Transfer-Encoding: chunked");
    }
    if (request.headers().contains(HttpHeaderNames.CONTENT_RANGE)) {
      throw Arguments.createError("Content-Range is not supported; send the whole input");
    }
    Arguments.checkRange(
        "Content-Length", HttpUtil.getContentLength(request, 0L), 0, SpooledBody.MAX_LENGTH);
  }

  /** Returns the parser of a body that has been received whole. */
  private Function<InputStream, IdSource> createParser(Call call) {
    QueryParameters parameters = call.parameters();
    InputOptions options =
        InputOptions.parse(parameters.getOptional("format"), parameters.getOptional("column"))
            .withText(
                TextOptions.parse(
                        parameters.getOptional("header") == null ? null : call.getFlag("header"),
                        parameters.getOptional("delimiter"),
                        parameters.getOptional("quoting"),
                        Objects.requireNonNullElse(call.getCount("skip_lines"), 0L))
                    .withNoTotals(call.getFlag("no_totals")));
    boolean isFormData =
        HttpHeaderValues.APPLICATION_X_WWW_FORM_URLENCODED.contentEqualsIgnoreCase(
            HttpUtil.getMimeType(call.request()));
    boolean needsPermit = call.isSmall();
    return content ->
        listener -> {
          String name = "request body";
          Input input =
              isFormData ? Input.ofFormData(name, content) : Input.ofStream(name, content);
          if (needsPermit) {
            Permits.acquirePermits(smallParserPermits, 1, waitTimeout, "a parser");
          }
          try {
            return InputReader.readInputs(List.of(input), options, listener);
          } finally {
            smallParserPermits.release(needsPermit ? 1 : 0);
          }
        };
  }

  private static byte[] readSmallBody(InputStream body) {
    byte[] content = SpooledBody.readBytes(body, MAX_JSON_LENGTH + 1);
    if (content.length > MAX_JSON_LENGTH) {
      throw Arguments.createError("The body has more than " + MAX_JSON_LENGTH + " bytes");
    }
    return content;
  }

  private static String parseQuery(InputStream body) {
    byte[] content = readSmallBody(body);
    try {
      JsonNode json =
          JsonMapper.shared()
              .reader()
              .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
              .readTree(content);
      if (json.size() != 1 || !json.path("q").isString()) {
        throw Arguments.createError("The body must be {\"q\": EXPRESSION}");
      }
      return json.path("q").asString();
    } catch (JacksonException failure) {
      throw Arguments.createError("The body is not valid JSON: " + failure.getOriginalMessage());
    }
  }

  private static @Nullable Double parseShare(@Nullable String text) {
    try {
      return text == null ? null : new BigDecimal(text).doubleValue();
    } catch (NumberFormatException _) {
      throw Arguments.createError("max_removed_share must be a number from 0 to 1");
    }
  }
}
