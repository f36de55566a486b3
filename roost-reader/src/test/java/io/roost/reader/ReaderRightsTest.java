package io.roost.reader;

import static io.roost.devstore.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.roost.client.RoostClient;
import io.roost.client.connection.ConnectionOptions;
import io.roost.client.credentials.Tokens;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.IdRange;
import io.roost.protocol.placement.Assignment;
import io.roost.protocol.wire.FrameType;
import io.roost.protocol.wire.Frames;
import io.roost.protocol.wire.Query;
import io.roost.protocol.wire.Request;
import io.roost.protocol.wire.Requests;
import io.roost.protocol.wire.TopSegments;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Tries every request of a reader with every right. A new request needs a row here. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReaderRightsTest {
  /** The peer token is not the first, and "opted" is only a prefix of a segment's name. */
  private static final String TOKEN_FILE =
      """
      none name=none
      read name=read read=even,tri*,opted
      add name=add add=*
      write name=write write=*
      admin name=admin admin=*
      read-all name=read-all read=*
      bare
      peer name=peer read=* admin=*
      bare-client
      """;

  private static final List<String> TOKENS =
      TOKEN_FILE.lines().map(line -> line.split(" ", 2)[0]).toList();

  /** The token "read" may read only the first. It repeats, since a reader caches decisions. */
  private static final List<String> SEGMENTS = List.of("even", "opted-out", "even", "opted-out");

  private enum Requirement {
    TOKEN,
    READ,
    MONITORING,
    PEER;

    boolean isMet(String token, String segment) {
      return switch (this) {
        case TOKEN -> true;
        case READ -> MONITORING.isMet(token, segment) || (token + segment).equals("readeven");
        case MONITORING ->
            token.equals("read-all") || token.equals("bare-client") || PEER.isMet(token, segment);
        case PEER -> token.equals("peer") || token.equals("bare");
      };
    }
  }

  /** Each row has a requirement, a method, a target and a body. SEGMENT is replaced. */
  private static final String HTTP_ROWS =
      """
      READ GET /v1/contains?q=triple+OR+SEGMENT&id=6
      READ POST /v1/contains {"q": "triple OR SEGMENT", "ids": [6]}
      READ GET /v1/explain?q=triple+OR+SEGMENT&id=6
      READ POST /v1/explain {"q": "triple OR SEGMENT", "id": 6}
      READ GET /v1/count?q=triple+EXCLUDING+SEGMENT@1&to=9
      READ GET /v1/members?q=triple+AND+SEGMENT@latest&to=9
      READ GET /v1/export?q=triple+AND+SEGMENT&to=9
      READ GET /v1/split?q=triple+AND+SEGMENT&parts=2&to=9
      READ POST /v1/warm {"q": "triple AND SEGMENT", "seconds": 1}
      READ GET /v1/segments/SEGMENT
      TOKEN GET /v1/segments
      TOKEN GET /v1/memberships?id=6
      MONITORING GET /metrics
      MONITORING GET /v1/top
      TOKEN GET /healthz
      TOKEN GET /readyz
      """;

  private static final String RESP_ROWS =
      """
      READ GETBIT SEGMENT 6
      READ SISMEMBER SEGMENT 6
      READ SMISMEMBER SEGMENT 6 7
      READ ROOST.CONTAINS SEGMENT 6
      READ SCARD SEGMENT
      READ BITCOUNT SEGMENT 0 1
      READ ROOST.COUNT SEGMENT
      READ SINTERCARD 2 triple SEGMENT
      READ EXISTS triple SEGMENT
      TOKEN AUTH TOKEN
      TOKEN HELLO 3
      TOKEN PING
      TOKEN ECHO SEGMENT
      TOKEN SELECT 0
      TOKEN CLIENT SETNAME a
      TOKEN COMMAND
      TOKEN READONLY
      TOKEN INFO
      TOKEN QUIT
      """;

  private record NativeRow(Requirement requirement, Function<Query, Request<?>> factory) {}

  private static final IdRange RANGE = new IdRange(0, 9);
  private static final List<NativeRow> NATIVE_ROWS =
      List.of(
          new NativeRow(Requirement.TOKEN, _ -> Requests.PING),
          new NativeRow(Requirement.TOKEN, _ -> Requests.createAssignment(Assignment.EMPTY)),
          new NativeRow(Requirement.TOKEN, _ -> Requests.createList("", "")),
          new NativeRow(Requirement.MONITORING, _ -> Requests.STATUS),
          new NativeRow(
              Requirement.MONITORING, _ -> Requests.createTop(TopSegments.Order.MISSES, 1, true)),
          new NativeRow(Requirement.READ, query -> Requests.createContains(query, 6)),
          new NativeRow(Requirement.READ, query -> Requests.createContains(query, 6, 7)),
          new NativeRow(Requirement.READ, query -> Requests.createMergedChecks(query, 6, 7)),
          new NativeRow(Requirement.READ, query -> Requests.createExplain(query, 6)),
          new NativeRow(Requirement.READ, query -> Requests.createCount(query, List.of(RANGE))),
          new NativeRow(Requirement.READ, query -> Requests.createPage(query, RANGE, 9, 1 << 16)),
          new NativeRow(Requirement.READ, query -> Requests.createSplit(query, RANGE, 2)),
          new NativeRow(Requirement.READ, query -> Requests.createWarm(query, 1)),
          new NativeRow(
              Requirement.PEER,
              query -> Requests.createContainsPart(query, new int[] {6}, new long[4])));

  /** These are sent with a payload that is invalid, which only a peer may find out. */
  private static final List<FrameType> PEER_TYPES = List.of(FrameType.PEER_MESSAGE, FrameType.FILL);

  @AutoClose private final ReaderFleet fleet = new ReaderFleet();
  private ReaderServer reader;

  @BeforeAll
  void startReaders(@TempDir Path directory) throws IOException {
    var options = createOptions(Files.writeString(directory.resolve("tokens"), TOKEN_FILE));
    reader = fleet.startReader(options, null);
    ReaderFleet.waitForMembers(List.of(reader, fleet.startReader(options, null)));
  }

  @Test
  void checksEveryHttpEndpoint() throws Exception {
    Set<String> endpoints = new TreeSet<>();
    for (String row : HTTP_ROWS.lines().toList()) {
      for (String token : TOKENS) {
        for (String segment : SEGMENTS) {
          String[] fields = (row.replace("SEGMENT", segment) + " ").split(" ", 4);
          boolean isAllowed = Requirement.valueOf(fields[0]).isMet(token, segment);
          new DocumentedApi(reader, token)
              .sendRequest(fields[1], fields[2], fields[3].strip(), isAllowed ? 200 : 403);
        }
      }
      endpoints.add(row.replaceFirst("\\w+ (\\w+ [^? ]+).*", "$1").replace("SEGMENT", "{name}"));
    }
    assertThat(endpoints).hasSameElementsAs(reader.getHttpApi().describeRoutes().keySet());
  }

  @Test
  void checksEveryRespCommand() throws IOException {
    for (String row : RESP_ROWS.lines().toList()) {
      String[] fields = row.split(" ", 2);
      for (String token : TOKENS) {
        for (String segment : SEGMENTS) {
          String command = fields[1].replace("SEGMENT", segment).replace("TOKEN", token);
          assertThat(executeCommand(token, command))
              .as("%s with token %s", command, token)
              .matches(
                  Requirement.valueOf(fields[0]).isMet(token, segment)
                      ? "[^-].*"
                      : "-ROOSTERR permission_denied: .*'read' on segment.*");
        }
      }
    }
  }

  /** Commands are cases of switches, so this offers the reader each keyword of their sources. */
  @Test
  void hasRowForEveryRespCommand() throws IOException {
    Set<String> commands = new TreeSet<>();
    try (Stream<Path> files = Files.list(Path.of("src/main/java/io/roost/reader/resp"))) {
      for (Path file : files.toList()) {
        var keyword = Pattern.compile("\"([A-Z][A-Z._-]+)\"").matcher(Files.readString(file));
        while (keyword.find()) {
          if (!executeCommand("bare", keyword.group(1)).contains("unknown command")) {
            commands.add(keyword.group(1));
          }
        }
      }
    }
    assertThat(RESP_ROWS.lines().map(row -> row.split(" ", 3)[1])).hasSameElementsAs(commands);
  }

  @Test
  @SuppressWarnings("EnumOrdinal") // The ordinal is the wire encoding.
  void checksEveryNativeMessage() throws IOException {
    var types = EnumSet.of(FrameType.REPLY, FrameType.ERROR, FrameType.HELLO, FrameType.CANCEL);
    for (String token : TOKENS) {
      for (String segment : SEGMENTS) {
        for (NativeRow row : NATIVE_ROWS) {
          Request<?> request = row.factory.apply(Query.withMinimumVersions("triple OR " + segment));
          assertThat(sendFrame(token, encodeRequest(request)))
              .as("%s of %s with token %s", request.getType(), segment, token)
              .isEqualTo(row.requirement.isMet(token, segment) ? "reply" : "permission_denied");
          types.add(request.getType());
        }
      }
      for (FrameType type : PEER_TYPES) {
        ByteBuf frame = encodeRequest(Requests.createPeerMessage(new byte[] {-1}));
        assertThat(sendFrame(token, frame.setByte(1, type.ordinal())).equals("permission_denied"))
            .as("%s with token %s", type, token)
            .isNotEqualTo(Requirement.PEER.isMet(token, ""));
        types.add(type);
      }
    }
    assertThat(types).containsExactly(FrameType.values());
  }

  @Test
  void deniesMissingSegmentsLikeExistingOnes() throws Exception {
    var api = new DocumentedApi(reader, "read");
    api.getJson("/v1/count?q=triangle", 404);
    assertThat(api.getJson("/v1/count?q=triangle OR square", 403).path("message").asString())
        .isEqualTo("Token 'read' lacks the right 'read' on segment 'square'");
    assertThat(executeCommand("read", "EXISTS square")).contains("permission_denied");
  }

  @Test
  void deniesCursorOfAnotherToken() throws Exception {
    String target = "/v1/members?q=opted-out&limit=1";
    JsonNode page = new DocumentedApi(reader, "bare").getJson(target, 200);
    new DocumentedApi(reader, "read")
        .getJson(target + "&cursor=" + page.path("next_cursor").asString(), 403);
  }

  @Test
  void listsOnlyReadableSegments() throws Exception {
    var expectedNames =
        Map.of(
            "none", List.of(),
            "write", List.of(),
            "read", List.of("even", "triple"),
            "read-all", List.of("even", "opted-out", "triple"));
    for (var entry : expectedNames.entrySet()) {
      List<String> names = new ArrayList<>();
      for (String cursor = ""; cursor != null; ) {
        JsonNode page =
            new DocumentedApi(reader, entry.getKey())
                .getJson("/v1/segments?limit=1&cursor=" + cursor, 200);
        names.addAll(page.findValuesAsString("segment"));
        cursor = page.path("next_cursor").stringValue(null);
      }
      assertThat(names).isEqualTo(entry.getValue());
      JsonNode memberships =
          new DocumentedApi(reader, entry.getKey()).getJson("/v1/memberships?id=6", 200);
      assertThat(memberships.path("versions").propertyNames()).hasSameElementsAs(names);
      String address = reader.getAddress().toString();
      try (var client = RoostClient.builder(address).setToken(entry.getKey()).connect()) {
        assertThat(client.listMemberships(6, "").versions()).containsOnlyKeys(names);
      }
    }
  }

  @Test
  void checksEachCommandOfPipelineWithItsOwnToken() throws IOException {
    try (var socket = new TextSocket(reader.getAddress())) {
      socket.sendText(
          Stream.of(
                  "AUTH bare",
                  "GETBIT opted-out 6",
                  "AUTH read",
                  "GETBIT even 6",
                  "GETBIT opted-out 6",
                  "GETBIT opted-out 6",
                  "GETBIT even 7",
                  "QUIT")
              .map(command -> TextSocket.encodeCommand(command.split(" ", -1)))
              .collect(Collectors.joining()));
      assertThat(socket.readRemainingLines())
          .matches("\\+OK :1 \\+OK :1 (-ROOSTERR permission_denied.*?'opted-out' ){2}:0 \\+OK");
    }
  }

  @Test
  void appliesReloadedRightsToOpenConnections(@TempDir Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("tokens"), "bare\na name=a read=even");
    ConnectionOptions options = createOptions(file);
    try (var otherFleet = new ReaderFleet()) {
      ReaderServer server = otherFleet.startReader(options, null);
      var api = new DocumentedApi(server, "a");
      try (var client =
              RoostClient.builder(server.getAddress().toString()).setToken("a").connect();
          var socket = new TextSocket(server.getAddress())) {
        assertThat(socket.executeCommand("AUTH", "a")).isEqualTo("+OK");
        for (List<String> segments :
            List.of(List.of("even", "triple"), List.of("triple", "even"))) {
          String allowed = segments.getFirst();
          String denied = segments.getLast();
          Files.writeString(file, "bare\na name=a read=" + allowed + "\nmarker-" + allowed + "\n");
          waitUntil(() -> options.tokens().getAll().contains("marker-" + allowed));

          assertThatThrownBy(() -> client.contains(denied, 6))
              .hasFieldOrPropertyWithValue("code", ErrorCode.PERMISSION_DENIED);
          assertThat(client.contains(allowed, 6).getValue()).isTrue();
          assertThat(socket.executeCommand("GETBIT", denied, "6")).contains("permission_denied");
          assertThat(socket.executeCommand("GETBIT", allowed, "6")).isEqualTo(":1");
          api.getJson("/v1/contains?id=6&q=" + denied, 403);
          api.getJson("/v1/contains?id=6&q=" + allowed, 200);
        }
      }
    }
  }

  @Test
  void needsTokenForPeers(@TempDir Path directory) throws IOException {
    var options = createOptions(Files.writeString(directory.resolve("tokens"), "a name=a read=*"));
    assertThatThrownBy(() -> ReaderFleet.createSettings(options, null))
        .hasMessageContaining("name=readers read=* admin=*");
  }

  @Test
  void refusesAReloadWithoutATokenForPeers(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("tokens"), "bare\n");
    ConnectionOptions options = createOptions(file);
    var wasValidated = new CompletableFuture<Boolean>();
    options
        .tokens()
        .addValidator(next -> {
          if (!next.getAll().contains("bare")) {
            wasValidated.complete(true);
          }
        });
    var _ = ReaderFleet.createSettings(options, null);
    List<List<String>> accepted = new CopyOnWriteArrayList<>();
    options.tokens().addValidator(next -> accepted.add(next.getAll()));

    Files.writeString(file, "a name=a read=*\n");
    wasValidated.join();
    Files.writeString(file, "other\n");
    waitUntil(() -> options.tokens().getAll().contains("other"));

    assertThat(accepted).containsExactly(List.of("bare"), List.of("other"));
  }

  /** The readers' files are at consecutive steps of docs/security.md. */
  @Test
  void peersStayConnectedWhileTheirFormerTokenIsRestricted(@TempDir Path directory)
      throws Exception {
    String readers = "new name=readers read=* admin=*\n";
    List<Path> files = List.of(directory.resolve("first"), directory.resolve("second"));
    List<ConnectionOptions> options = new ArrayList<>();
    List<ReaderServer> servers = new ArrayList<>();
    try (var otherFleet = new ReaderFleet()) {
      for (Path file : files) {
        options.add(createOptions(Files.writeString(file, "old\n" + readers)));
        servers.add(otherFleet.startReader(options.getLast(), null));
      }
      ReaderFleet.waitForMembers(servers);
      for (String text : List.of(readers + "old\n", readers + "old name=mailer read=even\n")) {
        for (int index = 0; index < files.size(); index++) {
          Tokens tokens = options.get(index).tokens();
          List<String> previous = tokens.getAll();
          Files.writeString(files.get(index), text + "marker" + text.length() + " name=marker\n");
          waitUntil(() -> !tokens.getAll().equals(previous));
          for (ReaderServer server : servers) {
            var api = new DocumentedApi(server, "new");
            while (api.getJson("/v1/top", 200).path("readers").asInt() != 2) {
              Thread.sleep(20);
            }
          }
        }
      }
    }
  }

  @Test
  void aClientSendsItsReloadedTokenAfterADenial(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("tokens"), "read\n");
    try (var client =
        RoostClient.builder(reader.getAddress().toString()).setTokenFile(file).connect()) {
      assertThat(client.contains("even", 6).getValue()).isTrue();
      Files.writeString(file, "read-all\n");
      waitUntil(() -> catchThrowable(() -> client.count("opted-out")) == null);
      assertThat(client.contains("opted-out", 6).getValue()).isTrue();
    }
  }

  @Test
  void anExportEndsAfterItsRightIsRemoved(@TempDir Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("tokens"), "bare\na name=a read=*\n");
    ConnectionOptions options = createOptions(file);
    try (var otherFleet = new ReaderFleet()) {
      ReaderServer server = otherFleet.startReader(options, null);
      try (var socket = new Socket()) {
        socket.setReceiveBufferSize(4096);
        socket.connect(server.getAddress().toSocketAddress());
        socket
            .getOutputStream()
            .write(
                "GET /v1/export?q=even HTTP/1.1\r\nAuthorization: Bearer a\r\nConnection: close\r\n\r\n"
                    .getBytes(UTF_8));
        assertThat(socket.getInputStream().readNBytes(12))
            .asString(UTF_8)
            .isEqualTo("HTTP/1.1 200");

        Files.writeString(file, "bare\na name=a read=triple\nmarker name=marker\n");
        waitUntil(() -> options.tokens().getAll().contains("marker"));

        var rest = new ByteArrayOutputStream();
        var _ = catchThrowable(() -> socket.getInputStream().transferTo(rest)); // It may be reset.
        assertThat(rest.toString(UTF_8).endsWith("\r\n0\r\n\r\n")).isFalse();
      }
    }
  }

  private static ConnectionOptions createOptions(Path tokenFile) {
    return new ConnectionOptions(Tokens.watchFile(tokenFile), null, _ -> {});
  }

  private String executeCommand(String token, String command) throws IOException {
    try (var socket = new TextSocket(reader.getAddress())) {
      assertThat(socket.executeCommand("AUTH", token)).isEqualTo("+OK");
      return socket.executeCommand(command.split(" ", -1));
    }
  }

  private static ByteBuf encodeRequest(Request<?> request) {
    ByteBuf frame = Unpooled.buffer();
    Frames.writeRequest(frame, 1, request);
    return frame;
  }

  /** Returns "reply", or the code of the error. */
  private String sendFrame(String token, ByteBuf frame) throws IOException {
    try (var socket = new Socket(InetAddress.getLoopbackAddress(), reader.getAddress().port())) {
      String outcome = "";
      for (ByteBuf request : List.of(encodeRequest(Requests.createHello(token)), frame)) {
        request.readBytes(socket.getOutputStream(), request.readableBytes());
        ByteBuf header =
            Unpooled.wrappedBuffer(socket.getInputStream().readNBytes(Frames.HEADER_LENGTH));
        byte[] payload =
            socket.getInputStream().readNBytes((int) Frames.getPayloadLength(header, 0));
        outcome =
            Frames.getType(header, 0) == FrameType.REPLY
                ? "reply"
                : Requests.readError(Unpooled.wrappedBuffer(payload)).getCode().getWireName();
      }
      return outcome;
    }
  }
}
