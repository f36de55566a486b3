package io.roost.reader;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.client.RoostClient;
import io.roost.client.connection.ConnectionOptions;
import io.roost.client.credentials.Tokens;
import io.roost.protocol.ErrorCode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenRotationTest {
  @Test
  void removedTokenStopsWorkingOnOpenConnections(@TempDir Path directory) throws Exception {
    Path file = Files.writeString(directory.resolve("tokens"), "new\nold\n");
    Tokens tokens = Tokens.watchFile(file);
    try (var fleet = new ReaderFleet()) {
      ReaderServer reader = fleet.startReader(new ConnectionOptions(tokens, null, _ -> {}), null);
      String address = reader.getAddress().toString();
      try (var oldClient = RoostClient.builder(address).setToken("old").connect();
          var newClient = RoostClient.builder(address).setTokenFile(file).connect();
          var socket = new TextSocket(reader.getAddress())) {
        assertThat(oldClient.contains("even", 2).getValue()).isTrue();
        assertThat(socket.executeCommand("AUTH", "old")).startsWith("+OK");

        Files.writeString(file, "new\n");
        waitUntil(() -> tokens.getAll().equals(List.of("new")));

        assertThat(newClient.contains("even", 2).getValue()).isTrue();
        assertThatThrownBy(() -> oldClient.contains("even", 2))
            .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
        assertThat(socket.executeCommand("GETBIT", "even", "2")).startsWith("-NOAUTH");
        new DocumentedApi(reader, "old").getJson("/v1/contains?q=even&id=2", 401);
      }
    }
  }

  @Test
  void reportsPeerThatRejectsToken() throws Exception {
    List<String> warnings = new CopyOnWriteArrayList<>();
    try (var fleet = new ReaderFleet()) {
      ReaderServer peer = fleet.startReader(new ConnectionOptions("old-secret", null), null);
      var options = new ConnectionOptions(Tokens.of("new-secret"), null, warnings::add);
      fleet.createReader(ReaderFleet.createSettings(options, null));
      waitUntil(() -> !warnings.isEmpty());
      assertThat(warnings.getFirst())
          .contains(peer.getAddress() + " rejected")
          .doesNotContain("secret");
    }
  }
}
