package io.roost.writer.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.storage.ObjectKey;
import io.roost.storage.ObjectUploader;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.VersionRecord;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.WriteCondition;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Timeout(120)
class SegmentEndpointsTest {
  private final ObjectStore backend = new InMemoryObjectStore();
  private final Semaphore blockedRequests = new Semaphore(0);
  private volatile CompletableFuture<Boolean> storeGate = CompletableFuture.completedFuture(true);
  private volatile String gatedRequest = "PUT " + ObjectKey.PREFIX;
  @AutoClose private final Publisher publisher = new Publisher(backend);

  @AutoClose
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  @AutoClose
  private final WriterServer server =
      WriterServerTest.startServer(
          new InterceptingObjectStore(backend) {
            @Override
            protected <T> T intercept(
                InterceptingObjectStore.Operation operation, String key, Supplier<T> request) {
              if ((operation + " " + key).startsWith(gatedRequest) && !storeGate.isDone()) {
                blockedRequests.release();
                storeGate.join();
              }
              return request.get();
            }
          },
          null,
          Duration.ofHours(1));

  @BeforeEach
  void publishBase() {
    publisher.publishSegment("a", IdSet.of(1, 2, 3));
  }

  @AfterEach
  void releaseRequests() {
    storeGate.complete(true);
  }

  @Test
  void combinesAdditionsAndKeepsRemovalsAndRollbacksInOrder() throws InterruptedException {
    storeGate = new CompletableFuture<>();
    List<CompletableFuture<JsonNode>> results = new ArrayList<>();
    results.add(sendAsync("PUT a?mode=add&load_id=w", "10"));
    blockedRequests.acquire();
    // More additions than --max-loads, which is 2.
    for (String request :
        List.of(
            "PUT a?mode=add&load_id=x",
            "PUT a?mode=add&load_id=y",
            "PUT a?mode=remove&start_version=1",
            "POST a/rollback?version=1&start_version=1",
            "PUT a?mode=add&load_id=z")) {
      results.add(sendAsync(request, request.startsWith("PUT") ? "20" : "{}"));
      waitUntilMetric("queued_loads " + (results.size() - 1));
    }
    storeGate.complete(true);

    // The removal started before the additions of its id had committed.
    assertThat(results.remove(3).join().path("code").asString()).isEqualTo("conflict");
    // The rollback keeps the additions after its start version.
    assertThat(results)
        .map(result -> result.join().path("version") + ":" + result.join().path("cardinality"))
        .containsExactly("2:4", "3:5", "3:5", "4:5", "5:5");
    JsonNode page = sendRequest("GET a/history?limit=1&cursor=3", "");
    assertThat(page.at("/history/0/combined_load_ids")).hasToString("[\"x\",\"y\"]");
    assertThat(sendRequest("GET a/history?id=20", "").findValuesAsString("action"))
        .containsExactly("add", "rollback", "add", "add", "replace");
    assertThat(page.path("next_cursor").asString()).isEqualTo("2");
  }

  @Test
  void aRemovalThatWaitsForTheStoreNeitherDelaysNorUndoesAnAddition() throws InterruptedException {
    IntStream.range(0, 9).forEach(_ -> publisher.publishSegment("a", IdSet.of(1, 2, 3)));
    gatedRequest = "GET " + VersionRecord.getLoadKey("a", "removal");
    storeGate = new CompletableFuture<>();
    var removal = sendAsync("PUT a?mode=remove&load_id=removal&start_version=10", "1");
    blockedRequests.acquire();
    assertThat(sendRequest("PUT a?mode=add&load_id=x", "1").path("version").asInt()).isEqualTo(11);
    storeGate.complete(true);

    assertThat(removal.join().path("code").asString()).isEqualTo("conflict");
  }

  @Test
  void aSlowUploadTakesItsTurnWhenItIsComplete() throws Exception {
    try (Socket socket = sendRawRequest("PUT /v1/segments/a?mode=add&load_id=x", "7")) {
      waitUntilMetric("active_loads 1");
      assertThat(sendRequest("PUT a?mode=add&load_id=y", "8").path("version").asInt()).isEqualTo(2);
      socket.getOutputStream().write('\n');
      assertThat(socket.getInputStream().readAllBytes()).asString(UTF_8).contains("\"version\":3");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "PUT /v1/segments/a?mode=remove&start_version=1,1",
    "DELETE /v1/segments/a?start_version=1,1",
    "POST /v1/segments/a/rollback?version=1&start_version=1,1",
    "PUT /v1/segments/a?mode=add&load_id=x,2"
  })
  void onlyAnAdditionCommitsAfterItsCallerHasGone(String request, long version) throws Exception {
    gatedRequest = "GET pointers/a";
    storeGate = new CompletableFuture<>();
    try (Socket socket = sendRawRequest(request, request.startsWith("PUT") ? "1\n" : "{}")) {
      socket.shutdownOutput();
      waitUntilMetric("active_loads 1");
      storeGate.complete(true);
      assertThat(socket.getInputStream().readAllBytes())
          .asString(UTF_8)
          .contains(version == 1 ? "was dropped" : "200 OK");
    }
    assertThat(sendRequest("GET a/version", "").path("version").asLong()).isEqualTo(version);
  }

  @Test
  void aDelayedLoadCannotUndoAnAdditionThatFollowedItsStartVersion() {
    assertThat(sendRequest("GET a/version", "")).hasToString("{\"segment\":\"a\",\"version\":1}");
    publisher.addIds("a", IdSet.of(1), LoadOptions.DEFAULT);

    assertThat(List.of("mode=remove", "allow_removals=true"))
        .map(option -> sendRequest("PUT a?start_version=1&" + option, "1").path("code").asString())
        .containsOnly("conflict");
    assertThat(sendRequest("PUT a?start_version=1&mode=remove", "2").path("version").asInt())
        .isEqualTo(3);
    assertThat(
            sendRequest("PUT a?start_version=1&mode=add&dry_run=true", "2").path("added").asInt())
        .isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"PUT a|1", "POST a/freeze|{\"q\":\"a@1\"}"})
  void aReplacementNeedsAllowRemovalsAfterAnAddition(String request, String body) {
    sendRequest("PUT a?mode=add&load_id=y", "9");

    assertThat(List.of("?dry_run=true", "?start_version=2", "?start_version=2"))
        .map(query -> sendRequest(request + query, body).toString())
        .allSatisfy(error ->
            assertThat(error).contains("guard_refused", "mode=add", "allow_removals=true"));
    assertThat(
            sendRequest(request + "?start_version=2&allow_removals=true", body)
                .path("version")
                .asInt())
        .isEqualTo(3);
  }

  @Test
  void repeatingAFreezeThatARollbackUndidIsAConflict() {
    String body = "{\"q\":\"a\"}";
    sendRequest("POST a/freeze?load_id=x&start_version=1", body);
    sendRequest("POST a/rollback?version=1&start_version=2", "");

    assertThat(sendRequest("POST a/freeze?load_id=x&start_version=1", body).path("code").asString())
        .isEqualTo("conflict");
  }

  @ParameterizedTest
  @ValueSource(strings = {"load_id=x&start_version=1", "start_version=1"})
  void aDryRunOfARefusedLoadHasTheOutcomeOfTheLoad(String parameters) {
    String body = "{\"q\":\"a OR b\"}";
    List<String> previews = List.of("dry_run=true&" + parameters, parameters + "&dry_run=True");
    sendRequest("POST a/freeze?" + parameters, body);
    publisher.publishSegment("b", IdSet.of(4));

    JsonNode refusal = sendRequest("POST a/freeze?" + parameters, body);
    assertThat(refusal.path("code").asString()).isEqualTo("segment_not_found");
    assertThat(previews)
        .map(query -> sendRequest("POST a/freeze?" + query, body))
        .containsOnly(refusal);
  }

  @Test
  void aRefusedDryRunBindsNoLoadAndNeedsNoStartVersion() {
    String request = "POST a/freeze?load_id=x&start_version=1";
    String body = "{\"q\":\"a OR b\"}";
    assertThat(sendRequest(request + "&dry_run=true", body).path("code").asString())
        .isEqualTo("segment_not_found");
    publisher.publishSegment("b", IdSet.of(4));
    assertThat(sendRequest(request, body).path("version").asInt()).isEqualTo(2);

    publisher.addIds("a", IdSet.of(9), LoadOptions.DEFAULT);
    assertThat(sendRequest("PUT a?mode=remove&load_id=y&dry_run=true", "9").path("removed").asInt())
        .isOne();
  }

  @Test
  void anEventsBodyOfManyValuesIsRefusedBeforeItsTreeIsBuilt() {
    // The syntax error at its end is never reached.
    JsonNode refusal = sendRequest("POST a/events", "{\"events\": [" + "{},".repeat(60_000) + "?");

    assertThat(refusal.path("code").asString()).isEqualTo("invalid_argument");
    assertThat(refusal.path("message").asString()).contains("at most 10000 events");
  }

  /** A known issue: the version record keeps the load id after the update's ids are erased. */
  @Test
  void expectedFailureADefaultLoadIdDoesNotIdentifyTheAddedId() {
    String target = "a?mode=add&start_version=1";
    assertThat(sendRequest("PUT " + target, "1234").path("version").asLong()).isEqualTo(2);
    var metadata = new MetadataReader(backend);
    String loadId = metadata.readRecord(metadata.readPointer("a").pointer(), 2).loadId();
    assertThat(loadId).isNotBlank();

    List<Integer> matchingIds =
        IntStream.range(0, 10_000)
            .filter(id -> {
              byte[] request = ("PUT /v1/segments/" + target + "\n" + id).getBytes(UTF_8);
              var digest = ByteBuffer.wrap(BodyDigests.createDigest("SHA-256").digest(request));
              return loadId.startsWith(new UUID(digest.getLong(), digest.getLong()).toString());
            })
            .boxed()
            .toList();
    assertThatThrownBy(() -> assertThat(matchingIds).isEmpty()).hasMessageContaining("[1234]");
  }

  @Test
  void aBodyIsParsedOnlyAfterItsLastByte() {
    byte[] content = "1\n".repeat(1_500_000).getBytes(UTF_8);
    var body = new ByteArrayInputStream(content);

    var _ =
        SpooledBody.parseBody(
            body,
            copy -> {
              assertThat(body.available()).isZero();
              return assertThat(new BufferedInputStream(copy)).hasBinaryContent(content);
            });
  }

  @Test
  void thePolicyGuardsADeletion() {
    assertThat(
            sendRequest("PATCH a/policy?revision=0&max_removed_share=0", "")
                .path("max_removed_share")
                .asDouble())
        .isZero();
    assertThat(sendRequest("PATCH a/policy?revision=1&retention_seconds=60", ""))
        .hasToString(
            "{\"segment\":\"a\",\"max_removed_share\":0.0,\"retention_seconds\":60,\"revision\":2,\"event_time\":false,\"update_retention_seconds\":7776000,\"expire_after_seconds\":0}")
        .isEqualTo(sendRequest("GET a/policy", ""));

    assertThat(sendRequest("DELETE a?start_version=1", "").path("code").asString())
        .isEqualTo("guard_refused");
    assertThat(
            sendRequest("DELETE a?start_version=1&override_policy=true", "")
                .path("version")
                .asInt())
        .isEqualTo(2);
    assertThat(sendRequest("GET a/history", "").findValuesAsString("state"))
        .containsExactly("deleted", "retained");
    assertThat(sendRequest("PUT a?mode=add&load_id=y", "1").path("code").asString())
        .isEqualTo("segment_not_found");
    assertThat(sendRequest("POST b/freeze", "{\"q\":\"a\"}").path("code").asString())
        .isEqualTo("segment_not_found");
  }

  @Test
  void freezesAQueryExactlyAndOnlyOnce() {
    var random = new Random(1);
    int[] sparse = random.ints(1_500_000).toArray();
    int[] dense = random.ints(500_000, 0, 1 << 21).toArray();
    int[] all = IntStream.concat(IntStream.of(sparse), IntStream.of(dense)).toArray();
    publisher.publishSegment("sparse", IdSet.of(sparse));
    publisher.publishSegment("dense", IdSet.of(dense));
    publisher.publishSegment("a", IdSet.of(IntStream.of(all).filter(id -> id % 5 == 0).toArray()));
    String body = "{\"q\": \"(sparse OR dense@1) EXCLUDING a@>=2\"}";

    JsonNode frozen = sendRequest("POST frozen/freeze?load_id=x", body);
    VersionRecord record =
        new MetadataReader(backend).readPointer("frozen").pointer().history().getLast();
    assertThat(record.data().object())
        .isEqualTo(
            ObjectUploader.computeDescriptor(
                IdSet.of(IntStream.of(all).filter(id -> id % 5 != 0).toArray())));
    assertThat(record.notes()).containsEntry("source_versions", "sparse@1 dense@1 a@2");

    String key = publisher.publishSegment("a", IdSet.of(1)).data().getObjectKey();
    byte[] damaged = backend.get(key).orElseThrow().content();
    damaged[22] ^= 2;
    backend.put(key, damaged, WriteCondition.NONE);
    assertThat(sendRequest("POST frozen/freeze?load_id=x", body)).isEqualTo(frozen);
    assertThat(sendRequest("POST frozen/freeze?start_version=1", body).path("code").asString())
        .isEqualTo("corrupt_data");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "POST b/freeze|{\"q\":\"a EXCLUDING typo\"}|segment_not_found",
        "POST b/freeze|{\"q\":\"a@>=2\"}|version_not_found",
        "POST b/freeze|{\"q\":\"a XOR a\"}|guard_refused",
        "POST b/freeze|{\"q\":\"a\",\"base\":1}|invalid_argument",
        "POST b/freeze|{\"q\":\"a\",\"q\":\"a\"}|invalid_argument",
        "POST b/freeze|''|invalid_argument",
        "POST a/rollback|''|invalid_argument",
        "POST a/rollback?version=2&start_version=1|''|version_not_found",
        "POST a/rollback?version=1&base=0|''|conflict",
        "POST b/rollback?version=1&start_version=0|''|segment_not_found",
        "DELETE a|5|invalid_argument",
        "POST a/rollback?version=1|base=0|invalid_argument",
        "DELETE b?start_version=0|''|segment_not_found",
        "GET b/history|''|segment_not_found",
        "GET a/policy?max_removed_share=0|''|invalid_argument",
        "PATCH a/policy?max_removed_share=NaN|''|invalid_argument",
        "PATCH a/policy|max_removed_share=0.05|invalid_argument",
        "PATCH a/policy?revision=0&retention_seconds=1|{\"max_removed_share\":0}|invalid_argument",
        "PATCH a/policy?revision=1&retention_seconds=1|''|conflict",
        "PATCH a/policy?revision=0&max_removed_share=2|''|invalid_argument"
      })
  void refusesAnInvalidRequest(String request, String body, String code) {
    assertThat(sendRequest(request, body).path("code").asString()).isEqualTo(code);
    assertThat(backend.list(ObjectKey.PREFIX)).hasSize(1);
  }

  @Test
  void eventsAndExportsAreOrderedByTheirTimes() {
    createEventTimeSegment();
    String events =
        """
        {"events": [
          {"id": 4294967295, "action": "add", "as_of": "2020-01-03T01:00:00+01:00"},
          {"id": 4294967295, "action": "remove", "as_of": "2020-01-03 00:00:00Z"},
          {"id": 2, "action": "remove", "as_of": "2020-01-03T00:00:00.000001Z"},
          {"id": 3, "action": "add", "as_of": "2020-01-01T00:00:00Z"}]}
        """;
    assertThat(sendRequest("POST e/events", events).path("superseded_count").asInt()).isOne();

    String export = "PUT e?as_of=2020-01-02T00:00:00Z&allow_removals=true";
    JsonNode preview = sendRequest(export + "&dry_run=true", "1\n2\n");
    assertThat(preview.path("added_sample") + " " + preview.path("removed_sample"))
        .isEqualTo("[1] [3]");
    assertThat(sendRequest(export, "1\n2\n").path("cardinality").asInt()).isEqualTo(2);
    assertThat(sendRequest("POST e/events", events).path("superseded_count").asInt()).isEqualTo(2);

    String removal = "PUT e?mode=remove&as_of=2020-01-02T12:00:00Z";
    String ids = "1\n4294967295\n";
    assertThat(sendRequest(removal + "&dry_run=true", ids).path("removed").asInt()).isOne();
    assertThat(sendRequest(removal, ids).path("cardinality").asInt()).isOne();
    assertThat(
            sendRequest("POST e/freeze?as_of=2020-01-02T18:00:00Z", "{\"q\": \"a\"}")
                .path("cardinality")
                .asInt())
        .isEqualTo(3);
    assertThat(sendRequest("PUT e?mode=add&load_id=x", "5").path("code").asString())
        .isEqualTo("guard_refused");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"id": 4294967296, "action": "add", "as_of": "2020-01-01T00:00:00Z"} | events[1].id
          {"id": 1.5, "action": "add", "as_of": "2020-01-01T00:00:00Z"}        | events[1].id
          {"id": 1, "action": "delete", "as_of": "2020-01-01T00:00:00Z"}       | events[1].action
          {"id": 1, "action": "add", "as_of": "2020-01-01T00:00:00"}           | events[1].as_of
          {"id": 1, "action": "add", "as_of": 1577836800}                      | events[1].as_of
          {"id": 1, "action": "add", "as_of": "1960-01-01T00:00:00Z"}          | after 1970
          {"id": 1, "action": "add", "as_of": "9000-01-01T00:00:00Z"}          | 60 s ahead
          {"id": 1, "action": "add"}                                           | exactly the fields
          7                                                                    | exactly the fields
          """)
  void anInvalidEventRefusesItsWholeRequest(String event, String expectedMessage) {
    createEventTimeSegment();
    String body =
        "{\"events\": [{\"id\": 2, \"action\": \"add\", \"as_of\": \"2020-01-01T00:00:00Z\"}, %s]}"
            .formatted(event);
    assertThat(sendRequest("POST e/events", body).path("message").asString())
        .startsWith("events[1]")
        .contains(expectedMessage);
    assertThat(publisher.readVersion("e")).isOne();
  }

  @Test
  void aRepeatedFreezeNeedsItsOriginalTime() {
    createEventTimeSegment();
    String freeze = "POST e/freeze?load_id=f&as_of=2020-01-0%dT00:00:00Z";
    String query = "{\"q\": \"a\"}";
    JsonNode original = sendRequest(freeze.formatted(1), query);
    assertThat(original.path("version").asInt()).isEqualTo(2);
    assertThat(sendRequest(freeze.formatted(1), query)).isEqualTo(original);
    assertThat(sendRequest(freeze.formatted(2), query).path("code").asString())
        .isEqualTo("invalid_argument");
  }

  @Test
  void aResentDatedFreezeIsOneLoadUntilADeletion() {
    createEventTimeSegment();
    String freeze = "POST e/freeze?as_of=2020-01-01T00:00:00Z";
    String query = "{\"q\": \"a\"}";
    JsonNode original = sendRequest(freeze, query);
    publisher.publishSegment("a", IdSet.of(10, 11, 12));
    assertThat(sendRequest(freeze, query)).isEqualTo(original);
    assertThat(sendRequest(freeze + "&start_version=2", query)).isEqualTo(original);

    sendRequest("DELETE e?start_version=2", "");
    assertThat(sendRequest(freeze, query).path("cardinality").asInt()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "99"})
  void aDatedFreezeKeepsItsFirstResultUnderAnotherLoadId(String undatedIds) {
    sendRequest("PUT e?allow_empty=true", undatedIds);
    sendRequest("PATCH e/policy?revision=0&event_time=true", "");
    String freeze = "POST e/freeze?allow_removals=true&as_of=2020-01-01T00:00:00Z";
    String query = "{\"q\": \"a\"}";
    JsonNode original = sendRequest(freeze + "&load_id=first", query);
    publisher.publishSegment("a", IdSet.of(10, 11, 12));
    publisher.publishSegment("b", IdSet.of(20));
    // An event, a late export, and another query of the same time each apply by their own rules.
    sendRequest("PUT e?mode=add&as_of=2020-01-02T00:00:00Z", "7");
    sendRequest("PUT e?allow_removals=true&as_of=2019-01-01T00:00:00Z", "8");
    sendRequest(freeze, "{\"q\": \"b\"}");

    for (String parameter : List.of("&load_id=second", "&base=6", "&dry_run=true", "")) {
      JsonNode repeat = sendRequest(freeze + parameter, query);
      assertThat(repeat.path("cardinality").asInt())
          .as(repeat.toString())
          .isEqualTo(original.path("cardinality").asInt() + 2);
      if (!parameter.contains("dry_run")) {
        assertThat(repeat.path("versions")).isEqualTo(original.path("versions"));
      }
    }
    JsonNode later = sendRequest(freeze.replace(":00Z", ":01Z"), query);
    assertThat(later.path("versions").path("a").asInt()).isEqualTo(2);
  }

  @Test
  void aDatedFreezeWithoutALoadIdPublishesOnceThePolicyIsSet() {
    sendRequest("PUT e?allow_empty=true", "");
    String freeze = "POST e/freeze?as_of=2020-01-01T00:00:00Z";
    String query = "{\"q\": \"a\"}";
    assertThat(sendRequest(freeze, query).path("code").asString()).isEqualTo("guard_refused");
    sendRequest("PATCH e/policy?revision=0&event_time=true", "");
    assertThat(sendRequest(freeze, query).path("cardinality").asInt()).isEqualTo(3);
  }

  @Test
  void aRepeatedDatedFreezePassesItsRowCountAfterALaterEvent() {
    createEventTimeSegment();
    publisher.publishSegment("a", IdSet.of(1, 2, 3));
    sendRequest("PUT e?mode=add&as_of=2020-01-02T00:00:00Z", "7");
    String freeze = "POST e/freeze?load_id=f&expect_rows=3&as_of=2020-01-01T00:00:00Z";
    String query = "{\"q\": \"a\"}";
    JsonNode original = sendRequest(freeze, query);
    assertThat(original.path("cardinality").asInt()).isEqualTo(4);
    assertThat(sendRequest(freeze, query)).isEqualTo(original);
    assertThat(sendRequest(freeze + "&dry_run=true", query).path("cardinality").asInt())
        .isEqualTo(4);
  }

  @Test
  void theHistoryOfAnIdListsEveryEventOfARequest() {
    createEventTimeSegment();
    sendRequest(
        "POST e/events",
        """
        {"events": [
          {"id": 7, "action": "add", "as_of": "2020-01-03T00:00:00Z"},
          {"id": 7, "action": "add", "as_of": "2020-01-01T00:00:00Z"},
          {"id": 4294967295, "action": "add", "as_of": "2020-01-01T00:00:00Z"},
          {"id": 7, "action": "remove", "as_of": "2020-01-02T00:00:00Z"}]}
        """);
    assertThat(
            sendRequest("GET e/history?id=7", "")
                .path("history")
                .valueStream()
                .limit(3)
                .map(entry ->
                    String.join(
                        " ",
                        entry.path("action").asString(),
                        entry.path("as_of").asString(),
                        entry.path("superseded").asString())))
        .containsExactly(
            "add 2020-01-03T00:00:00Z false",
            "remove 2020-01-02T00:00:00Z true",
            "add 2020-01-01T00:00:00Z true");
  }

  private void createEventTimeSegment() {
    sendRequest("PUT e?allow_empty=true", "");
    assertThat(
            sendRequest("PATCH e/policy?revision=0&event_time=true", "")
                .path("event_time")
                .asBoolean())
        .isTrue();
  }

  private boolean hasMetric(String sample) {
    return sendText("GET", "/metrics", "").join().contains("roost_writer_" + sample);
  }

  private void waitUntilMetric(String sample) throws InterruptedException {
    while (!hasMetric(sample)) {
      Thread.sleep(5);
    }
  }

  /** Sends {@code content} as the start of a body of two bytes. */
  private Socket sendRawRequest(String methodAndTarget, String content) throws IOException {
    var socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), server.getAddress().port());
    String headers = " HTTP/1.1\r\nAuthorization: Bearer secret\r\nContent-Length: 2\r\n\r\n";
    socket.getOutputStream().write((methodAndTarget + headers + content).getBytes(UTF_8));
    return socket;
  }

  private JsonNode sendRequest(String request, String body) {
    return sendAsync(request, body).join();
  }

  private CompletableFuture<JsonNode> sendAsync(String request, String body) {
    String[] methodAndTarget = request.split(" ", 2);
    return sendText(methodAndTarget[0], "/v1/segments/" + methodAndTarget[1], body)
        .thenApply(JsonMapper.shared()::readTree);
  }

  private CompletableFuture<String> sendText(String method, String path, String body) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + server.getAddress() + path))
            .header("Authorization", "Bearer secret")
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .build();
    return client
        .sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .thenApply(HttpResponse::body);
  }
}
