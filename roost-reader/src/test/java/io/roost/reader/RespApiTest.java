package io.roost.reader;

import static io.roost.reader.ReaderFleet.AUDIENCE;
import static io.roost.reader.TextSocket.encodeCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.roost.protocol.HostPort;
import java.io.IOException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class RespApiTest {
  private static ReaderFleet fleet;
  private static HostPort address;

  @BeforeAll
  static void startFleet() {
    fleet = new ReaderFleet();
    fleet.publish("cold", 5);
    address = fleet.startReader().getAddress();
    fleet.startReader();
  }

  @AfterAll
  static void stopFleet() {
    fleet.close();
  }

  @ParameterizedTest
  @CsvSource(
      quoteCharacter = '"',
      value = {
        "GETBIT|opted-out|4294967295, :1",
        "getbit|even|000000000003, :0",
        "SISMEMBER|even AND triple|6, :1",
        "SMISMEMBER|even|1|2, *2 :0 :1",
        "SCARD|even, :1500000",
        "BITCOUNT|opted-out|0|-1, :3",
        "BITCOUNT|even|1|2, :8",
        "BITCOUNT|opted-out|0|99999999999, :3",
        "BITCOUNT|even|1|2|bit, :1",
        "SINTERCARD|2|even OR opted-out|triple, :500000",
        "SINTERCARD|2|even|triple|LIMIT|7, :7",
        "EXISTS|even|missing|even AND triple, :2",
        "ROOST.CONTAINS|even|2, *2 *1 :1 *2 $4 even :1",
        "ROOST.COUNT|even, *2 :1500000 *2 $4 even :1",
        "PING, +PONG",
        "ECHO|text, $4 text"
      })
  void answersCommand(String command, String expected) throws IOException {
    try (var socket = new TextSocket(address)) {
      socket.sendText(encodeCommand(command.split("\\|", -1)) + encodeCommand("QUIT"));
      assertThat(socket.readRemainingLines()).isEqualTo(expected + " +OK");
    }
  }

  @Test
  void returnsTagsOnRequest() throws IOException {
    try (var socket = new TextSocket(address)) {
      socket.sendText(
          encodeCommand("ROOST.CONTAINS", "even", "2", "withtags")
              + encodeCommand("ROOST.COUNT", "even", "WITHTAGS")
              + encodeCommand("QUIT"));
      String versions = "*2 $4 even :1 *2 $4 even $16 TAG";
      assertThat(socket.readRemainingLines().replaceAll("[0-9a-f]{16}", "TAG"))
          .isEqualTo("*3 *1 :1 " + versions + " *3 :1500000 " + versions + " +OK");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "GETBIT|missing|1, -ROOSTERR segment_not_found",
    "GETBIT|even|4294967296, -ROOSTERR invalid_argument",
    "GETBIT|even|18446744073709551616, -ROOSTERR invalid_argument",
    "GETBIT|even|, -ROOSTERR invalid_argument",
    "GETBIT|even, -ROOSTERR invalid_argument",
    "SINTERCARD|2|even) OR (triple|even, -ROOSTERR invalid_argument",
    "SINTERCARD|3|even|triple, -ROOSTERR invalid_argument",
    "BITCOUNT|even|1, -ROOSTERR invalid_argument",
    "SELECT|1, -ROOSTERR invalid_argument",
    "HELLO|4, -NOPROTO",
    "SADD|even|1, -ROOSTERR unknown command"
  })
  void refusesCommandAndKeepsConnection(String command, String expectedPrefix) throws IOException {
    try (var socket = new TextSocket(address)) {
      assertThat(socket.executeCommand(command.split("\\|", -1))).startsWith(expectedPrefix);
      assertThat(socket.executeCommand("PING")).isEqualTo("+PONG");
    }
  }

  @Test
  void keepsLineBreaksOutOfErrors() throws IOException {
    try (var socket = new TextSocket(address)) {
      assertThat(socket.executeCommand("GETBIT", "a EXCLUDING b\r\nAND c", "1"))
          .startsWith("-ROOSTERR");
      assertThat(socket.executeCommand("X\r\n:1")).startsWith("-ROOSTERR");
      assertThat(socket.executeCommand("PING")).isEqualTo("+PONG");
    }
  }

  @Test
  void keepsPipelineOrderBehindMissesAndErrors() throws IOException {
    var commands = new StringBuilder(encodeCommand("GETBIT", "cold", "5"));
    for (int id = 100; id < 3100; id++) {
      commands.append(encodeCommand("GETBIT", AUDIENCE, id % 97 == 0 ? "x" : "" + id));
    }
    try (var socket = new TextSocket(address)) {
      socket.sendText(commands.toString());
      assertThat(socket.readLine()).isEqualTo(":1");
      for (int id = 100; id < 3100; id++) {
        assertThat(socket.readLine())
            .as("id %d", id)
            .startsWith(id % 97 == 0 ? "-ROOSTERR" : id % 6 == 0 ? ":1" : ":0");
      }
    }
  }

  @Test
  void answersInlinePing() throws IOException {
    try (var socket = new TextSocket(address)) {
      socket.sendText("PING\r\n");
      assertThat(socket.readLine()).isEqualTo("+PONG");
    }
  }

  @Test
  void closesAfterMalformedFraming() throws IOException {
    try (var socket = new TextSocket(address)) {
      socket.sendText("*1\r\n$999999999\r\n");
      assertThat(socket.readRemainingLines())
          .startsWith("-ROOSTERR invalid_argument: Protocol error");
    }
  }
}
