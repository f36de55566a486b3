package io.roost.faults.load;

import io.roost.faults.model.Oracle;
import io.roost.faults.model.Query;
import io.roost.faults.trace.Outcome;
import io.roost.faults.trace.QueryEvent;
import io.roost.faults.trace.Response;
import java.io.IOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/**
 * Queries one reader over HTTP. Pages after the first go to each reader in turn.
 *
 * @param maxPagePause the longest pause in a {@code SLOW_PAGES} query; stopping {@code tasks} ends
 *     it
 */
record HttpTransport(List<URI> readers, int readerIndex, Duration maxPagePause, TaskGroup tasks)
    implements Transport {
  private static final int MAX_PAGE_RETRY_COUNT = 30;

  @Override
  public QueryEvent.Protocol getProtocol() {
    return QueryEvent.Protocol.HTTP;
  }

  @Override
  public CompletableFuture<Response> sendQuery(Query query) {
    return Transport.callAsync(() -> executeQuery(query));
  }

  private Response executeQuery(Query query) throws IOException, InterruptedException {
    HttpResponse<byte[]> response = sendFirstRequest(query);
    if (response.statusCode() != 200) {
      return HttpCalls.parseError(response);
    }
    if (query.kind() == Query.Kind.TEXT_EXPORT || query.kind() == Query.Kind.ROARING_EXPORT) {
      JsonNode versions =
          JsonMapper.shared()
              .readTree(response.headers().firstValue("Roost-Versions").orElseThrow());
      return createResponse(
          query, versions, decodeExport(query, response.body()).reduce(0, Oracle::updateDigest));
    }
    JsonNode body = HttpCalls.parseBody(response);
    JsonNode versions = body.required("versions");
    return switch (query.kind()) {
      case CHECK ->
          createResponse(query, versions, digestValues(0, List.of(body.required("member"))));
      case BATCH -> createResponse(query, versions, digestValues(0, body.required("members")));
      case COUNT -> createResponse(query, versions, body.required("count").longValue());
      case EXPLAIN -> {
        List<JsonNode> flags = new ArrayList<>(List.of(body.required("member")));
        query
            .operands()
            .forEach(
                operand -> flags.add(body.required("operands").required(operand.segment().name())));
        yield createResponse(query, versions, digestValues(0, flags));
      }
      case SPLIT -> createResponse(query, versions, sumParts(query, body.required("parts")));
      default -> readRemainingPages(query, body);
    };
  }

  private HttpResponse<byte[]> sendFirstRequest(Query query)
      throws IOException, InterruptedException {
    String range = "from=" + query.from() + "&to=" + query.to();
    return switch (query.kind()) {
      case CHECK -> sendGet(readerIndex, "contains", query, "id=" + query.from());
      case BATCH ->
          HttpCalls.sendRequest(
              "POST",
              readers.get(readerIndex).resolve("/v1/contains"),
              JsonMapper.shared()
                  .writeValueAsBytes(Map.of("q", query.formatExpression(), "ids", query.getIds())));
      case EXPLAIN -> sendGet(readerIndex, "explain", query, "id=" + query.from());
      case SPLIT -> sendGet(readerIndex, "split", query, range + "&parts=" + query.idCount());
      case COUNT -> sendGet(readerIndex, "count", query, range);
      case PAGES, SLOW_PAGES ->
          sendGet(readerIndex, "members", query, range + "&limit=" + query.idCount());
      case TEXT_EXPORT -> sendGet(readerIndex, "export", query, range + "&format=text");
      case ROARING_EXPORT -> sendGet(readerIndex, "export", query, range + "&format=roaring");
    };
  }

  private Response readRemainingPages(Query query, JsonNode firstPage) throws InterruptedException {
    if (query.kind() == Query.Kind.SLOW_PAGES && firstPage.hasNonNull("next_cursor")) {
      tasks.awaitStop(
          Duration.ofMillis(new SplittableRandom(query.from()).nextLong(maxPagePause.toMillis())));
    }
    JsonNode versions = firstPage.required("versions");
    JsonNode page = firstPage;
    long digest = digestValues(0, page.required("ids"));
    int retryCount = 0;
    for (int index = readerIndex + 1; page.hasNonNull("next_cursor"); index++) {
      String parameters =
          "limit="
              + query.idCount()
              + "&cursor="
              + encodeParameter(page.required("next_cursor").asString());
      Response error;
      try {
        HttpResponse<byte[]> response =
            sendGet(index % readers.size(), "members", query, parameters);
        if (response.statusCode() == 200) {
          page = HttpCalls.parseBody(response);
          if (!versions.equals(page.required("versions"))) {
            return Response.ofError(
                Outcome.MALFORMED,
                0,
                "pages have versions " + versions + " and " + page.required("versions"));
          }
          digest = digestValues(digest, page.required("ids"));
          continue;
        }
        error = HttpCalls.parseError(response);
      } catch (IOException failure) {
        error = Response.ofException(failure);
      }
      if (!error.allowsRetry() || ++retryCount > MAX_PAGE_RETRY_COUNT) {
        return error;
      }
      Thread.sleep(Math.max(error.value(), 300));
    }
    return createResponse(query, versions, digest);
  }

  private HttpResponse<byte[]> sendGet(int index, String endpoint, Query query, String parameters)
      throws IOException, InterruptedException {
    String path =
        "/v1/" + endpoint + "?q=" + encodeParameter(query.formatExpression()) + "&" + parameters;
    return HttpCalls.sendRequest("GET", readers.get(index).resolve(path));
  }

  private static String encodeParameter(String value) {
    return URLEncoder.encode(value, StandardCharsets.UTF_8);
  }

  private static long sumParts(Query query, JsonNode parts) {
    long nextId = query.from();
    long totalCount = 0;
    for (JsonNode part : parts) {
      if (part.required("from").longValue() < nextId
          || part.required("to").longValue() > query.to()) {
        throw new IllegalArgumentException("Parts overlap or leave the range: " + parts);
      }
      nextId = part.required("to").longValue() + 1;
      totalCount += part.required("count").longValue();
    }
    return totalCount;
  }

  private static LongStream decodeExport(Query query, byte[] body) {
    if (query.kind() == Query.Kind.TEXT_EXPORT) {
      return new String(body, StandardCharsets.US_ASCII).lines().mapToLong(Long::parseLong);
    }
    var bitmap = new RoaringBitmap();
    try {
      bitmap.deserialize(ByteBuffer.wrap(body));
    } catch (IOException failure) {
      throw new IllegalArgumentException(
          "A complete export is not valid Roaring: " + failure, failure);
    }
    return bitmap.stream().mapToLong(Integer::toUnsignedLong);
  }

  private static long digestValues(long initialDigest, Iterable<JsonNode> values) {
    long digest = initialDigest;
    for (JsonNode value : values) {
      digest =
          Oracle.updateDigest(
              digest, value.isBoolean() ? (value.booleanValue() ? 1 : 0) : value.longValue());
    }
    return digest;
  }

  private static Response createResponse(Query query, JsonNode versions, long answer) {
    return Response.ofSuccess(
        query.collectVersions(name -> versions.required(name).longValue()), answer);
  }

  @Override
  public void close() {}
}
