package io.roost.reader.http;

import static io.roost.server.HttpResponses.writeVersions;
import static java.util.Objects.requireNonNullElse;

import io.roost.protocol.Expression;
import io.roost.protocol.Ids;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.protocol.TaggedVersion;
import io.roost.query.admission.Cancellation;
import io.roost.query.check.Explanation;
import io.roost.query.version.RequestedVersions;
import io.roost.reader.service.ReaderServices;
import io.roost.reader.service.RequestMetrics.Operation;
import io.roost.server.QueryParameters;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Answers {@code GET /v1/memberships}: it lists a page of names, and explains the id in them. */
record MembershipEndpoint(ReaderServices services) {
  private record Page(
      List<String> segments, Map<String, TaggedVersion> versions, @Nullable String nextCursor) {}

  void listMemberships(QueryParameters parameters, Exchange exchange) {
    int id = Ids.parseId("id", parameters.getRequired("id"));
    String prefix = requireNonNullElse(parameters.getOptional("prefix"), "");
    String cursor = requireNonNullElse(parameters.getOptional("cursor"), "");
    int limit =
        (int) parameters.getLong("limit", 1, Expression.MAX_OPERANDS, Expression.MAX_OPERANDS);
    RequestContext context = exchange.createContext(RequestClass.BATCH);
    exchange.sendJson(
        Operation.OTHER,
        Cancellation.composeStages(
            services.listNames(exchange.getPrincipal(), prefix, cursor, limit + 1),
            names ->
                names.size() > limit
                    ? checkSegments(context, id, names.subList(0, limit), names.get(limit - 1))
                    : checkSegments(context, id, names, null)),
        (page, json) -> {
          json.writeArrayPropertyStart("segments");
          page.segments.forEach(json::writeString);
          json.writeEndArray();
          writeVersions(json, page.versions);
          json.writeStringProperty("next_cursor", page.nextCursor);
        });
  }

  /** Omits a segment that has been deleted since it was listed. */
  private CompletableFuture<Page> checkSegments(
      RequestContext context, int id, List<String> names, @Nullable String nextCursor) {
    if (names.isEmpty()) {
      return CompletableFuture.completedFuture(new Page(List.of(), Map.of(), nextCursor));
    }
    var prepared = services.checks().prepare(String.join(" XOR ", names));
    CompletableFuture<Explanation> explanation =
        services.checks().explain(context, prepared, RequestedVersions.NONE, id);
    CompletableFuture<Page> page =
        explanation
            .thenApply(result ->
                new Page(
                    IntStream.range(0, names.size())
                        .filter(result.segmentMembers()::get)
                        .mapToObj(names::get)
                        .toList(),
                    result.versions().toMap(),
                    nextCursor))
            .exceptionallyCompose(failure ->
                checkSegments(
                    context,
                    id,
                    RoostException.from(failure).removeDeletedSegments(names),
                    nextCursor));
    return Cancellation.linkSource(page, explanation);
  }
}
