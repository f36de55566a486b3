package io.roost.reader;

import static io.roost.reader.RedisLibraries.ERROR;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.devstore.Polling;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.reader.RedisLibraries.Client;
import io.roost.reader.ReplyFaultProxy.Ending;
import io.roost.reader.resp.ErrorReplies;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Redis client libraries receive each error code, and replies that end at each byte. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RedisClientFaultTest {
  private record Query(String text, String reply, String expectedOutput) {}

  private static final Query BIT = new Query("getbit 2", ":1\r\n", "1");
  private static final Query MEMBER = new Query("sismember 2", ":1\r\n", "1");
  private static final Query BATCH =
      new Query("smismember 1 2 3", "*3\r\n:0\r\n:1\r\n:0\r\n", "0 1 0");
  private static final Query COUNT = new Query("scard", ":1500000\r\n", "1500000");
  private static final Query NEXT_BATCH =
      new Query("smismember 2 1 4", "*3\r\n:1\r\n:0\r\n:1\r\n", "1 0 1");

  /**
   * The libraries that docs/resp.md lists as unsafe, and a length of BATCH's reply that shows it.
   */
  private static final Map<String, Integer> UNSAFE_REPLY_LENGTHS =
      Map.of(
          "lettuce", 8,
          "node client.js redis4", 6,
          "php client.php phpredis", 1,
          "php client.php phpredis-pipeline", 1,
          "php client.php predis", 1);

  /** Listed as unsafe, because it takes an unterminated line for a whole one. */
  private static final String GO_REDIS = "./client go-redis";

  /** Also listed as unsafe, but only a race shows it. */
  private static final String RARELY_UNSAFE_LIBRARY = "node client.js redis5";

  private static ReaderFleet fleet;
  private static HostPort address;

  @BeforeAll
  static void startFleet() {
    fleet = new ReaderFleet();
    address = fleet.startReader().getAddress();
  }

  @AfterAll
  static void stopFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @MethodSource("io.roost.reader.RedisLibraries#listLibraries")
  void noErrorLooksLikeAnAnswer(String library) throws IOException {
    try (var proxy = new ReplyFaultProxy(address);
        Client client = RedisLibraries.connect(library, proxy.getPort())) {
      for (ErrorCode code : ErrorCode.values()) {
        for (Query query : List.of(BIT, MEMBER, BATCH)) {
          assertThat(sendUntilAnswered(client, query)).isEqualTo(query.expectedOutput());
          proxy.replaceNextReply(new String(ErrorReplies.encodeError(code), UTF_8), Ending.NONE);

          // A library may repeat the query.
          assertThat(client.sendQuery(query.text()))
              .as("%s after %s", query.text(), code)
              .isIn(ERROR, query.expectedOutput());
          assertThat(proxy.hasPendingFault()).isFalse();
        }
      }
    }
  }

  static Stream<String> listSafeLibraries() {
    return RedisLibraries.listLibraries().stream()
        .filter(library -> !UNSAFE_REPLY_LENGTHS.containsKey(library))
        .filter(library -> !List.of(RARELY_UNSAFE_LIBRARY, GO_REDIS).contains(library));
  }

  static Stream<Arguments> listSafeEndings() {
    return Stream.concat(
        listSafeLibraries()
            .flatMap(library ->
                Stream.of(
                    Arguments.of(library, Ending.CLOSE), Arguments.of(library, Ending.RESET))),
        Stream.of(Arguments.of("lettuce", Ending.RESET)));
  }

  @ParameterizedTest
  @MethodSource("listSafeEndings")
  void aPartialReplyChangesNoAnswer(String library, Ending ending) throws IOException {
    try (var proxy = new ReplyFaultProxy(address);
        Client client = RedisLibraries.connect(library, proxy.getPort())) {
      assertThat(isSafe(proxy, client, COUNT, 4, ending)).as("a partial count").isTrue();
      for (Query query : List.of(MEMBER, BATCH)) {
        for (int length = 1; length < query.reply().length(); length++) {
          assertThat(isSafe(proxy, client, query, length, ending))
              .as("%s with %d bytes of its reply", query.text(), length)
              .isTrue();
        }
      }
    }
  }

  @ParameterizedTest
  @MethodSource("listSafeLibraries")
  void aLibraryWithAPasswordSendsTheUserNameThatNamesItsStore(String library) throws IOException {
    try (var proxy = new ReplyFaultProxy(address);
        Client client = RedisLibraries.connect(library, proxy.getPort())) {
      assertThat(sendUntilAnswered(client, MEMBER)).isEqualTo(MEMBER.expectedOutput());

      assertThat(proxy.getRequests()).containsSubsequence("test-user", "even");
    }
  }

  @Test
  void aStallWithinAReplyChangesNoAnswer() {
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Map<String, Future<Boolean>> outcomes =
          listSafeLibraries()
              .collect(
                  Collectors.toMap(
                      library -> library,
                      library -> executor.submit(() -> isSafe(library, MEMBER, 2, Ending.STALL))));

      outcomes.forEach((library, outcome) ->
          assertThat(outcome).as(library).succeedsWithin(Duration.ofMinutes(2)).isEqualTo(true));
    }
  }

  @Test
  @EnabledIfEnvironmentVariable(named = RedisLibraries.DIRECTORY_VARIABLE, matches = ".+")
  void expectedFailureGoRedisReadsAPartialCount() throws IOException {
    assertThat(isSafe(GO_REDIS, COUNT, 4, Ending.CLOSE)).isFalse();
  }

  static Stream<String> listUnsafeLibraries() {
    return RedisLibraries.listLibraries().stream().filter(UNSAFE_REPLY_LENGTHS::containsKey);
  }

  @ParameterizedTest
  @MethodSource("listUnsafeLibraries")
  void theLibrariesListedAsUnsafeKeepAPartialReply(String library) throws IOException {
    assertThat(isSafe(library, BATCH, UNSAFE_REPLY_LENGTHS.get(library), Ending.CLOSE)).isFalse();
  }

  private static boolean isSafe(String library, Query query, int replyLength, Ending ending)
      throws IOException {
    try (var proxy = new ReplyFaultProxy(address);
        Client client = RedisLibraries.connect(library, proxy.getPort())) {
      return isSafe(proxy, client, query, replyLength, ending);
    }
  }

  /** Returns whether {@code query} fails or is right, and the next answer is right. */
  private static boolean isSafe(
      ReplyFaultProxy proxy, Client client, Query query, int replyLength, Ending ending) {
    assertThat(sendUntilAnswered(client, query)).isEqualTo(query.expectedOutput());
    proxy.replaceNextReply(query.reply().substring(0, replyLength), ending);
    String output = client.sendQuery(query.text());
    assertThat(proxy.hasPendingFault()).isFalse();
    return List.of(ERROR, query.expectedOutput()).contains(output)
        && NEXT_BATCH.expectedOutput().equals(sendUntilAnswered(client, NEXT_BATCH));
  }

  /** Some libraries fail queries while they reconnect. Returns null if the program has exited. */
  private static String sendUntilAnswered(Client client, Query query) {
    var output = new AtomicReference<String>();
    Polling.waitUntil(() -> {
      output.set(client.sendQuery(query.text()));
      return !ERROR.equals(output.get());
    });
    return output.get();
  }
}
