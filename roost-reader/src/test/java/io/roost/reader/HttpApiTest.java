package io.roost.reader;

import static io.roost.reader.ReaderFleet.AUDIENCE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.Ids;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.RoaringBitmap;
import tools.jackson.databind.JsonNode;

@Timeout(120)
class HttpApiTest {
  private static ReaderFleet fleet;
  private static ReaderServer reader;
  private static DocumentedApi api;
  private static DocumentedApi peerApi;

  @BeforeAll
  static void startFleet() {
    fleet = new ReaderFleet();
    fleet.publish("deleted", 1);
    fleet.delete("deleted");
    reader = fleet.startReader();
    api = new DocumentedApi(reader, "");
    peerApi = new DocumentedApi(fleet.startReader(), "");
  }

  @AfterAll
  static void stopFleet() {
    fleet.close();
  }

  @Test
  void documentsEveryRouteAndParameter() {
    Map<String, List<String>> documented = new HashMap<>();
    for (var path : DocumentedApi.SPECIFICATION.get("paths").properties()) {
      for (var method : path.getValue().properties()) {
        if (!method.getValue().at("/tags/0").asString().equals("writer")) {
          documented.put(
              method.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey(),
              method
                  .getValue()
                  .path("parameters")
                  .valueStream()
                  .map(DocumentedApi::resolveReference)
                  .filter(parameter -> parameter.get("in").asString().equals("query"))
                  .map(parameter -> parameter.get("name").asString())
                  .toList());
        }
      }
    }
    assertThat(documented).isEqualTo(reader.getHttpApi().describeRoutes());
  }

  @Test
  void checksOneIdOnEveryReader() throws Exception {
    for (DocumentedApi client : List.of(api, peerApi)) {
      assertThat(
              client
                  .getJson("/v1/contains?id=18&q=" + AUDIENCE, 200)
                  .toString()
                  .replaceAll("[0-9a-f]{16}", "TAG"))
          .isEqualTo(
              "{\"member\":true,\"versions\":{\"even\":1,\"triple\":1,\"opted-out\":1},"
                  + "\"version_tags\":{\"even\":\"TAG\",\"triple\":\"TAG\",\"opted-out\":\"TAG\"}}");
      assertThat(client.getJson("/v1/contains?id=12&q=" + AUDIENCE, 200).get("member").asBoolean())
          .isFalse();
    }
  }

  @Test
  void checksLargestBatch() throws Exception {
    List<Long> ids =
        LongStream.range(0, Ids.MAX_BATCH_SIZE).mapToObj(index -> Ids.MAX_ID - index).toList();
    JsonNode reply = api.postJson("/v1/contains", "{\"q\":\"opted-out\",\"ids\":" + ids + "}", 200);
    assertThat(reply.get("members").valueStream().map(JsonNode::asBoolean))
        .isEqualTo(ids.stream().map(id -> id == Ids.MAX_ID).toList());
  }

  @Test
  void explainsEveryOperand() throws Exception {
    assertThat(api.getJson("/v1/explain?id=4&q=" + AUDIENCE, 200).get("operands").toString())
        .isEqualTo("{\"even\":true,\"triple\":false,\"opted-out\":false}");
    assertThat(api.postJson("/v1/explain", "{\"q\":\"even\",\"id\":4}", 200))
        .isEqualTo(api.getJson("/v1/explain?id=4&q=even", 200));
    for (String id : List.of("-1", "4.5", "[4]", "{}", "null", "4294967296")) {
      api.postJson("/v1/explain", "{\"q\":\"even\",\"id\":" + id + "}", 400);
    }
  }

  @Test
  void countsAndSplitsRanges() throws Exception {
    assertThat(api.getJson("/v1/count?from=1&to=30&q=" + AUDIENCE, 200).get("count").asLong())
        .isEqualTo(3);
    JsonNode parts = api.getJson("/v1/split?parts=4&q=" + AUDIENCE, 200).get("parts");
    assertThat(parts.size()).isEqualTo(4);
    assertThat(parts.valueStream().mapToLong(part -> part.get("count").asLong()).sum())
        .isEqualTo(ReaderFleet.AUDIENCE_SIZE);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 65_535, 65_537})
  void joinsPagesAcrossReadersAndPublishes(int limit) throws Exception {
    String segment = "paged-" + limit;
    int[] expected = IntStream.range(0, 2 * limit + 1).map(index -> 3 * index).toArray();
    fleet.publish(segment, expected);
    IntStream.Builder received = IntStream.builder();
    String cursor = "";
    for (int pageIndex = 0; cursor != null; pageIndex++) {
      JsonNode page =
          (pageIndex % 2 == 0 ? api : peerApi)
              .getJson("/v1/members?q=" + segment + "@>=1&limit=" + limit + cursor, 200);
      page.get("ids").forEach(id -> received.add(id.asInt()));
      cursor =
          page.get("next_cursor").isNull() ? null : "&cursor=" + page.get("next_cursor").asString();
      fleet.publish(segment, 1);
      api.getJson("/v1/count?q=" + segment + "@>=2", 200);
    }
    assertThat(received.build().toArray()).isEqualTo(expected);
  }

  @Test
  void exportsTextAndRoaring() throws Exception {
    var text = api.sendRequest("GET", "/v1/export?q=" + AUDIENCE, "", 200);
    assertThat(text.headers().firstValue("Roost-Versions"))
        .hasValue("{\"even\":1,\"triple\":1,\"opted-out\":1}");
    assertThat(new String(text.body(), UTF_8).lines().mapToLong(Long::parseLong).toArray())
        .isEqualTo(ReaderFleet.listAudience());
    var bitmap = new RoaringBitmap();
    bitmap.deserialize(
        ByteBuffer.wrap(
            api.sendRequest("GET", "/v1/export?format=roaring&q=" + AUDIENCE, "", 200).body()));
    assertThat(bitmap.stream().asLongStream().toArray()).isEqualTo(ReaderFleet.listAudience());
    assertThat(api.sendRequest("GET", "/v1/export?q=even EXCLUDING even", "", 200).body())
        .isEmpty();
  }

  @Test
  void listsSegmentsInPages() throws Exception {
    JsonNode first = api.getJson("/v1/segments?limit=1", 200);
    assertThat(first.at("/segments/0/segment").asString()).isEqualTo("even");
    JsonNode second =
        api.getJson("/v1/segments?limit=1&cursor=" + first.get("next_cursor").asString(), 200);
    assertThat(second.at("/segments/0").toString())
        .isEqualTo(api.getJson("/v1/segments/opted-out", 200).toString());
    assertThat(api.getJson("/v1/segments?prefix=tri&limit=1", 200).get("next_cursor").isNull())
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/contains?q=even, 400, invalid_argument",
    "/v1/contains?q=even&id=4294967296, 400, invalid_argument",
    "/v1/contains?q=even&id=-1, 400, invalid_argument",
    "/v1/contains?q=even&id=1&id=2, 400, invalid_argument",
    "/v1/count?q=even&form=5, 400, invalid_argument",
    "/v1/count?q=even&from=5&to=4, 400, invalid_argument",
    "/v1/members?q=even&limit=1000001, 400, invalid_argument",
    "/v1/members?q=even&cursor=abc, 400, invalid_argument",
    "/v1/export?q=even&format=csv, 400, invalid_argument",
    "/v1/contains?q=even EXCLUDING optedout&id=1, 404, segment_not_found",
    "/v1/export?q=missing, 404, segment_not_found",
    "/v1/count?q=even@7, 404, version_not_found"
  })
  void refusesBadRequests(String target, int status, String code) throws Exception {
    assertThat(api.getJson(target, status).get("code").asString()).isEqualTo(code);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[1.5]",
        "[1e3]",
        "[-1]",
        "[4294967296]",
        "[18446744073709551616]",
        "[null]",
        "[[1]]",
        "1",
        "[1",
        "[1],\"ids\":[2]"
      })
  void refusesBadIdsInBody(String ids) throws Exception {
    assertThat(
            api.postJson("/v1/contains", "{\"q\":\"even\",\"ids\":" + ids + "}", 400)
                .get("code")
                .asString())
        .isEqualTo("invalid_argument");
  }

  @Test
  void reportsTombstoneVersion() throws Exception {
    assertThat(api.getJson("/v1/segments/deleted", 404).at("/versions/deleted").asLong())
        .isEqualTo(2);
  }

  @Test
  void answersPipelinedRequestsInOrder() throws Exception {
    try (var socket = new TextSocket(reader.getAddress())) {
      socket.sendText(
          "GET /v1/count?q=even+AND+triple HTTP/1.1\r\n\r\nHEAD /readyz HTTP/1.1\r\n\r\nGET /healthz HTTP/1.1\r\n\r\nnonsense\r\n\r\n");
      assertThat(socket.readRemainingLines())
          .containsSubsequence("\"count\":500000", "200 OK", "200 OK", "alive", "400 Bad Request")
          .doesNotContain("ready");
    }
  }

  @Test
  void keepsRepeatedChecksInOrderWithOtherResponses() throws Exception {
    String check = "GET /v1/contains?q=%s&id=%d HTTP/1.1\r\nHost: a\r\n\r\n";
    String round =
        check.formatted("even", 2)
            + check.formatted("even", 3)
            + check.formatted("unknown", 2)
            + check.formatted("even", 4)
            + "GET /healthz HTTP/1.1\r\n\r\n";
    try (var socket = new TextSocket(reader.getAddress())) {
      socket.sendText(round.repeat(50) + "GET /v1/contains?q=even&id=5 HTTP/1.0\r\n\r\n");
      assertThat(
              Pattern.compile("true|false|segment_not_found|alive")
                  .matcher(socket.readRemainingLines())
                  .results()
                  .map(MatchResult::group)
                  .collect(Collectors.joining(" ")))
          .isEqualTo("true false segment_not_found true alive ".repeat(50) + "false");
    }
  }

  @Test
  void letsAnUpgradedConnectionChooseItsProtocolAgain() throws Exception {
    try (var socket = new TextSocket(reader.getAddress())) {
      socket.sendText(
          "GET /readyz HTTP/1.1\r\nUpgrade: roost\r\n\r\n"
              + "GET /readyz HTTP/1.1\r\nConnection: Upgrade\r\nUpgrade: roost\r\n\r\n".repeat(2)
              + TextSocket.encodeCommand("QUIT"));
      assertThat(socket.readRemainingLines())
          .matches("HTTP/1.1 200 [^}]*} (HTTP/1.1 101 [^/]*upgrade: roost  ){2}\\+OK");
    }
  }

  @Test
  void validatesTheTimeoutOfEveryRequest() throws Exception {
    String check = "GET /v1/contains?q=even&id=2 HTTP/1.1\r\nRoost-Timeout-Ms: %s\r\n\r\n";
    try (var socket = new TextSocket(reader.getAddress())) {
      socket.sendText(
          check.formatted("5s").repeat(2) + check.formatted("60000\r\nConnection: close"));
      assertThat(socket.readRemainingLines())
          .matches("(HTTP/1.1 400 [^{]*[^}]*Roost-Timeout-Ms must be[^}]*} ){2}HTTP/1.1 200 .*");
    }
  }

  @Test
  void refusesOversizedBodyBeforeReadingIt() throws Exception {
    try (var socket = new TextSocket(reader.getAddress())) {
      socket.sendText("POST /v1/contains HTTP/1.1\r\nContent-Length: 999999999\r\n\r\n");
      assertThat(socket.readRemainingLines()).contains("400 Bad Request", "999999999");
    }
  }

  @Test
  void exposesEveryMetricThatAlertsAndDocsName() throws Exception {
    String metrics = new String(api.sendRequest("GET", "/metrics", "", 200).body(), UTF_8);
    String documents =
        Files.readString(Path.of("../docs/alerts.yml"))
            + Files.readString(Path.of("../docs/operations.md"));
    var names =
        Pattern.compile("roost_(?!gc_|writer_)\\w+")
            .matcher(documents)
            .results()
            .map(match -> match.group())
            .toList();
    assertThat(metrics.lines().map(line -> line.replaceFirst("[{ ].*", "")))
        .isNotEmpty()
        .containsAll(names);
  }
}
