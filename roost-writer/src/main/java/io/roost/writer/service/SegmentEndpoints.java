package io.roost.writer.service;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpRequest;
import io.roost.protocol.Arguments;
import io.roost.protocol.Expression;
import io.roost.protocol.Ids;
import io.roost.protocol.Principal;
import io.roost.protocol.Right;
import io.roost.protocol.SegmentNames;
import io.roost.protocol.TaggedVersion;
import io.roost.server.QueryParameters;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.admin.IdHistory;
import io.roost.storage.admin.StoreInspector;
import io.roost.storage.metadata.SegmentPolicy;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.publish.StartQuery;
import io.roost.storage.store.ObjectStore;
import io.roost.writer.QueryLoad;
import java.io.InputStream;
import java.math.BigDecimal;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Routes the requests under {@code /v1/segments}, and serves those that publish no version.
 * Blocking and thread-safe.
 */
final class SegmentEndpoints {
  private static final Pattern PATH =
      Pattern.compile("/v1/segments/([^/]*)(/[^/]+)?(?:(?<=/loads)/(.+))?", Pattern.DOTALL);
  private static final int MAX_HISTORY_LIMIT = 1000;
  private static final List<Right> READ = List.of(Right.READ);
  private static final List<Right> ADD = List.of(Right.ADD);
  private static final List<Right> WRITE = List.of(Right.WRITE);
  private static final List<Right> ADMIN = List.of(Right.ADMIN);
  private static final List<Right> ANY_RIGHT = List.of(Right.values());

  /** 35 years. A greater age selects the same version, and would overflow in nanoseconds. */
  private static final long MAX_AGE_MILLIS = 1L << 40;

  /** By method and OpenAPI path. */
  final Map<String, Route> routes;

  private final HistoryBudget historyBudget = new HistoryBudget();
  private final ObjectStore store;
  private final Publisher publisher;

  SegmentEndpoints(
      ObjectStore store, Publisher publisher, WriterMetrics metrics, Duration waitTimeout) {
    this.store = store;
    this.publisher = publisher;
    var loads = new LoadEndpoints(store, publisher, metrics, waitTimeout);
    routes =
        Map.of(
            "PUT /v1/segments/{name}",
            Route.ofLoad(
                Route.Kind.UPLOAD,
                ADD,
                loads::publishBody,
                "format",
                "column",
                "header",
                "delimiter",
                "quoting",
                "skip_lines",
                "no_totals",
                "mode",
                "as_of",
                "expect_rows",
                "allow_empty",
                "allow_removals",
                "dry_run"),
            "DELETE /v1/segments/{name}",
            Route.ofLoad(Route.Kind.OTHER, WRITE, loads::deleteSegment),
            "POST /v1/segments/{name}/freeze",
            Route.ofLoad(
                Route.Kind.OTHER,
                WRITE,
                loads::freezeQuery,
                "as_of",
                "expect_rows",
                "allow_empty",
                "allow_removals",
                "dry_run"),
            "POST /v1/segments/{name}/events",
            new Route(
                Route.Kind.EVENTS, ADD, loads::publishEvents, List.of("override_policy", "source")),
            "POST /v1/segments/{name}/rollback",
            Route.ofLoad(Route.Kind.OTHER, WRITE, loads::rollBackSegment, "version"),
            "DELETE /v1/segments/{name}/loads/{load_id}",
            new Route(Route.Kind.SMALL, ADD, this::cancelLoad, List.of()),
            "GET /v1/segments/{name}/version",
            new Route(
                Route.Kind.SMALL,
                ANY_RIGHT,
                this::readVersion,
                List.of("age_ms", "min_version", "max_version", "load_id", "mode", "last_seen")),
            "GET /v1/segments/{name}/history",
            new Route(Route.Kind.OTHER, READ, this::readHistory, List.of("limit", "cursor", "id")),
            "GET /v1/segments/{name}/policy",
            new Route(Route.Kind.OTHER, ANY_RIGHT, this::readPolicy, List.of()),
            "PATCH /v1/segments/{name}/policy",
            new Route(
                Route.Kind.OTHER,
                ADMIN,
                this::updatePolicy,
                List.of(
                    "revision",
                    "max_removed_share",
                    "retention_seconds",
                    "event_time",
                    "update_retention_seconds",
                    "expire_after_seconds")));
  }

  /** Returns null if no route matches. */
  @Nullable SegmentRequest matchRequest(
      HttpRequest head,
      QueryParameters parameters,
      InputStream body,
      Caller caller,
      Supplier<Principal> currentPrincipal) {
    Matcher path = PATH.matcher(parameters.getPath());
    if (!path.matches()) {
      return null;
    }
    Route route =
        routes.get(
            head.method()
                + " /v1/segments/{name}"
                + Objects.requireNonNullElse(path.group(2), "")
                + (path.group(3) == null ? "" : "/{load_id}"));
    if (route == null) {
      return null;
    }
    parameters.allowOnly(route.parameterNames());
    MessageDigest digest = BodyDigests.createDigest("SHA-256");
    digest.update(SegmentRequest.describeLoad(head).getBytes(UTF_8));
    var content = new DigestInputStream(BodyDigests.verifyBody(head.headers(), body), digest);
    content.on(parameters.getOptional("load_id") == null);
    return new SegmentRequest(
        route,
        SegmentNames.checkName(path.group(1)),
        Objects.requireNonNullElse(path.group(3), ""),
        head,
        parameters,
        content,
        digest,
        caller,
        currentPrincipal.get(),
        currentPrincipal,
        System.nanoTime());
  }

  private Map<String, ?> cancelLoad(SegmentRequest request) {
    // The cancellation of another id would be confirmed, although the load may have published.
    if (request.head().uri().contains("+")) {
      throw Arguments.createError(
          "The load id has an unescaped '+', which is a space in the parameter load_id but not in a path. Write %20 if the load's URL had '+', or %2B if it had %2B");
    }
    Optional<VersionRecord> winner =
        publisher.cancelLoad(request.segment(), request.createLoadName(request.resourceId()));
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("segment", request.segment());
    fields.put("cancelled", winner.isEmpty());
    winner.map(record -> LoadEndpoints.getResultFields(request, record)).ifPresent(fields::putAll);
    return fields;
  }

  private Map<String, ?> readVersion(SegmentRequest request) {
    QueryParameters parameters = request.parameters();
    if (parameters.getOptional("last_seen") != null) {
      return proveVersions(request);
    }
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("segment", request.segment());
    if (request.route().parameterNames().stream()
        .map(parameters::getOptional)
        .allMatch(Objects::isNull)) {
      fields.put("version", publisher.readVersion(request.segment()));
      return fields;
    }
    long ageMillis = Math.min(parameters.getLong("age_ms", 0, Long.MAX_VALUE, 0), MAX_AGE_MILLIS);
    String loadId = LoadOptions.DEFAULT.withLoadId(parameters.getOptional("load_id")).loadId();
    // No addition needs a start record, which would bind the loads of bare tokens too.
    boolean recordsStart =
        loadId != null && request.principal().hasRight(Right.WRITE, request.segment());
    StartQuery.Result start =
        publisher.readStartVersion(
            request.segment(),
            new StartQuery(
                request.arrivalNanos() - TimeUnit.MILLISECONDS.toNanos(ageMillis),
                parameters.getLong("min_version", 0, Long.MAX_VALUE, 0),
                parameters.getLong("max_version", 0, Long.MAX_VALUE, Long.MAX_VALUE),
                request.isPlainAddition(),
                request.getMode().equals("remove"),
                recordsStart ? request.createLoadName(Objects.requireNonNull(loadId)) : null));
    fields.put("version", start.version());
    fields.put("age_ms", TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - start.sentNanos()));
    return fields;
  }

  private Map<String, ?> proveVersions(SegmentRequest request) {
    request.parameters().allowOnly(List.of("last_seen"));
    String segment = request.segment();
    Expression lastSeen = Expression.parse(request.parameters().getRequired("last_seen"));
    if (lastSeen.getSegmentCount() != 1 || !lastSeen.getSegment(0).equals(segment)) {
      throw Arguments.createError("last_seen must name only the segment " + segment);
    }
    TaggedVersion current = QueryLoad.findDescendant(store, segment, lastSeen.getSavedVersions(0));
    return Map.of(
        "segment",
        segment,
        "version",
        current.number(),
        "versions",
        Map.of(segment, current.number()),
        "version_tags",
        Map.of(segment, TaggedVersion.formatTag(current.tag())));
  }

  private Map<String, ?> readHistory(SegmentRequest request) {
    String segment = request.segment();
    int limit = (int) request.parameters().getLong("limit", 1, MAX_HISTORY_LIMIT, 100);
    long maxVersion = request.parameters().getLong("cursor", 1, Long.MAX_VALUE, Long.MAX_VALUE);
    String idText = request.parameters().getOptional("id");
    if (idText != null) {
      int id = Ids.parseId("id", idText);
      return historyBudget
          .runRead(_ ->
              IdHistory.readPage(store, StorageEnvironment.SYSTEM, segment, id, limit, maxVersion))
          .getFields();
    }
    List<StoreInspector.HistoryEntry> entries =
        historyBudget.runRead(onRecord ->
            new StoreInspector(store, StorageEnvironment.SYSTEM)
                .readHistory(segment, limit, maxVersion, onRecord));
    long nextVersion = entries.getLast().record().version() - 1;
    Map<String, @Nullable Object> fields = new LinkedHashMap<>();
    fields.put("history", entries.stream().map(StoreInspector.HistoryEntry::getFields).toList());
    fields.put("next_cursor", nextVersion == 0 ? null : Long.toString(nextVersion));
    return fields;
  }

  private Map<String, ?> readPolicy(SegmentRequest request) {
    return publisher.readPolicy(request.segment()).getFields(request.segment());
  }

  private Map<String, ?> updatePolicy(SegmentRequest request) {
    request.checkEmptyBody(
        "revision and the values of the policy must be query parameters, not in the body");
    Double share = parseShare(request.parameters().getOptional("max_removed_share"));
    Duration retention = getSeconds(request, "retention_seconds");
    Duration updateRetention = getSeconds(request, "update_retention_seconds");
    Duration expireAfter = getSeconds(request, "expire_after_seconds");
    Boolean usesEventTime =
        request.parameters().getOptional("event_time") == null
            ? null
            : request.getFlag("event_time");
    return publisher
        .updatePolicy(
            request.segment(),
            Preconditions.getPolicyRevision(request),
            policy -> {
              request.caller().checkConnection();
              SegmentPolicy next =
                  policy.withChanges(share, retention, usesEventTime, updateRetention, expireAfter);
              if (next.isDestructiveChangeOf(policy)) {
                request.checkRight(Right.WRITE);
              }
              return next;
            })
        .getFields(request.segment());
  }

  private static @Nullable Duration getSeconds(SegmentRequest request, String name) {
    Long seconds = request.getCount(name);
    return seconds == null ? null : Duration.ofSeconds(seconds);
  }

  private static @Nullable Double parseShare(@Nullable String text) {
    try {
      return text == null ? null : new BigDecimal(text).doubleValue();
    } catch (NumberFormatException _) {
      throw Arguments.createError("max_removed_share must be a number from 0 to 1");
    }
  }
}
