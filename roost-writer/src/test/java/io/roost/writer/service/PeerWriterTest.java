package io.roost.writer.service;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.roost.bitmap.IdSet;
import io.roost.protocol.Principal;
import io.roost.protocol.Right;
import io.roost.server.QueryParameters;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.ObjectStore;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A forwarded request must be the same load, under the same rights, as a local one. */
@Timeout(120)
class PeerWriterTest {
  private static final Principal ADDER = new Principal("adder", Map.of(Right.ADD, List.of("a")));
  private static final String EVENTS =
      "{\"events\": [{\"id\": 1, \"action\": \"%s\", \"as_of\": \"2020-01-01T00:00:00Z\"}]}";

  private final ObjectStore store = new InMemoryObjectStore();
  @AutoClose private final Publisher publisher = new Publisher(store);
  @AutoClose private WriterServer server;
  @AutoClose private PeerWriter peer;

  @BeforeEach
  void startLeader() throws Exception {
    publisher.publishSegment("a", IdSet.of(1, 2));
    server = WriterServerTest.startServer(store, null, Duration.ofHours(1));
    var header = Pattern.compile("(?i)" + PeerWriter.WRITER_ID_HEADER + ": (\\S+)");
    while (peer == null) {
      Thread.sleep(20);
      var match = header.matcher(sendRequest("GET /readyz", ""));
      if (match.find()) {
        peer =
            new PeerWriter(
                new WriterEndpoint(match.group(1), "" + server.getAddress(), ""),
                StoreProofs.createNonce());
        assertThat(new StoreProofs(store).storeProof(peer.storeProof)).isTrue();
      }
    }
  }

  /** The default load id is a digest of the URI, whose bytes the server decodes as ISO 8859-1. */
  @ParameterizedTest
  @ValueSource(strings = {"source=K%C3%B6ln", "source=K\u00c3\u00b6ln", "source=crm#1"})
  void aForwardedCopyHasTheLoadIdOfADirectOne(String parameter) throws Exception {
    String uri = "/v1/segments/a?mode=add&start_version=1&" + parameter;

    var _ = forwardRequest(HttpMethod.PUT, uri, "7\n");

    assertThat(sendRequest("PUT " + uri, "7\n")).startsWith("HTTP/1.1 200");
    assertThat(publisher.readVersion("a")).isEqualTo(2);
  }

  @Test
  void aRemoveEventNeedsWriteAtTheForwarderWhateverTheLeaderAllows() throws Exception {
    publisher.updatePolicy("a", policy -> policy.withChanges(null, null, true, null, null));
    String uri = "/v1/segments/a/events";

    assertThatThrownBy(() -> forwardRequest(HttpMethod.POST, uri, EVENTS.formatted("remove")))
        .hasMessageContaining("lacks the right 'write'");
    assertThat(publisher.readVersion("a")).isEqualTo(1);
    assertThat(forwardRequest(HttpMethod.POST, uri, EVENTS.formatted("add")))
        .hasValueSatisfying(response -> assertThat(response.status().code()).isEqualTo(200));
  }

  /** Anyone who can write to the store can put the leader's id beside another address. */
  @Test
  void theReceiverOfAForwardedRequestGetsNoUsableToken() throws Exception {
    var credential = new CompletableFuture<String>();
    HttpServer receiver =
        HttpServer.create(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 0), 0);
    receiver.createContext(
        "/",
        exchange -> {
          credential.complete(exchange.getRequestHeaders().getFirst("Authorization"));
          exchange.sendResponseHeaders(401, -1);
          exchange.close();
        });
    receiver.start();
    String uri = "/v1/segments/a?mode=add&start_version=1";
    WriterEndpoint leader = peer.endpoint;
    peer.close();
    peer =
        new PeerWriter(
            new WriterEndpoint(
                leader.writerId(), "127.0.0.1:" + receiver.getAddress().getPort(), ""),
            peer.storeProof);
    try {
      assertThat(forwardRequest(HttpMethod.PUT, uri, "7\n")).isEmpty();
    } finally {
      receiver.stop(0);
    }

    assertThat(credential.join()).doesNotContain("secret");
    assertThat(sendRequest("PUT " + uri, credential.join(), "7\n")).startsWith("HTTP/1.1 401");
    assertThat(publisher.readVersion("a")).isEqualTo(1);
  }

  /** The token has the rights of {@link #ADDER} at the forwarder, and all rights at the leader. */
  private Optional<FullHttpResponse> forwardRequest(HttpMethod method, String uri, String body)
      throws PeerWriter.UnknownOutcomeException {
    var head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, method, uri);
    head.headers().add("Authorization", "Bearer secret");
    SegmentRequest request =
        new SegmentEndpoints(
                store, publisher, new WriterMetrics(new LoadAdmission(1)), Duration.ZERO)
            .matchRequest(
                head,
                new QueryParameters(uri),
                InputStream.nullInputStream(),
                new ConnectedCaller(),
                () -> ADDER);
    return peer.forwardRequest(request, body.getBytes(UTF_8));
  }

  private String sendRequest(String target, String body) throws IOException {
    return sendRequest(target, "Bearer secret", body);
  }

  private String sendRequest(String target, String credential, String body) throws IOException {
    try (var socket = new Socket(InetAddress.ofLiteral("127.0.0.1"), server.getAddress().port())) {
      String request =
          "%s HTTP/1.1\r\nAuthorization: %s\r\nContent-Length: %d\r\n\r\n%s"
              .formatted(target, credential, body.length(), body);
      socket.getOutputStream().write(request.getBytes(ISO_8859_1));
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  private static final class ConnectedCaller implements Caller {
    @Override
    public void checkConnection() {}

    @Override
    public void checkNoSurplus() {}

    @Override
    public CompletableFuture<?> getInterruption() {
      return new CompletableFuture<>();
    }

    @Override
    public InetSocketAddress getLocalAddress() {
      return new InetSocketAddress(0);
    }
  }
}
