package io.roost.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.bitmap.IdSet;
import io.roost.devstore.TestStore;
import io.roost.protocol.HostPort;
import io.roost.reader.ReaderServer;
import io.roost.server.AccessToken;
import io.roost.storage.FollowingStorePin;
import io.roost.storage.StorePin;
import io.roost.storage.gc.CollectorOptions;
import io.roost.storage.publish.Publisher;
import io.roost.storage.store.ConnectionCheck;
import io.roost.storage.store.ObjectStore;
import io.roost.storage.store.ObjectSummary;
import io.roost.storage.store.StoreLocation;
import io.roost.storage.store.WriteCondition;
import io.roost.writer.service.RestartingWriter;
import io.roost.writer.service.WriterSettings;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.lang.foreign.MemorySegment;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** After a DNS change, open connections reach one store and new connections another. */
@Timeout(120)
class MixedConnectionsTest {
  private final List<Socket> proxiedSockets = new CopyOnWriteArrayList<>();
  @AutoClose private TestStore production;
  @AutoClose private TestStore staging;
  @AutoClose private ObjectStore productionStore;
  @AutoClose private ObjectStore stagingStore;
  @AutoClose private ServerSocket proxy;
  private volatile TestStore target;
  private volatile boolean switchesAfterConnection;
  private StoreLocation location;

  @BeforeEach
  void startStores(@TempDir Path directory) throws Exception {
    production = TestStore.start(directory.resolve("production"));
    staging = TestStore.start(directory.resolve("staging"));
    productionStore = createLocation(production.getEndpoint().getPort()).open();
    stagingStore = createLocation(staging.getEndpoint().getPort()).open();
    publishSegment(productionStore, IdSet.of(1));
    publishSegment(stagingStore, IdSet.of(1));
    publishSegment(stagingStore, IdSet.of(2));
    target = production;
    proxy = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
    location = createLocation(proxy.getLocalPort());
    Thread.startVirtualThread(this::acceptConnections);
  }

  @Test
  void anUploadOnANewConnectionDoesNotReachTheOtherStore() throws Exception {
    productionStore.put("large", new byte[1 << 20], WriteCondition.NONE);
    var pin = new StorePin();
    try (ObjectStore store =
            location.openWithConnectionCheck(4, Duration.ofSeconds(60), pin::checkConnection);
        InputStream occupyingStream = store.openStream("large")) {
      target = staging;

      assertThatThrownBy(() -> store.put("data/x", new byte[1], WriteCondition.NONE))
          .hasMessageContaining("another store");
      assertThat(stagingStore.get("data/x")).isEmpty();
      pin.awaitOtherStore();
      assertThat(occupyingStream.readAllBytes()).hasSize(1 << 20);
      store.put("data/x", new byte[1], WriteCondition.NONE);
      assertThat(productionStore.get("data/x")).isPresent();
    }
  }

  @Test
  void aWriterFollowsTheEndpointByRestartingOnItsPort() throws Exception {
    var settings =
        new WriterSettings(
            new HostPort("127.0.0.1", 0),
            new AccessToken("secret"),
            null,
            2,
            Duration.ofMinutes(1),
            CollectorOptions.DEFAULT,
            Duration.ofHours(1));
    try (var writer = new RestartingWriter(settings, location, 64)) {
      Thread restarter = Thread.startVirtualThread(() -> restartUntilInterrupted(writer));
      try {
        assertThat(sendLoad(writer, 1)).isEqualTo(200);
        target = staging;
        for (Socket socket : proxiedSockets) {
          socket.close();
        }

        while (!canReadVersion(writer)) {
          Thread.sleep(50);
        }
        assertThat(sendLoad(writer, 2)).isEqualTo(200);
      } finally {
        restarter.interrupt();
      }
    }
    try (var first = new Publisher(productionStore);
        var second = new Publisher(stagingStore)) {
      assertThat(first.readVersion("a")).isEqualTo(2);
      assertThat(second.readVersion("a")).isEqualTo(3);
    }
  }

  @Test
  void aCommandChangesOnlyTheStoreOfItsFirstConnection(@TempDir Path directory) throws Exception {
    List<ObjectSummary> stagingObjects = stagingStore.listPage("", "", "").objects();
    switchesAfterConnection = true;
    Path input = Files.writeString(directory.resolve("ids.txt"), "7\n");
    String endpoint = "http://127.0.0.1:" + proxy.getLocalPort();
    String[] arguments = {
      "publish", "a", "--add", input.toString(), "--store", "s3://bucket", "--endpoint", endpoint
    };
    var errors = new StringWriter();

    int exitCode = runCommand(errors, arguments);

    assertThat(stagingStore.listPage("", "", "").objects()).isEqualTo(stagingObjects);
    if (exitCode == 0) {
      try (var publisher = new Publisher(productionStore)) {
        String key = publisher.readPointer("a").getData().getObjectKey();
        assertThat(productionStore.get(key)).isPresent();
        assertThat(publisher.readVersion("a")).isEqualTo(2);
      }
    } else {
      assertThat(errors.toString()).contains("another store");
    }
  }

  @Test
  void aReaderAnswersOnlyFromTheStoreOfItsId() throws Exception {
    try (ReaderServer reader = TestReaders.createReader(location::openForPolling)) {
      TestReaders.awaitReady(reader);
      // Pointer reads have a pool of their own, which needs a new connection.
      target = staging;

      HttpResponse<String> response = sendCheck(reader);

      assertThat(response.body()).containsAnyOf("store_unavailable", "\"member\":true");
      target = production;
      while (response.statusCode() != 200) {
        assertThat(response.body()).contains("store_unavailable");
        response = sendCheck(reader);
      }
      assertThat(response.body()).contains("\"member\":true");
    }
  }

  @Test
  void anObjectThatTheOtherStoreLacksIsNotReportedAsMissing() {
    productionStore.put("data/x", new byte[1], WriteCondition.NONE);
    MemorySegment destination = MemorySegment.ofArray(new byte[1]);
    var pin = new FollowingStorePin(() -> 0);
    assertThat(pin.checkConnection(productionStore::get)).isTrue();
    ConnectionCheck check = pin.createObjectCheck();
    target = staging;
    try (ObjectStore store = location.openForPolling(4, Duration.ofSeconds(60), check)) {
      assertThatThrownBy(() -> store.getRange("data/x", 0, destination))
          .hasMessageContaining("another store");

      target = production;
      store.getRange("data/x", 0, destination);
      assertThatThrownBy(() -> store.getRange("data/y", 0, destination))
          .hasMessageContaining("NoSuchKey");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"rebuild-catalog", "verify", "restore"})
  void otherCommandsUseOnlyTheStoreOfTheirFirstConnection(String command, @TempDir Path directory) {
    String endpoint = "http://127.0.0.1:" + proxy.getLocalPort();
    String[] arguments = {command, "--store", "s3://bucket", "--endpoint", endpoint};
    if (command.equals("restore")) {
      runCommand(
          new StringWriter(),
          "backup",
          "--store",
          "s3://bucket",
          "--endpoint",
          endpoint,
          "--to",
          directory.toString());
      productionStore.list("").forEach(object -> productionStore.delete(object.key()));
      arguments =
          new String[] {
            command,
            "--store",
            "s3://bucket",
            "--endpoint",
            endpoint,
            "--from",
            directory.toString()
          };
    }
    List<ObjectSummary> stagingObjects = stagingStore.list("");
    switchesAfterConnection = true;
    var errors = new StringWriter();

    int exitCode = runCommand(errors, arguments);

    assertThat(stagingStore.list("")).isEqualTo(stagingObjects);
    if (exitCode != 0) {
      assertThat(errors.toString()).contains("another store");
    }
  }

  private static int runCommand(StringWriter errors, String... arguments) {
    return Main.createCommandLine(arguments).setErr(new PrintWriter(errors)).execute(arguments);
  }

  private static HttpResponse<String> sendCheck(ReaderServer reader) throws Exception {
    var uri = URI.create("http://" + reader.getAddress() + "/v1/contains?id=1&q=a@latest");
    try (var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return http.send(
          HttpRequest.newBuilder(uri).header("Authorization", "Bearer secret").build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }

  private boolean canReadVersion(RestartingWriter writer) throws InterruptedException {
    try {
      return sendRequest(createRequest(writer, "a/version")) == 200;
    } catch (IOException _) {
      return false;
    }
  }

  private static int sendLoad(RestartingWriter writer, int base) throws Exception {
    return sendRequest(
        createRequest(writer, "a?base=" + base).PUT(HttpRequest.BodyPublishers.ofString("7")));
  }

  private static HttpRequest.Builder createRequest(RestartingWriter writer, String path) {
    return HttpRequest.newBuilder(
            URI.create("http://" + writer.getAddress() + "/v1/segments/" + path))
        .header("Authorization", "Bearer secret");
  }

  private static int sendRequest(HttpRequest.Builder request)
      throws IOException, InterruptedException {
    try (var http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return http.send(request.build(), HttpResponse.BodyHandlers.discarding()).statusCode();
    }
  }

  private static void restartUntilInterrupted(RestartingWriter writer) {
    try {
      writer.restartOnStoreChanges();
    } catch (InterruptedException _) {
      // The test has ended.
    }
  }

  private static StoreLocation createLocation(int port) {
    return StoreLocation.parse("s3://bucket", "http://127.0.0.1:" + port).withCredentials("a", "b");
  }

  private static void publishSegment(ObjectStore store, IdSet ids) {
    try (var publisher = new Publisher(store)) {
      publisher.publishSegment("a", ids);
    }
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket client = proxy.accept();
        proxiedSockets.add(client);
        var server = new Socket(InetAddress.getLoopbackAddress(), target.getEndpoint().getPort());
        if (switchesAfterConnection) {
          target = staging;
        }
        Thread.startVirtualThread(() -> copyBytes(client, server));
        Thread.startVirtualThread(() -> copyBytes(server, client));
      }
    } catch (IOException _) {
      // The proxy is closed.
    }
  }

  private static void copyBytes(Socket source, Socket destination) {
    try (source;
        destination) {
      source.getInputStream().transferTo(destination.getOutputStream());
    } catch (IOException _) {
      // The other direction has closed both sockets.
    }
  }
}
