package io.roost.writer.service;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.pkitesting.CertificateBuilder;
import io.netty.pkitesting.X509Bundle;
import io.roost.bitmap.IdSet;
import io.roost.bitmap.SegmentObject;
import io.roost.client.connection.Transports;
import io.roost.server.ServerTls;
import io.roost.storage.ObjectLoader;
import io.roost.storage.StorageEnvironment;
import io.roost.storage.StoreIdentity;
import io.roost.storage.metadata.MetadataReader;
import io.roost.storage.metadata.Pointer;
import io.roost.storage.metadata.Ticket;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.InMemoryObjectStore;
import io.roost.storage.store.InterceptingObjectStore;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreException;
import io.roost.storage.store.StoredObject;
import io.roost.storage.store.WriteCondition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class UpdateRouterTest {
  private static final String LEADER_PREFIX = "catalog/leaders/";

  private final List<Writer> writers = new ArrayList<>();
  private final CompletableFuture<Boolean> resumption = new CompletableFuture<>();
  private SocketFactory socketFactory = SocketFactory.getDefault();
  private SslContext tls;
  private ObjectStore store = createStore();
  private Socket caller;
  private CompletableFuture<String> response;
  private Writer leader;
  private Writer follower;
  private int nextId = 1000;

  @AfterEach
  void closeWriters() {
    resumption.complete(true);
    writers.forEach(writer -> writer.server.close());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theLeaderPublishesOrRefusesAForwardedUpdate(boolean usesTls) throws Exception {
    if (usesTls) {
      enableTls();
    }
    startForwarding();
    long version = readPointer().getVersion();

    assertThat(follower.putIds("mode=add&load_id=x", 7)).startsWith("HTTP/1.1 200");
    assertThat(follower.putIds("mode=remove&start_version=" + version, 7))
        .startsWith("HTTP/1.1 409");
    assertThat(follower.putIds("mode=remove&start_version=" + version, 1))
        .startsWith("HTTP/1.1 200");

    assertThat(readIds().contains(7)).isTrue();
    assertThat(readIds().contains(1)).isFalse();
  }

  @Test
  void theFollowerPublishesWhatAStalledLeaderCannotRepeat() throws Exception {
    stallForwardedUpdate("mode=add&load_id=x", "PUT pointers/");

    leader.server.drainLoads(Duration.ZERO); // Its readiness probe now fails.

    assertThat(response.join()).startsWith("HTTP/1.1 200");
    assertThat(follower.putIds("mode=remove&start_version=" + readPointer().getVersion(), 7))
        .startsWith("HTTP/1.1 200");
    resumption.complete(true);
    assertThat(leader.server.drainLoads(Duration.ofMinutes(1))).isTrue();
    assertThat(readIds().contains(7)).isFalse();
  }

  @Test
  void theFollowerReplacesAReadyLeaderThatCannotWrite() throws Exception {
    startForwarding();
    var _ = leader.stallAt("PUT ");

    assertThat(follower.putIds("mode=add&load_id=x", 7)).startsWith("HTTP/1.1 200");
    assertThat(readIds().contains(7)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFailureAfterAnUnansweredForwardIsAnUnknownOutcome(boolean isInternal) throws Exception {
    stallForwardedUpdate("mode=add&load_id=x", "PUT pointers/");
    follower.beforeRequest =
        request -> {
          if (request.startsWith("PUT data/")) {
            throw isInternal
                ? new IllegalStateException("injected failure")
                : new StoreException(StoreException.Kind.REJECTED, "injected failure");
          }
        };

    leader.server.drainLoads(Duration.ZERO);

    assertThat(response.join()).contains("outcome_unknown", "attempt failed");
    resumption.complete(true);
    assertThat(leader.server.drainLoads(Duration.ofMinutes(1))).isTrue();
    assertThat(readIds().contains(7)).isTrue();
  }

  @Test
  void theCloseOfTheCallerEndsAForwardedRemoval() throws Exception {
    stallForwardedUpdate("mode=remove&start_version=1&load_id=x", "PUT catalog/tickets/");

    caller.shutdownOutput();

    assertThat(response.join()).contains("outcome_unknown", "its caller closed the connection");
  }

  @Test
  void aCopiedHintDoesNotSendUpdatesToAnotherStore() throws Exception {
    startForwarding();
    ObjectStore copy = createStore();
    StoredObject hint = readHint(store).orElseThrow();
    var writer = new Writer(copy);
    // A copy that keeps modification times has the original's store id, and so its key.
    var identity = new StoreIdentity(copy);
    identity.refreshIds();
    String key = UpdateRouter.getLeaderKey(identity.getIds().getFirst(), "a");
    copy.put(key, hint.content(), WriteCondition.NONE);
    long version = readPointer().getVersion();

    while (readLeader(copy).equals(WriterEndpoint.decode(hint.content()))) {
      writer.addContendedId();
    }

    assertThat(readPointer().getVersion()).isEqualTo(version);
  }

  @Test
  void aContinuouslyCopiedHintDoesNotSendUpdatesToAnotherStore() throws Exception {
    startForwarding();
    ObjectStore copy = createStore();
    var writer = new Writer(copy);
    var hintReadCount = new AtomicInteger();
    writer.beforeRequest =
        request -> {
          if (request.startsWith("GET " + LEADER_PREFIX)) {
            hintReadCount.incrementAndGet();
            for (ObjectSummary hint : store.list(LEADER_PREFIX)) {
              byte[] content = store.get(hint.key()).orElseThrow().content();
              copy.put(hint.key(), content, WriteCondition.NONE);
            }
          }
        };

    while (hintReadCount.get() < 5) {
      follower.addContendedId(); // The leader renews its hint.
      writer.addContendedId();
      assertThat(readIds().contains(nextId)).isFalse();
    }
  }

  @Test
  void aReplicaWithTheSameStoreIdDoesNotChangeItsOriginal() throws Exception {
    startForwarding();
    ObjectStore replica = createStore();
    var writer = new Writer(replica);
    // Replication keeps modification times, so the replica has the original's id and hint key.
    var identity = new StoreIdentity(replica);
    identity.refreshIds();
    String key = UpdateRouter.getLeaderKey(identity.getIds().getFirst(), "a");
    // As MinIO does, the original answers the GET of a missing key from its replica.
    leader.beforeRequest =
        request -> {
          String readKey = request.replaceFirst("^GET ", "");
          if (request.startsWith("GET " + LEADER_PREFIX) && store.get(readKey).isEmpty()) {
            replica
                .get(readKey)
                .ifPresent(copy -> store.put(readKey, copy.content(), WriteCondition.NONE));
          }
        };
    writer.beforeRequest =
        request -> {
          if (request.equals("GET " + key)) {
            replica.put(key, readHint(store).orElseThrow().content(), WriteCondition.NONE);
          }
        };

    while (writer.exchange(formatHead("GET /metrics")).contains("updates_total 0")) {
      follower.addContendedId(); // The leader renews its hint.
      writer.addContendedId();
      assertThat(readIds().contains(nextId)).isFalse();
    }
  }

  @Test
  void theHintNamesARenewedCertificate(@TempDir Path directory) throws Exception {
    List<X509Bundle> identities = List.of(createIdentity(), createIdentity());
    Path file = directory.resolve("identity.pem");
    Files.writeString(
        file, identities.getFirst().getCertificatePEM() + identities.getFirst().getPrivateKeyPEM());
    tls = ServerTls.watchContext(file, file);
    trustCertificates(
        Files.writeString(
            directory.resolve("ca.pem"),
            identities.getFirst().getCertificatePEM() + identities.getLast().getCertificatePEM()));
    leader = new Writer(store);

    for (X509Bundle identity : identities) {
      Files.writeString(file, identity.getCertificatePEM() + identity.getPrivateKeyPEM());
      String expected = FingerprintTrustManager.computeFingerprint(identity.getCertificate());
      while (readLeader(store).filter(named -> named.fingerprint().equals(expected)).isEmpty()) {
        leader.addContendedId();
      }
    }

    try (var peer = new PeerWriter(readLeader(store).orElseThrow(), "")) {
      while (!peer.checkReadiness()) {
        Thread.sleep(20);
      }
    }
  }

  @Test
  void aWriterRefusesARequestForAnotherProcess() {
    String request = formatPut("mode=add&load_id=x", PeerWriter.WRITER_ID_HEADER + ": 1\r\n", 7);

    assertThat(new Writer(store).exchange(request)).startsWith("HTTP/1.1 429");
    assertThat(readPointer().getVersion()).isEqualTo(1);
  }

  @Test
  void aPeerWithAnotherIdOrCertificateIsNotReady() throws Exception {
    enableTls();
    leader = new Writer(store);
    while (readLeader(store).isEmpty()) {
      leader.addContendedId();
    }
    WriterEndpoint named = readLeader(store).orElseThrow();

    try (var intact = new PeerWriter(named, "");
        var otherId =
            new PeerWriter(new WriterEndpoint("1", named.address(), named.fingerprint()), "");
        var otherCertificate =
            new PeerWriter(
                new WriterEndpoint(named.writerId(), named.address(), "0".repeat(64)), "")) {
      while (!intact.checkReadiness()) {
        Thread.sleep(20);
      }
      assertThat(otherId.checkReadiness()).isFalse();
      assertThat(otherCertificate.checkReadiness()).isFalse();
    }
  }

  /**
   * Sends an update of id 7 that stalls in the leader. A slow machine can end the forwarding first,
   * and then this starts again.
   */
  private void stallForwardedUpdate(String query, String requestPrefix) throws Exception {
    CompletableFuture<Boolean> stall;
    do {
      store = createStore();
      leader = null;
      startForwarding();
      stall = leader.stallAt(requestPrefix);
      Socket socket = follower.sendRequest(formatPut(query, "", 7));
      caller = socket;
      response =
          CompletableFuture.supplyAsync(() -> readResponse(socket), Thread::startVirtualThread);
      CompletableFuture.anyOf(stall, response).get();
    } while (!stall.isDone());
  }

  private static String readResponse(Socket socket) {
    try (socket) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns once one of two writers has forwarded an update. */
  private void startForwarding() throws InterruptedException {
    List<Writer> pair = List.of(new Writer(store), new Writer(store));
    for (int index = 0; leader == null; index = 1 - index) {
      pair.get(index).addContendedId();
      if (!pair.get(index).exchange(formatHead("GET /metrics")).contains("updates_total 0")) {
        follower = pair.get(index);
        leader = pair.get(1 - index);
      }
    }
  }

  private static X509Bundle createIdentity() throws Exception {
    return new CertificateBuilder()
        .subject("CN=writer.example")
        .setIsCertificateAuthority(true)
        .buildSelfSigned();
  }

  private void enableTls() throws Exception {
    X509Bundle identity = createIdentity();
    Path certificate = identity.toTempCertChainPem().toPath();
    tls = ServerTls.loadContext(certificate, identity.toTempPrivateKeyPem().toPath());
    trustCertificates(certificate);
  }

  private void trustCertificates(Path certificate) {
    socketFactory =
        ((JdkSslContext) Transports.createClientTlsContext(certificate))
            .context()
            .getSocketFactory();
  }

  private static ObjectStore createStore() {
    var store = new InMemoryObjectStore();
    try (var publisher = new Publisher(store)) {
      publisher.publishSegment("a", IdSet.of(1, 2));
    }
    return store;
  }

  private static Optional<WriterEndpoint> readLeader(ObjectStore source) {
    return readHint(source).flatMap(hint -> WriterEndpoint.decode(hint.content()));
  }

  private static Optional<StoredObject> readHint(ObjectStore source) {
    return source.list(LEADER_PREFIX).stream().findFirst().flatMap(hint -> source.get(hint.key()));
  }

  private Pointer readPointer() {
    return new MetadataReader(store).readPointer("a").pointer();
  }

  private SegmentObject readIds() {
    return new ObjectLoader(store, StorageEnvironment.SYSTEM).loadObject(readPointer().getData());
  }

  private static String formatPut(String query, String headers, int id) {
    String body = id + "\n";
    return "PUT /v1/segments/a?%s HTTP/1.1\r\nAuthorization: Bearer secret\r\n%sContent-Length: %d\r\n\r\n%s"
        .formatted(query, headers, body.length(), body);
  }

  private static String formatHead(String request) {
    return request + " HTTP/1.1\r\nAuthorization: Bearer secret\r\n\r\n";
  }

  private final class Writer {
    final ObjectStore backend;
    final WriterServer server;
    volatile Consumer<String> beforeRequest = _ -> {};

    Writer(ObjectStore backend) {
      this.backend = backend;
      var observed =
          new InterceptingObjectStore(backend) {
            @Override
            protected <T> T intercept(Operation operation, String key, Supplier<T> request) {
              beforeRequest.accept(operation + " " + key);
              return request.get();
            }
          };
      server = WriterServerTest.startServer(observed, tls, Duration.ofHours(1));
      writers.add(this);
    }

    /** Returns a future that completes when the first such request waits for the resumption. */
    CompletableFuture<Boolean> stallAt(String requestPrefix) {
      var stall = new CompletableFuture<Boolean>();
      beforeRequest =
          request -> {
            if (request.startsWith(requestPrefix)) {
              stall.complete(true);
              resumption.join();
            }
          };
      return stall;
    }

    /** Adds an id after the timeout of a ticket that stands for another process's. */
    void addContendedId() throws InterruptedException {
      Thread.sleep(1); // The test's timeout does not interrupt a socket.
      long version = new MetadataReader(backend).readPointer("a").pointer().getVersion();
      backend.put(Ticket.getKey("a"), new Ticket(version + 1, 50).encode(), WriteCondition.NONE);
      nextId++;
      assertThat(putIds("mode=add&load_id=" + nextId, nextId)).startsWith("HTTP/1.1 200");
    }

    String putIds(String query, int id) {
      return exchange(formatPut(query, "", id));
    }

    String exchange(String request) {
      try {
        return readResponse(sendRequest(request));
      } catch (IOException failure) {
        throw new UncheckedIOException(failure);
      }
    }

    Socket sendRequest(String request) throws IOException {
      Socket socket =
          socketFactory.createSocket(
              InetAddress.ofLiteral("127.0.0.1"), server.getAddress().port());
      socket.getOutputStream().write(request.getBytes(UTF_8));
      return socket;
    }
  }
}
