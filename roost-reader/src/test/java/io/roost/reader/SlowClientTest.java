package io.roost.reader;

import static io.roost.devstore.Polling.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.roost.storage.store.StoreException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Clients that are slow to send a request or to read its reply. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class SlowClientTest {
  @AutoClose private final ReaderFleet fleet = new ReaderFleet();

  @Test
  void exportProducesNoDataDuringAStoreOutage() throws Exception {
    int idCount = 8_000_000;
    fleet.publish("dense", IntStream.range(0, idCount).toArray());
    ReaderServer reader = fleet.startReader();
    try (var socket = new TextSocket(reader.getAddress())) {
      // Caches the only page, so that the export needs no store read.
      assertThat(socket.executeCommand("SISMEMBER", "dense", "7999999")).isEqualTo(":1");
    }
    try (var socket = new TextSocket(reader.getAddress())) {
      socket.sendText("GET /v1/export?q=dense HTTP/1.1\r\n\r\n");
      assertThat(socket.readLine()).isEqualTo("HTTP/1.1 200 OK");
      fleet.storeHook =
          _ -> {
            throw new StoreException(StoreException.Kind.UNAVAILABLE, "injected outage");
          };
      waitUntil(() -> !reader.isReady());

      int lineCount = 0;
      while (socket.readLine() != null) {
        lineCount++;
      }
      assertThat(lineCount).as("the lines in the socket buffers").isLessThan(idCount / 2);
    }
  }

  @Test
  void answersAPipelineWhoseRepliesExceedTheSocketBuffers() throws Exception {
    String padding = "x".repeat(10_000);
    int commandCount = 3000;
    try (var socket = new TextSocket(fleet.startReader().getAddress())) {
      for (int index = 0; index < commandCount; index++) {
        socket.sendText(TextSocket.encodeCommand("ECHO", index + padding));
      }
      socket.sendText(TextSocket.encodeCommand("QUIT"));

      for (int index = 0; index < commandCount; index++) {
        assertThat(socket.readLine()).startsWith("$");
        assertThat(socket.readLine()).isEqualTo(index + padding);
      }
      assertThat(socket.readRemainingLines()).isEqualTo("+OK");
    }
  }

  @Test
  void aCloseWithUnsentRepliesIsAReset() throws Exception {
    ReaderServer reader = fleet.startReader();
    try (var socket = new TextSocket(reader.getAddress())) {
      for (int index = 0; index < 2000; index++) {
        socket.sendText(TextSocket.encodeCommand("ECHO", "x".repeat(10_000)));
      }
      // Unread input would cause a reset by itself, so the reader must reach the last command.
      var isLastCommandRead = new AtomicBoolean();
      fleet.storeHook = key -> isLastCommandRead.compareAndSet(false, key.startsWith("data/"));
      socket.sendText(TextSocket.encodeCommand("SISMEMBER", "triple", "3"));
      waitUntil(isLastCommandRead::get);
      reader.close();

      assertThatThrownBy(socket::readRemainingLines).hasRootCauseMessage("Connection reset");
    }
  }

  @Test
  void errorOfAnOversizedCommandFollowsTheEarlierReplies() throws Exception {
    fleet.storeHook =
        key -> LockSupport.parkNanos(key.startsWith("pointers/") ? TimeUnit.SECONDS.toNanos(1) : 0);
    try (var socket = new TextSocket(fleet.startReader().getAddress())) {
      // An unpublished version always waits for a pointer read.
      socket.sendText(TextSocket.encodeCommand("SISMEMBER", "even@9", "2") + "*20002\r\n");

      assertThat(socket.readLine()).containsAnyOf("version_not_found", "store_unavailable");
      assertThat(socket.readRemainingLines()).contains("invalid_argument", "20002");
    }
  }

  @Test
  void drainWaitsForARequestWhoseBodyIsStillArriving() throws Exception {
    ReaderServer reader = fleet.startReader();
    String body = "{\"q\": \"even\", \"ids\": [2]}";
    try (var executor = Executors.newSingleThreadExecutor();
        var socket = new TextSocket(reader.getAddress())) {
      socket.sendText(
          "POST /v1/contains HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n"
              .formatted(body.length()));
      assertThat(socket.readLine()).contains("100 Continue");
      Future<?> shutdown =
          executor.submit(() -> {
            reader.drain();
            reader.close();
            return null;
          });
      assertThatThrownBy(() -> shutdown.get(3, TimeUnit.SECONDS))
          .isInstanceOf(TimeoutException.class);

      socket.sendText(body);
      assertThat(socket.readRemainingLines()).containsAnyOf("\"members\":[true]", "retry_after_ms");
      shutdown.get();
    }
  }
}
