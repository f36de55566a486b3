package io.roost.reader;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assumptions.assumeThatCode;

import io.netty.handler.ssl.SslContext;
import io.netty.pkitesting.CertificateBuilder;
import io.roost.client.RoostClient;
import io.roost.client.connection.ConnectionOptions;
import io.roost.client.connection.Transports;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.RoostException;
import io.roost.server.ServerTls;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
class SecurityTest {
  private static final String TOKEN = "correct-secret";

  @Test
  void requiresTokenOnEveryProtocol() throws Exception {
    try (var fleet = new ReaderFleet()) {
      ReaderServer reader = fleet.startReader(new ConnectionOptions(TOKEN, null), null);
      for (String wrongToken : List.of("", "wrong-secret")) {
        var api = new DocumentedApi(reader, wrongToken);
        assertThat(api.getJson("/v1/contains?q=even&id=2", 401).toString())
            .doesNotContain("secret");
        api.getJson("/metrics", 401);
        api.getJson("/healthz", 200);
        api.getJson("/readyz", 200);
        assertThatThrownBy(() ->
                RoostClient.builder(reader.getAddress().toString()).setToken(wrongToken).connect())
            .hasFieldOrPropertyWithValue("code", ErrorCode.UNAUTHENTICATED);
      }
      new DocumentedApi(reader, TOKEN).getJson("/v1/contains?q=even&id=2", 200);
      try (var socket = new TextSocket(reader.getAddress())) {
        assertThat(socket.executeCommand("AUTH", "wrong-secret"))
            .startsWith("-NOAUTH")
            .doesNotContain("secret");
        assertThat(socket.executeCommand("HELLO", "3")).startsWith("-NOAUTH");
        assertThat(socket.executeCommand("GETBIT", "even", "2")).startsWith("-NOAUTH");
        assertThat(socket.executeCommand("SCARD", "even")).startsWith("-NOAUTH");
        assertThat(socket.executeCommand("AUTH", TOKEN)).isEqualTo("+OK");
        assertThat(socket.executeCommand("GETBIT", "even", "2")).isEqualTo(":1");
      }
    }
  }

  @Test
  void validatesWildcardAddressBeforeBinding() {
    assertThatThrownBy(() -> createWildcardSettings("").resolveListenAddress())
        .hasMessageContaining("a token is required");
  }

  @Test
  void advertisesHostAddressInPlaceOfWildcard() throws Exception {
    assumeThatCode(InetAddress::getLocalHost).doesNotThrowAnyException();
    InetAddress local = InetAddress.getLocalHost();
    assertThat(createWildcardSettings(TOKEN).createMember(7400).address())
        .isIn(new HostPort(local.getHostAddress(), 7400), new HostPort(local.getHostName(), 7400));
  }

  @Test
  void refusesKeyOfAnotherCertificate(@TempDir Path directory) throws Exception {
    var builder = new CertificateBuilder().subject("CN=reader").setIsCertificateAuthority(true);
    Path certificate =
        Files.writeString(
            directory.resolve("certificate.pem"), builder.buildSelfSigned().getCertificatePEM());
    Path key =
        Files.writeString(
            directory.resolve("key.pem"), builder.buildSelfSigned().getPrivateKeyPEM());
    assertThatThrownBy(() -> ServerTls.loadContext(certificate, key))
        .hasMessageContaining("does not match");
  }

  private static ReaderSettings createWildcardSettings(String token) {
    return new ReaderSettings(
        new HostPort("0.0.0.0", 0),
        null,
        null,
        "",
        ReaderFleet.MEMORY,
        1,
        new ConnectionOptions(token, null),
        null);
  }

  @Test
  void servesClientsAndPeersOverTls(@TempDir Path directory) throws Exception {
    var identity = TestCertificate.createIn(directory);
    Path certificate = identity.certificateFile();
    SslContext tlsContext = identity.createServerContext();
    var peerOptions = new ConnectionOptions(TOKEN, Transports.createClientTlsContext(certificate));
    try (var fleet = new ReaderFleet()) {
      String address = fleet.startReader(peerOptions, tlsContext).getAddress().toString();
      fleet.startReader(peerOptions, tlsContext);
      try (var client =
          RoostClient.builder(address).setToken(TOKEN).enableTls(certificate).connect()) {
        // A peer enters the member list only after a successful exchange with it.
        waitUntil(() -> client.contains("even", 2).getValue() && client.getReaders().size() == 2);
        assertThat(client.count(ReaderFleet.AUDIENCE).getValue())
            .isEqualTo(ReaderFleet.AUDIENCE_SIZE);
      }
      var plain = RoostClient.builder(address).setToken(TOKEN);
      assertThatThrownBy(plain::connect)
          .isInstanceOf(RoostException.class)
          .hasMessageContaining("TLS");
    }
  }
}
