package io.roost.storage.store;

import static io.roost.storage.store.ObjectStoreContract.assertFails;
import static io.roost.storage.store.ObjectStoreContract.readRange;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.storage.store.StoreException.Kind;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ServerSocketFactory;
import javax.net.ssl.SSLHandshakeException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.regions.Region;

/** Checks ranged reads against a local server that sends scripted responses. */
@Timeout(120)
class RangeClientTest {
  private static final String HEAD = "HTTP/1.1 206 Partial\r\nContent-Range: bytes 0-3/9\r\n";
  private static final String SUCCESS = HEAD + "Content-Length: 4\r\n\r\ndata";

  /** In a script, closes the connection after the preceding response. */
  private static final String DISCONNECT = "";

  private final AtomicInteger connectionCount = new AtomicInteger();
  private Duration requestTimeout = Duration.ofSeconds(60);
  private StoreLocation location;
  @TempDir Path directory;
  @AutoClose ServerSocket server;
  @AutoClose ObjectStore store;

  private StoreLocation startServer(String scheme, ServerSocketFactory factory, String... responses)
      throws IOException {
    server = factory.createServerSocket(0, 8, InetAddress.ofLiteral("127.0.0.1"));
    Thread.ofPlatform().daemon().start(() -> serveScript(new ArrayDeque<>(List.of(responses))));
    return StoreLocation.parse("s3://bucket", scheme + "://127.0.0.1:" + server.getLocalPort());
  }

  private void openStore(StoreLocation location) {
    this.location = location.withCredentials("client", "secret");
    store = this.location.open(1, requestTimeout);
  }

  private void startPlainServer(String... responses) throws IOException {
    openStore(startServer("http", ServerSocketFactory.getDefault(), responses));
  }

  private void startTlsServer(String certifiedAddress, boolean isTrusted, String... responses)
      throws Exception {
    var certificate = TestCertificate.create(directory, certifiedAddress);
    StoreLocation untrusted = startServer("https", certificate.socketFactory(), responses);
    openStore(
        isTrusted ? untrusted.withTrustedCertificates(certificate.certificateFile()) : untrusted);
  }

  private void serveScript(Queue<String> responses) {
    while (!server.isClosed() && !responses.isEmpty()) {
      try (Socket socket = server.accept()) {
        connectionCount.incrementAndGet();
        var reader = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
        for (String line; (line = reader.readLine()) != null; ) {
          if (line.isEmpty()) {
            socket.getOutputStream().write(responses.remove().getBytes(US_ASCII));
            if (DISCONNECT.equals(responses.peek())) {
              responses.remove();
              break;
            }
          }
        }
      } catch (IOException _) {
        // The client aborted the connection, which the tests check on its side.
      }
    }
  }

  private void assertReadSucceeds() {
    assertThat(readRange(store, "key", 0, 4)).asString(US_ASCII).isEqualTo("data");
  }

  @Test
  void readsManyTlsRecordsAndReusesTheConnection() throws Exception {
    String body = "0123456789".repeat(10_000);
    String head = "HTTP/1.1 206 Partial\r\nContent-Range: bytes 0-99999/100000\r\n";
    startTlsServer("127.0.0.1", true, head + "Content-Length: 100000\r\n\r\n" + body, SUCCESS);

    assertThat(readRange(store, "key", 0, body.length())).asString(US_ASCII).isEqualTo(body);
    assertReadSucceeds();
    assertThat(connectionCount).hasValue(1);
  }

  @ParameterizedTest
  @CsvSource({"127.0.0.2,true", "127.0.0.1,false"})
  void rejectsMismatchedOrUntrustedCertificate(String address, boolean isTrusted) throws Exception {
    startTlsServer(address, isTrusted, SUCCESS);
    assertThatThrownBy(this::assertReadSucceeds).hasCauseInstanceOf(SSLHandshakeException.class);
  }

  @Test
  void bothClientsFollowTheCertificateFileUnlessItIsInvalid() throws Exception {
    Path bundle = TestCertificate.create(directory, "127.0.0.1").certificateFile();
    var rotated =
        TestCertificate.create(Files.createDirectory(directory.resolve("new")), "127.0.0.1");
    String[] responses = {SUCCESS, DISCONNECT, formatError(404, "NoSuchKey")};
    openStore(
        startServer("https", rotated.socketFactory(), responses).withTrustedCertificates(bundle));

    Files.write(bundle, Files.readAllBytes(rotated.certificateFile()));
    assertReadSucceeds();
    Files.writeString(bundle, "");
    assertThat(store.get("key")).isEmpty();
  }

  @Test
  void replacesConnectionThatClosedWhileIdle() throws IOException {
    startPlainServer(SUCCESS, DISCONNECT, SUCCESS);
    assertReadSucceeds();
    assertReadSucceeds();
    assertThat(connectionCount).hasValue(2);
  }

  @Test
  void discardsConnectionWithUnreadBody() throws IOException {
    startPlainServer(HEAD + "Content-Length: 4\r\n\r\nskip", SUCCESS);
    store.openRange("key", 0, 4).close();
    assertReadSucceeds();
    assertThat(connectionCount).hasValue(2);
  }

  private static String formatError(int status, String code) {
    String body = "<Error><Code>" + code + "</Code></Error>";
    return "HTTP/1.1 %d Error\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(status, body.length(), body);
  }

  @ParameterizedTest
  @CsvSource({
    "400, ThrottlingException, THROTTLED",
    "403, RequestTimeTooSkewed, UNAVAILABLE",
    "400, ExpiredToken, UNAVAILABLE",
    "307, TemporaryRedirect, UNAVAILABLE",
    "400, RequestTimeout, UNAVAILABLE",
    "403, AccessDenied, REJECTED",
    "403, SignatureDoesNotMatch, REJECTED"
  })
  void classifiesErrorsAsTheSdkPathDoes(int status, String code, Kind expected) throws IOException {
    startPlainServer(formatError(status, code), DISCONNECT, formatError(status, code));
    assertFails(expected, this::assertReadSucceeds);
    assertFails(expected, () -> store.get("key"));
  }

  @ParameterizedTest
  @CsvSource({
    "SlowDown, THROTTLED",
    "InternalError, UNAVAILABLE",
    "ServiceUnavailable, UNAVAILABLE"
  })
  void classifiesAnErrorInTheBodyOfACompletion(String code, Kind expected) throws IOException {
    startPlainServer(formatError(200, code));
    assertFails(expected, () -> store.completeUpload("key", "upload", List.of("etag")));
  }

  @Test
  void streamThatStallsTimesOut() throws Exception {
    requestTimeout = Duration.ofSeconds(1);
    String[] responses = new String[20];
    Arrays.fill(
        responses,
        "HTTP/1.1 200 OK\r\nETag: 1\r\nLast-Modified: Fri, 12 Jan 2024 21:44:35 GMT\r\n"
            + "Content-Length: 9\r\n\r\ndata");
    startTlsServer("127.0.0.1", true, responses);
    StoreRetrier retrier = StoreRetrier.withBackoff(Duration.ofSeconds(20));
    try (InputStream stream = retrier.call(() -> store.openStream("key"))) {
      assertThatThrownBy(stream::readAllBytes).isInstanceOf(SocketTimeoutException.class);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void triesTheNextAddressOfTheHost(boolean isEncrypted) throws Exception {
    if (isEncrypted) {
      startTlsServer("127.0.0.1", true, SUCCESS);
    } else {
      startPlainServer(SUCCESS);
    }
    URI url = location.endpoints().getFirst().resolve("/bucket/");
    var addresses =
        new AddressRotation(
            _ -> new InetAddress[] {InetAddress.ofLiteral("::1"), server.getInetAddress()},
            System::nanoTime);
    byte[] body = new byte[4];
    try (var credentials =
            new StoreCredentials(
                CredentialSources.selectSource(location, true), StoreCredentials.REFRESH_INTERVAL);
        var client =
            new RangeClient(
                url,
                new StoreTls(location, url),
                addresses,
                new GetSigner(url, Region.US_EAST_1, credentials, InstantSource.system()),
                1,
                requestTimeout,
                null,
                "");
        RangeResponse response = client.openRange("key", 0, 4, false)) {
      response.readBody(MemorySegment.ofArray(body));
    }
    assertThat(body).asString(US_ASCII).isEqualTo("data");
  }

  @Test
  void pollsOnOneConnectionAndRefusesATruncatedObject() throws IOException {
    String head =
        "ETag: \"1\"\r\nLast-Modified: Fri, 12 Jan 2024 21:44:35 GMT\r\nContent-Length: 4\r\n\r\n";
    String success = "HTTP/1.1 200 OK\r\n" + head;
    startPlainServer(
        success + "data", "HTTP/1.1 304 Not Modified\r\n" + head, success + "da", DISCONNECT);
    try (ObjectStore polling = location.openForPolling(1, requestTimeout, _ -> true)) {
      assertThat(polling.get("key").orElseThrow().content()).asString(US_ASCII).isEqualTo("data");
      assertThat(polling.getIfChanged("key", "\"1\""))
          .isInstanceOf(ConditionalRead.Unchanged.class);
      assertFails(Kind.UNAVAILABLE, () -> polling.get("key"));
    }
    assertThat(connectionCount).hasValue(1);
  }

  @Test
  void decodesChunkedBody() throws IOException {
    startPlainServer(
        HEAD + "Transfer-Encoding: chunked\r\n\r\n1\r\nd\r\n3\r\nata\r\n0\r\n\r\n", SUCCESS);
    assertReadSucceeds();
    assertReadSucceeds();
  }

  @ParameterizedTest
  @CsvSource({
    "HTTP/1.1 206 Partial|Content-Range: bytes 0-3/9|Content-Length: 4||da, UNAVAILABLE",
    "HTTP/1.1 206 Partial|Content-Range: bytes 0-3/9|Content-Length: 2||da, UNAVAILABLE",
    "HTTP/1.1 206 Partial|Content-Range: bytes 0-3/9|Content-Length: x||data, UNAVAILABLE",
    "HTTP/1.1 206 Partial|Content-Range: bytes 1-4/9|Content-Length: 4||data, UNAVAILABLE",
    "HTTP/1.1 206 Partial|Content-Range: bytes 0-1/2|Content-Length: 2||da, INVALID_RANGE",
    "HTTP/1.1 200 OK|Content-Length: 4||data, UNAVAILABLE",
    "HTTP/1.1 404 No|Transfer-Encoding: chunked||19|<Code>NoSuchBucket</Code>|0||, REJECTED",
    "HTTP/1.1 404 No||<Code>NoSuchKey</Code>, NOT_FOUND",
    "HTTP/1.1 301 Moved||<Code>PermanentRedirect</Code>, REJECTED",
    "HTTP/1.1 503 Slow Down|Content-Length: 0||, THROTTLED",
    "not HTTP||, UNAVAILABLE"
  })
  void classifiesFailureAndRecovers(String response, Kind expected) throws IOException {
    startPlainServer(response.replace("|", "\r\n"), DISCONNECT, SUCCESS);
    assertFails(expected, this::assertReadSucceeds);
    assertReadSucceeds();
  }
}
