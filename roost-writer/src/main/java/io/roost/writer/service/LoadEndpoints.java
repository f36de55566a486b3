package io.roost.writer.service;

import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpUtil;
import io.roost.protocol.Arguments;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.Expression;
import io.roost.protocol.RoostException;
import io.roost.protocol.TaggedVersion;
import io.roost.server.QueryParameters;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.LoadDroppedException;
import io.roost.storage.publish.LoadName;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.LoadOrigin;
import io.roost.storage.publish.OutcomeUnknownException;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ObjectStore;
import io.roost.writer.IdSource;
import io.roost.writer.LoadPreview;
import io.roost.writer.LoadRequest;
import io.roost.writer.Permits;
import io.roost.writer.QueryLoad;
import io.roost.writer.SegmentChange;
import io.roost.writer.SegmentLoader;
import io.roost.writer.input.Input;
import io.roost.writer.input.InputOptions;
import io.roost.writer.input.InputReader;
import io.roost.writer.input.TextOptions;
import java.io.InputStream;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.JsonNode;

/** The writer's endpoints that publish a version. Blocking and thread-safe. */
final class LoadEndpoints {
  private static final Logger LOGGER = LoggerFactory.getLogger(LoadEndpoints.class);
  private static final String UNEXPECTED_BODY_MESSAGE =
      "A rollback or deletion takes query parameters, but no body. To remove ids, use PUT with mode=remove";

  private final ObjectStore store;
  private final Publisher publisher;
  private final SegmentLoader loader;
  private final Preconditions preconditions;
  private final Refusals refusals;
  private final WriterMetrics metrics;
  private final Duration waitTimeout;

  /** Small additions do not count toward {@code --max-loads}, but each parser has its buffers. */
  private final Semaphore smallParserPermits = new Semaphore(32, true);

  /** The additions of one batch share a record, which is logged once. */
  private final AtomicReference<@Nullable VersionRecord> lastLoggedRecord = new AtomicReference<>();

  LoadEndpoints(
      ObjectStore store, Publisher publisher, WriterMetrics metrics, Duration waitTimeout) {
    this.store = store;
    this.publisher = publisher;
    this.loader = new SegmentLoader(publisher, metrics.rows::inc, waitTimeout);
    this.preconditions =
        new Preconditions(
            publisher, new MetadataReader(store, StorageEnvironment.SYSTEM.createRetrier()));
    this.refusals = new Refusals(publisher);
    this.metrics = metrics;
    this.waitTimeout = waitTimeout;
    metrics.registerCallback(
        "queued_loads",
        "Loads that wait for earlier loads of their segment",
        loader::getQueuedCount);
  }

  Map<String, ?> publishBody(SegmentRequest request) {
    checkFraming(request.head());
    Function<InputStream, IdSource> parser = createParser(request);
    String mode = request.getMode();
    Function<IdSource, SegmentChange> change =
        switch (mode) {
          case "replace" -> SegmentChange.Replace::new;
          case "add" -> source -> new SegmentChange.Update(source, null);
          case "remove" -> source -> new SegmentChange.Update(null, source);
          default ->
              throw Arguments.createError(
                  "mode must be replace, add or remove, got " + Arguments.quoteValue(mode));
        };
    Long rowCount = request.getCount("expect_rows");
    boolean isReplacement = mode.equals("replace");
    LoadOptions parsed = parseOptions(request, mode.equals("remove"));
    LoadOptions options =
        preconditions.checkLoad(
            request, isReplacement ? parsed : parsed.withNote("mode", mode), isReplacement);
    Function<IdSource, Map<String, ?>> load =
        source ->
            runLoad(
                request,
                "",
                options,
                resolved ->
                    executeLoad(
                        request,
                        new LoadRequest(
                            request.segment(), change.apply(source), resolved, rowCount)));
    // A load whose id depends on its body begins after it. Any other may be refused before it.
    return options.loadId() == null
        ? SpooledBody.parseBody(request.body(), parser.andThen(load))
        : load.apply(listener ->
            SpooledBody.parseBody(
                request.body(), content -> parser.apply(content).readIds(listener)));
  }

  Map<String, ?> freezeQuery(SegmentRequest request) {
    JsonNode body = request.readJsonBody(SegmentRequest.MAX_JSON_LENGTH);
    if (body.size() != (body.path("last_seen").isString() ? 2 : 1) || !body.path("q").isString()) {
      throw Arguments.createError(
          "The body must be {\"q\": EXPRESSION}, with an optional \"last_seen\": EXPRESSION");
    }
    String query = body.path("q").asString();
    String lastSeen = body.path("last_seen").asString("");
    request.currentPrincipal().get().checkRead(Expression.parse(query));
    if (!lastSeen.isEmpty()) {
      request.currentPrincipal().get().checkRead(Expression.parse(lastSeen));
    }
    LoadOptions options = preconditions.checkLoad(request, parseOptions(request, false), true);
    Long rowCount = request.getCount("expect_rows");
    return runLoad(
        request,
        lastSeen.isEmpty() ? query : query + "\0" + lastSeen,
        options,
        resolved -> {
          LoadRequest load =
              QueryLoad.createRequest(
                  store,
                  publisher,
                  request.segment(),
                  query,
                  QueryLoad.resolveLoadId(
                      publisher, request.segment(), query, request.getAsOf(), resolved),
                  rowCount);
          if (!lastSeen.isEmpty() && !(load.change() instanceof SegmentChange.Repeat)) {
            QueryLoad.checkConstraints(store, Expression.parse(lastSeen));
          }
          return executeLoad(request, load);
        });
  }

  /** Events are idempotent and ordered by their times, so they need no precondition. */
  Map<String, ?> publishEvents(SegmentRequest request) {
    EventsBody body = request.readEvents();
    // Whether a removal empties the segment depends on the order of delivery.
    LoadOptions options = parseOptions(request, false).withAllowEmpty(true);
    long startNanos = System.nanoTime();
    SegmentLoader.EventResult result =
        runUnidentified(
            () -> loader.publishEvents(request.segment(), body.ids, body.stamps, options));
    Map<String, @Nullable Object> fields = reportVersion(request, result.record(), startNanos);
    fields.put("superseded_count", request.discloseCount(body.countSuperseded(result.applied())));

    return fields;
  }

  Map<String, ?> deleteSegment(SegmentRequest request) {
    return runLoadWithoutBody(
        request, options -> publisher.deleteSegment(request.segment(), options));
  }

  Map<String, ?> rollBackSegment(SegmentRequest request) {
    long version =
        Arguments.parseDecimal(
            "version", request.parameters().getRequired("version"), 1, Long.MAX_VALUE);
    return runLoadWithoutBody(
        request, options -> loader.rollBackSegment(request.segment(), version, options));
  }

  private Map<String, ?> runLoadWithoutBody(
      SegmentRequest request, Function<LoadOptions, VersionRecord> load) {
    request.checkEmptyBody(UNEXPECTED_BODY_MESSAGE);
    LoadOptions options = preconditions.checkLoad(request, parseOptions(request, true), false);
    return runLoad(
        request, "", options, resolved -> reportPublish(request, () -> load.apply(resolved)));
  }

  private Map<String, ?> runLoad(
      SegmentRequest request,
      String query,
      LoadOptions options,
      Function<LoadOptions, Map<String, ?>> load) {
    // QueryLoad gives such a freeze one load id, whichever start version each run has read.
    boolean isDatedFreeze =
        !query.isEmpty() && request.getAsOf() != null && options.baseVersion() == null;
    LoadOptions resolved = isDatedFreeze ? options : preconditions.resolveLoadId(request, options);
    Supplier<Map<String, ?>> run = () -> refusals.runLoad(request, query, resolved, load);
    return resolved.loadId() == null ? runUnidentified(run) : run.get();
  }

  /**
   * Runs a dated load whose copies share no load id. An unknown outcome offers none, because its
   * cancellation would not stop a forwarded or resent copy.
   */
  private static <T> T runUnidentified(Supplier<T> load) {
    try {
      return load.get();
    } catch (OutcomeUnknownException unknown) {
      throw new RoostException(
          ErrorCode.OUTCOME_UNKNOWN,
          "the outcome of the load is unknown; repeat the request, which has no load_id to cancel (%s)"
              .formatted(Objects.requireNonNull(unknown.getCause()).getMessage()),
          unknown);
    }
  }

  /** With {@code isDroppedAfterClose}, a load without a base ends if its caller disconnects. */
  private static LoadOptions parseOptions(SegmentRequest request, boolean isDroppedAfterClose) {
    Caller caller = request.caller();
    Long base = request.getCount("base");
    Runnable callerCheck =
        () -> {
          try {
            request.checkRights();
          } catch (RoostException denial) {
            throw new LoadDroppedException(denial);
          }
          if (isDroppedAfterClose && base == null && !request.getFlag("dry_run")) {
            caller.checkConnection();
          }
          if (!request.getMode().equals("add")) {
            caller.checkNoSurplus();
          }
        };
    return new LoadOptions(
        base,
        request.getCount("start_version"),
        request.parameters().getOptional("load_id"),
        Objects.requireNonNullElse(request.parameters().getOptional("source"), "http"),
        LoadName.createTokenNotes(request.principal().getName(), request.computeTokenHash()),
        request.getFlag("allow_empty"),
        request.getFlag("override_policy"),
        request.getFlag("allow_removals"),
        new LoadOrigin(
            request.arrivalNanos(),
            request.getFlag("dry_run"),
            callerCheck,
            caller::checkConnection,
            false));
  }

  private Map<String, ?> executeLoad(SegmentRequest request, LoadRequest untimed) {
    LoadRequest load = untimed.withAsOf(request.getAsOf());
    if (!request.getFlag("dry_run")) {
      long startNanos = System.nanoTime();
      VersionRecord record = loader.publishQueued(load);
      Map<String, @Nullable Object> fields = reportVersion(request, record, startNanos);
      if (load.change() instanceof SegmentChange.Query
          || load.change() instanceof SegmentChange.Repeat) {
        fields.put("versions", QueryLoad.parseSourceVersions(record));
      }
      return fields;
    }
    LoadPreview preview = loader.previewSegment(load, true);
    if (preview.refusal() != null) {
      throw preview.refusal();
    }
    return preview.getFields();
  }

  private Map<String, ?> reportPublish(SegmentRequest request, Supplier<VersionRecord> load) {
    long startNanos = System.nanoTime();
    return reportVersion(request, load.get(), startNanos);
  }

  private Map<String, @Nullable Object> reportVersion(
      SegmentRequest request, VersionRecord record, long startNanos) {
    metrics.publishDuration.observe((System.nanoTime() - startNanos) / 1e9);
    if (!record.equals(lastLoggedRecord.getAndSet(record))) {
      LOGGER.info(
          "Published {}@{} with {} ids",
          record.segment(),
          record.version(),
          record.getCardinality());
    }
    return getResultFields(request, record);
  }

  static Map<String, @Nullable Object> getResultFields(
      SegmentRequest request, VersionRecord record) {
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("segment", record.segment());
    fields.put("version", record.version());
    fields.put("version_tag", TaggedVersion.formatTag(record.getTag()));
    fields.put("cardinality", request.discloseCount(record.getCardinality()));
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
  private Function<InputStream, IdSource> createParser(SegmentRequest request) {
    QueryParameters parameters = request.parameters();
    InputOptions options =
        InputOptions.parse(parameters.getOptional("format"), parameters.getOptional("column"))
            .withText(
                TextOptions.parse(
                        parameters.getOptional("header") == null ? null : request.getFlag("header"),
                        parameters.getOptional("delimiter"),
                        parameters.getOptional("quoting"),
                        Objects.requireNonNullElse(request.getCount("skip_lines"), 0L))
                    .withNoTotals(request.getFlag("no_totals")));
    boolean isFormData =
        HttpHeaderValues.APPLICATION_X_WWW_FORM_URLENCODED.contentEqualsIgnoreCase(
            HttpUtil.getMimeType(request.head()));
    boolean needsPermit = request.isSmall();
    return content ->
        listener -> {
          request.checkRights(); // The caller decides how long its body takes.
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
}
