package io.roost.reader.http;

import static io.roost.server.HttpResponses.writeVersions;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponse;
import io.roost.protocol.Arguments;
import io.roost.protocol.Expression;
import io.roost.protocol.IdRange;
import io.roost.protocol.Ids;
import io.roost.protocol.RequestClass;
import io.roost.protocol.ResultPart;
import io.roost.protocol.TaggedVersion;
import io.roost.query.admission.Budget;
import io.roost.query.scan.plan.ScanQuery;
import io.roost.query.scan.result.ExportFormat;
import io.roost.query.scan.result.PageCollector;
import io.roost.query.scan.result.ResultCursor;
import io.roost.query.version.RequestedVersions;
import io.roost.reader.service.ReaderServices;
import io.roost.reader.service.RequestMetrics.Operation;
import io.roost.server.HttpResponses;
import io.roost.server.QueryParameters;
import java.util.Objects;
import java.util.stream.Collectors;

/** The HTTP endpoints that evaluate an expression over an id range. */
final class ScanEndpoints {
  private static final int DEFAULT_PAGE_SIZE = 1000;
  private static final int MAX_PAGE_SIZE = 1_000_000;

  private final ReaderServices services;

  ScanEndpoints(ReaderServices services) {
    this.services = services;
  }

  void countMembers(QueryParameters parameters, Exchange exchange) {
    var count =
        services
            .scans()
            .countMembers(
                exchange.createContext(RequestClass.SCAN),
                getExpression(parameters, exchange),
                getRange(parameters));
    exchange.sendJson(
        Operation.SCAN,
        count,
        (result, json) -> {
          json.writeNumberProperty("count", result.value());
          writeVersions(json, result.versions().toMap());
        });
  }

  void splitMembers(QueryParameters parameters, Exchange exchange) {
    IdRange range = getRange(parameters);
    int partCount =
        (int)
            Arguments.parseDecimal("parts", parameters.getRequired("parts"), 1, Integer.MAX_VALUE);
    var parts =
        services
            .scans()
            .runScan(
                exchange.createScanCaller(),
                getExpression(parameters, exchange),
                RequestedVersions.NONE,
                (scans, query) -> scans.split(query, range, partCount));
    exchange.sendJson(
        Operation.SCAN,
        parts,
        (result, json) -> {
          json.writeArrayPropertyStart("parts");
          for (ResultPart part : result.value()) {
            json.writeStartObject();
            json.writeNumberProperty("from", part.range().from());
            json.writeNumberProperty("to", part.range().to());
            json.writeNumberProperty("count", part.count());
            json.writeEndObject();
          }
          json.writeEndArray();
          writeVersions(json, result.versions().toMap());
        });
  }

  void listMembers(QueryParameters parameters, Exchange exchange) {
    Expression expression = getExpression(parameters, exchange);
    int limit = (int) parameters.getLong("limit", 1, MAX_PAGE_SIZE, DEFAULT_PAGE_SIZE);
    IdRange requestedRange = getRange(parameters);
    String cursorText = parameters.getOptional("cursor");
    ResultCursor cursor = cursorText == null ? null : ResultCursor.decode(cursorText, expression);
    IdRange range = cursor == null ? requestedRange : cursor.range();
    RequestedVersions versions =
        cursor == null
            ? RequestedVersions.NONE
            : RequestedVersions.exactly(
                cursor.versions().stream().mapToLong(Long::longValue).toArray());
    HttpResponse head = exchange.createStreamHead(HttpHeaderValues.APPLICATION_JSON);
    // A page stays on the heap until its client has read it.
    Budget.Reservation heap =
        services
            .admission()
            .getScanBudgets()
            .unsentPages()
            .reserveBytes(exchange, PageCollector.getMaxPageBytes(limit));
    exchange.addCleanup(heap::close);
    var page =
        services
            .scans()
            .runScan(
                exchange.createScanCaller(),
                expression,
                versions,
                (scans, query) -> {
                  if (cursor != null) {
                    cursor.checkObjects(query);
                  }
                  return scans.readMembers(query, range, limit);
                });
    exchange.awaitResult(
        Operation.SCAN,
        page,
        result -> {
          String nextCursor = ResultCursor.encodeNext(result.query(), range, result.value());
          exchange.sendChunks(
              head,
              new MemberPageEncoder(
                  result.value().iterator(), nextCursor, result.versions().toMap()));
        });
  }

  void exportMembers(QueryParameters parameters, Exchange exchange) {
    IdRange range = getRange(parameters);
    String formatName = Objects.requireNonNullElse(parameters.getOptional("format"), "text");
    ExportFormat format =
        switch (formatName) {
          case "text" -> ExportFormat.TEXT;
          case "roaring" -> ExportFormat.ROARING;
          default ->
              throw Arguments.createError(
                  "format must be text or roaring, got " + Arguments.quoteValue(formatName));
        };
    HttpResponse head =
        exchange.createStreamHead(
            format == ExportFormat.TEXT
                ? HttpHeaderValues.TEXT_PLAIN
                : HttpHeaderValues.APPLICATION_OCTET_STREAM);
    var export =
        services
            .scans()
            .runScan(
                exchange.createScanCaller(),
                getExpression(parameters, exchange),
                RequestedVersions.NONE,
                (scans, query) -> {
                  addVersionHeaders(head, query);
                  return scans.export(
                      query, range, format, bytes -> exchange.writeChunk(head, bytes));
                });
    exchange.awaitResult(Operation.SCAN, export, _ -> exchange.endStream(head));
  }

  /** The tags are a list, since a second copy of the names would exceed clients' header limits. */
  private static void addVersionHeaders(HttpResponse head, ScanQuery query) {
    byte[] versions =
        HttpResponses.encodeObject(json ->
            query
                .versions()
                .forEach(data -> json.writeNumberProperty(data.segment(), data.version())));
    head.headers()
        .add("Roost-Versions", new String(versions, UTF_8).strip())
        .add(
            "Roost-Version-Tags",
            query.versions().stream()
                .map(data -> TaggedVersion.formatTag(data.nonce()))
                .collect(Collectors.joining(",")));
  }

  private static Expression getExpression(QueryParameters parameters, Exchange exchange) {
    return exchange.prepareQuery(parameters.getRequired("q")).getExpression();
  }

  private static IdRange getRange(QueryParameters parameters) {
    return new IdRange(
        parameters.getLong("from", 0, Ids.MAX_ID, 0),
        parameters.getLong("to", 0, Ids.MAX_ID, Ids.MAX_ID));
  }
}
