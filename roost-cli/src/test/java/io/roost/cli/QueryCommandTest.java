package io.roost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpHandlers;
import com.sun.net.httpserver.HttpServer;
import io.roost.bitmap.IdSet;
import io.roost.protocol.Release;
import io.roost.reader.ReaderServer;
import io.roost.storage.publish.LoadOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.roaringbitmap.buffer.ImmutableRoaringBitmap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Runs the query commands against a reader in this process. */
class QueryCommandTest {
  @AutoClose private static Publisher publisher;
  @AutoClose private static ReaderServer reader;

  private final StringWriter errors = new StringWriter();

  @TempDir private Path directory;

  @BeforeAll
  @Timeout(60)
  static void startReader() throws InterruptedException {
    var store = new InMemoryObjectStore();
    publisher = new Publisher(store);
    publisher.publishSegment("vip", IdSet.of(1));
    publisher.publishSegment("vip", IdSet.of(0, 7, 65_536, Integer.MIN_VALUE, -1));
    publisher.publishSegment("eu:out.2", IdSet.of(7));
    publisher.publishSegment("deleted", IdSet.of(1));
    publisher.deleteSegment("deleted", LoadOptions.DEFAULT);
    reader = TestReaders.startReader(store);
  }

  @Test
  void containsPrintsOneLinePerId() {
    assertThat(runCommand(0, "contains", "vip EXCLUDING eu:out.2", "4294967295", "7", "0").lines())
        .containsExactly("true", "false", "true");
  }

  @Test
  void countAppliesRangeAndPinnedVersion() {
    assertThat(runCommand(0, "count", "vip", "--from=7", "--to=2147483648")).isEqualTo("3");
    assertThat(runCommand(0, "count", "vip@1")).isEqualTo("1");
  }

  @Test
  void refusesAPinOnOnlyOneOccurrenceOfAName() {
    assertThat(runCommand(2, "contains", "eu:out.2 EXCLUDING vip@1 EXCLUDING vip", "7")).isEmpty();
    assertThat(errors.toString()).contains("vip contradicts vip@1");
  }

  @Test
  void explainPrintsEachOperand() {
    assertThat(runCommand(0, "explain", "vip and eu:out.2", "0").lines())
        .containsExactly("vip and eu:out.2: false", "  vip@2: true", "  eu:out.2@1: false");
  }

  @Test
  void membershipsPrintsTheSegmentsThatHoldTheId() {
    assertThat(runCommand(0, "memberships", "7").lines()).contains("eu:out.2", "vip");
    assertThat(runCommand(0, "memberships", "0", "--prefix=eu:", "--json"))
        .startsWith("{\"segments\":[],\"versions\":{\"eu:out.2\":1},\"version_tags\":");
    assertThat(runCommand(2, "memberships", "4294967296")).isEmpty();
  }

  @Test
  void topPrintsTheLoadAndTheEstimates() {
    runCommand(0, "contains", "vip", "7");
    assertThat(runCommand(0, "top", "--by=bytes")).contains("  vip", "at twice the memory");
    assertThat(runCommand(0, "top", "--json"))
        .contains("\"segment\":\"vip\",\"checks_per_second\":");
    assertThat(runCommand(2, "top", "--by=size")).isEmpty();
    assertThat(runCommand(2, "top", "--limit=0")).isEmpty();
  }

  @Test
  void warmPrintsTheCachedShare() {
    assertThat(runCommand(0, "warm", "vip", "--for", "90s")).isEqualTo("100% cached");
    assertThat(runCommand(2, "warm", "vip", "--for", "2h")).isEmpty();
  }

  @Test
  void splitPrintsRangesThatCoverAllIds() {
    assertThat(runCommand(0, "split", "vip EXCLUDING eu:out.2", "2"))
        .matches("0\t\\d+\t2\\R\\d+\t4294967295\t2");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          contains vip 7 8 | {"members":[true,false],"versions":{"vip":2}}
          count vip        | {"count":5,"versions":{"vip":2}}
          explain vip 7    | {"member":true,"operands":{"vip":true},"versions":{"vip":2}}
          split vip@1 1    | {"parts":[{"from":0,"to":4294967295,"count":1}],"versions":{"vip":1}}
          """)
  void printsJsonWithVersions(String arguments, String expectedJson) {
    assertThat(runCommand(0, (arguments + " --json").split(" ")).replaceAll("[0-9a-f]{16}", "TAG"))
        .isEqualTo(expectedJson.replaceFirst("}$", ",\"version_tags\":{\"vip\":\"TAG\"}}"));
  }

  @Test
  void exportSelectsFormatByExtension() throws IOException {
    Path text = directory.resolve("ids.txt");
    Path roaring = directory.resolve("ids.roaring");
    runCommand(0, "export", "vip", "--from=8", "--output=" + text);
    runCommand(0, "export", "vip", "--output=" + roaring);

    assertThat(Files.readAllLines(text)).containsExactly("65536", "2147483648", "4294967295");
    assertThat(new ImmutableRoaringBitmap(ByteBuffer.wrap(Files.readAllBytes(roaring))).toArray())
        .containsExactly(0, 7, 65_536, Integer.MIN_VALUE, -1);
  }

  @Test
  void findsNewSegmentsBeforeTheNextCatalogPoll() {
    for (int i = 0; i < 5; i++) {
      publisher.publishSegment("new-" + i, IdSet.of(7, 8));
      assertThat(runCommand(0, "count", "vip AND new-" + i)).isEqualTo("1");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "vip OR misspelt, segment_not_found: segment misspelt does not exist",
    "vip OR deleted, segment_not_found: segment deleted was deleted in version 2",
    "vip@>=3, version_not_found"
  })
  void reportsErrorsWithoutAResult(String expression, String expectedMessage) {
    Path file = directory.resolve("ids.txt");
    assertThat(runCommand(1, "contains", expression, "7")).isEmpty();
    runCommand(1, "export", expression, "--output=" + file);

    assertThat(file).doesNotExist();
    assertThat(errors.toString().lines())
        .hasSize(2)
        .allSatisfy(line -> assertThat(line).startsWith("roost: " + expectedMessage));
  }

  @Test
  void exportRetriesOnlyOnTheStoreThatItFirstReached() throws IOException {
    var refusingReader =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    refusingReader.createContext(
        "/",
        HttpHandlers.of(429, Headers.of("Roost-Store-Id", "first"), "{\"code\":\"overloaded\"}"));
    refusingReader.start();
    Path file = directory.resolve("ids.txt");
    try {
      String address = "127.0.0.1:" + refusingReader.getAddress().getPort();
      runCommand(1, "export", "vip", "--output=" + file, "--reader=" + address);
    } finally {
      refusingReader.stop(0);
    }

    assertThat(errors.toString()).contains("The request is for store", "first");
    assertThat(file).doesNotExist();
  }

  @ParameterizedTest
  @CsvSource({"200, ''", "200, OK", "502, Bad Gateway", "401, {\"code\":\"unauthenticated\"}"})
  void exportSkipsAnotherServer(int status, String body) throws IOException {
    var server = HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    server.createContext("/", HttpHandlers.of(status, Headers.of(), body));
    server.start();
    Path file = directory.resolve("ids.txt");
    try {
      runCommand(
          0,
          "export",
          "vip@1",
          "--output=" + file,
          "--reader=127.0.0.1:" + server.getAddress().getPort());
    } finally {
      server.stop(0);
    }

    assertThat(file).hasContent("1");
  }

  @Test
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void exportLeavesASilentReader() throws IOException {
    Path file = directory.resolve("ids.txt");
    try (var silent = new ServerSocket(0, 8, InetAddress.ofLiteral("127.0.0.1"))) {
      runCommand(
          0, "export", "vip@1", "--output=" + file, "--reader=127.0.0.1:" + silent.getLocalPort());
    }

    assertThat(file).hasContent("1");
  }

  @Test
  void exportAcceptsTheMostOperandsWithTheLongestNames() throws IOException {
    List<String> names = IntStream.range(0, 256).mapToObj("n%0127d"::formatted).toList();
    names.forEach(name -> publisher.publishSegment(name, IdSet.of(names.indexOf(name))));
    // Otherwise the export would wait for 256 rate-limited pointer reads.
    try (var client = TestReaders.connectClient(reader)) {
      names.forEach(name -> client.count(name + "@latest"));
    }
    Path file = directory.resolve("ids.txt");

    runCommand(0, "export", String.join(" OR ", names), "--output=" + file);

    assertThat(Files.readAllLines(file)).hasSize(256);
  }

  @ParameterizedTest
  @ValueSource(strings = {"rw-------", "rw-rw----", "r--r--r--"})
  void exportKeepsTheModeOfTheFileThatItReplaces(String mode) throws IOException {
    Path file = Files.writeString(directory.resolve("ids.txt"), "2");
    Files.setPosixFilePermissions(file, PosixFilePermissions.fromString(mode));

    runCommand(0, "export", "vip@1", "--output=" + file);

    assertThat(file).hasContent("1");
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file))).isEqualTo(mode);
  }

  @Test
  void statusReportsAGivenReaderThatIsNoMember() throws IOException {
    try (var refusingSocket = new Socket()) {
      refusingSocket.bind(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0));
      String address = "127.0.0.1:" + refusingSocket.getLocalPort();

      assertThat(
              runCommand(
                  1, "status", "--reader=" + address + ",localhost:" + reader.getAddress().port()))
          .hasLineCount(3)
          .containsSubsequence(reader.getAddress().toString(), address, "unreachable");
    }
  }

  @ParameterizedTest
  @CsvSource({"count, false", "export, false", "count, true", "export, true"})
  @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void triesEveryAddressOfAHostName(String command, boolean isFirstSilent) throws Exception {
    Path hostsFile =
        Files.writeString(
            directory.resolve("hosts"), "127.0.0.2 readers.test\n127.0.0.1 readers.test\n");
    var builder =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED",
                "-Djdk.net.hosts.file=" + hostsFile,
                "--class-path=" + System.getProperty("java.class.path"),
                Main.class.getName(),
                command,
                "vip@1",
                "--token=" + TestReaders.TOKEN,
                "--reader=readers.test:" + reader.getAddress().port())
            .redirectError(ProcessBuilder.Redirect.INHERIT);

    try (var refusingSocket = new Socket();
        var silentSocket = new ServerSocket()) {
      var firstAddress = new InetSocketAddress("127.0.0.2", reader.getAddress().port());
      if (isFirstSilent) {
        silentSocket.bind(firstAddress);
      } else {
        refusingSocket.bind(firstAddress);
      }
      Process process = builder.start();
      assertThat(process.inputReader(UTF_8).readAllLines()).containsExactly("1");
      assertThat(process.waitFor()).isZero();
    }
  }

  @Test
  void statusPrintsOneRowPerReader() {
    assertThat(runCommand(0, "status"))
        .hasLineCount(2)
        .containsSubsequence("READER", "HIT RATIO", reader.getAddress().toString(), "/512");
    JsonNode status = JsonMapper.shared().readTree(runCommand(0, "status", "--json"));
    assertThat(status.get("reader").asString()).isEqualTo(reader.getAddress().toString());
    assertThat(status.get("memory_limit_bytes").asLong()).isEqualTo(512L << 20);
    assertThat(status.get("release").asString()).isEqualTo(Release.NUMBER);
  }

  /** Returns standard output. */
  private String runCommand(int expectedExitCode, String... command) {
    String[] arguments =
        Stream.concat(
                Stream.of(command),
                Stream.of("--reader=" + reader.getAddress(), "--token=" + TestReaders.TOKEN))
            .toArray(String[]::new);
    var output = new StringWriter();
    int exitCode =
        Main.createCommandLine(arguments)
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(arguments);
    assertThat(exitCode).as("exit code; standard error: %s", errors).isEqualTo(expectedExitCode);
    return output.toString().strip();
  }
}
