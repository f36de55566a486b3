package io.roost.reader;

import static io.roost.reader.ReaderFleet.AUDIENCE;
import static io.roost.reader.ReaderFleet.AUDIENCE_SIZE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lettuce.core.RedisClient;
import io.roost.client.connection.ConnectionOptions;
import io.roost.protocol.HostPort;
import java.net.URI;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import redis.clients.jedis.Jedis;

/** Unmodified clients query a fleet of two readers, with and without a token. */
@Timeout(120)
class RedisClientsTest {
  private static final String TOOLS_VARIABLE = "ROOST_TEST_REDIS_TOOLS";

  private static final String PYTHON_PROGRAM =
      """
      import sys, redis
      for protocol in (2, 3):
          client = redis.Redis.from_url(sys.argv[1], protocol=protocol)
          print(client.pipeline(transaction=False).getbit("even", 2).smismember("even", [1, 2]).scard("opted-out").execute())
      """;

  @ParameterizedTest
  @ValueSource(strings = {"", "secret"})
  void servesJedis(String token) {
    try (var fleet = new ReaderFleet();
        var jedis = new Jedis(URI.create(createUrl(startReaders(fleet, token), token)))) {
      assertThat(jedis.getbit(AUDIENCE, 18)).isTrue();
      assertThat(jedis.smismember(AUDIENCE, "12", "24")).containsExactly(false, true);
      assertThat(jedis.bitcount(AUDIENCE)).isEqualTo(AUDIENCE_SIZE);
      assertThatThrownBy(() -> jedis.sismember("missing", "1"))
          .hasMessageContaining("segment_not_found");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "secret"})
  void servesLettuce(String token) {
    try (var fleet = new ReaderFleet();
        var client = RedisClient.create(createUrl(startReaders(fleet, token), token));
        var connection = client.connect()) {
      assertThat(connection.sync().sismember(AUDIENCE, "18")).isTrue();
      assertThat(connection.sync().sintercard(AUDIENCE, "even")).isEqualTo(AUDIENCE_SIZE);
      assertThat(connection.sync().exists("even", "missing")).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "secret"})
  @EnabledIfEnvironmentVariable(named = TOOLS_VARIABLE, matches = ".+")
  void servesCurlValkeyCliAndRedisPy(String token) throws Exception {
    String tools = System.getenv(TOOLS_VARIABLE);
    try (var fleet = new ReaderFleet()) {
      HostPort address = startReaders(fleet, token);
      String url = createUrl(address, token);
      assertThat(
              runProgram(tools + "/valkey-cli", "--no-auth-warning", "-u", url, "SCARD", AUDIENCE))
          .isEqualTo(AUDIENCE_SIZE + "\n");
      assertThat(runProgram(tools + "/python", "-c", PYTHON_PROGRAM, url))
          .isEqualTo("[1, [0, 1], 3]\n".repeat(2));
      assertThat(
              runProgram(
                  "curl",
                  "-sS",
                  "--noproxy",
                  "*",
                  "-H",
                  "Authorization: Bearer " + token,
                  "-H",
                  "Expect: 100-continue",
                  "-d",
                  "{\"q\":\"even\",\"ids\":[1,2]}",
                  "http://" + address + "/v1/contains"))
          .startsWith("{\"members\":[false,true],\"versions\":{\"even\":1},");
    }
  }

  @Test
  void refusesAClientOfAnotherStoreWithAnyPassword() {
    try (var fleet = new ReaderFleet()) {
      String url = "redis://roost-store-0123456789abcdef:unused@" + startReaders(fleet, "");
      assertThatThrownBy(() -> new Jedis(URI.create(url)).close())
          .hasMessageContaining("store_unavailable");
      try (var client = RedisClient.create(url)) {
        assertThatThrownBy(client::connect).hasStackTraceContaining("store_unavailable");
      }
    }
  }

  private static HostPort startReaders(ReaderFleet fleet, String token) {
    fleet.startReader(new ConnectionOptions(token, null), null);
    return fleet.startReader(new ConnectionOptions(token, null), null).getAddress();
  }

  private static String createUrl(HostPort address, String token) {
    return "redis://" + (token.isEmpty() ? "" : "default:" + token + "@") + address;
  }

  static String runProgram(String... command) throws Exception {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    return output;
  }
}
