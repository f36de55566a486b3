package io.roost.reader;

import static io.roost.devstore.Polling.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.roost.client.connection.ConnectionOptions;
import io.roost.protocol.Deadline;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.IdRange;
import io.roost.protocol.RequestClass;
import io.roost.protocol.RequestContext;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.FrameType;
import io.roost.protocol.wire.Frames;
import io.roost.protocol.wire.Query;
import io.roost.protocol.wire.Request;
import io.roost.protocol.wire.Requests;
import io.roost.query.admission.Budget;
import io.roost.query.memory.MemoryPlan;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The deadlines and heap charges of requests whose pointer reads do not end. */
@Timeout(60)
class WaitingRequestTest {
  private static final long MIB = 1 << 20;

  private final ReaderFleet fleet = new ReaderFleet();
  private final CompletableFuture<Boolean> pointerReads = new CompletableFuture<>();

  @AfterEach
  void stopFleet() {
    pointerReads.complete(true);
    fleet.close();
  }

  @Test
  void httpAndNativeChecksEndAtTheirDeadlines() throws Exception {
    ReaderServer reader = startStalledReader();
    try (var socket = new TextSocket(reader.getAddress())) {
      socket.sendText(
          """
          GET /v1/contains?q=even@latest&id=2 HTTP/1.1\r
          Roost-Timeout-Ms: 50\r
          Connection: close\r
          \r
          """);
      assertThat(socket.readRemainingLines()).startsWith("HTTP/1.1 429").contains("deadline");
    }
    try (var socket = connectNative(reader)) {
      sendRequest(socket, 1, Requests.createContains(createLatestQuery(), 2), 50);
      assertThat(readError(socket)).hasMessageContaining("deadline");
    }
    byte[] metrics = new DocumentedApi(reader, "").sendRequest("GET", "/metrics", "", 200).body();
    assertThat(new String(metrics, UTF_8)).contains("roost_request_timeouts_total 2");
  }

  @Test
  void countsAreChargedForTheirRangesWhileTheyWaitForVersions() throws Exception {
    List<IdRange> ranges =
        LongStream.range(0, Frames.MAX_RANGE_COUNT).mapToObj(id -> new IdRange(id, id)).toList();
    try (var socket = connectNative(startStalledReader())) {
      for (int requestId = 1; requestId <= 4; requestId++) {
        sendRequest(socket, requestId, Requests.createCount(createLatestQuery(), ranges), 60_000);
      }
      assertThat(readError(socket)).hasMessageContaining("pending_scans");
    }
  }

  @Test
  void aPageIsChargedForOneIdInEachChunk() throws Exception {
    ReaderServer reader = startStalledReader();
    Budget pages = reader.getServices().admission().getScanBudgets().unsentPages();
    try (var socket = new TextSocket(reader.getAddress())) {
      socket.sendText("GET /v1/members?q=even@latest&limit=50000 HTTP/1.1\r\nHost: a\r\n\r\n");
      waitUntil(() -> pages.getUsedBytes() > 0);
      assertThat(pages.getUsedBytes()).isEqualTo(6 * 50_000);
    }
  }

  @Test
  void openConnectionsShrinkTheBudgetsOfAFullHeap() throws Exception {
    ReaderSettings usual = ReaderFleet.createSettings(new ConnectionOptions("", null), null);
    // The budgets of this heap exceed it by 10 MiB, which the scans' cover.
    MemoryPlan memory = MemoryPlan.create(512 * MIB, 72 * MIB, 12 * MIB, 16 * MIB);
    ReaderServer reader =
        fleet.startReader(
            new ReaderSettings(
                usual.listenAddress(), null, null, "", memory, 1, usual.peerOptions(), null));
    Budget pending = reader.getServices().admission().getScanBudgets().pending();
    waitUntil(() -> pending.getLimitBytes() < memory.getScanHeapBytes() / 8);
    long idleLimitBytes = pending.getLimitBytes();

    List<Socket> sockets = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      sockets.add(connectNative(reader));
    }
    waitUntil(() -> pending.getLimitBytes() < idleLimitBytes - 10_000);
    for (Socket socket : sockets) {
      socket.close();
    }
    waitUntil(() -> pending.getLimitBytes() > idleLimitBytes - 1000);
  }

  private ReaderServer startStalledReader() {
    ReaderServer reader = fleet.startReader();
    fleet.storeHook =
        key -> {
          if (key.startsWith("pointers/")) {
            pointerReads.join();
          }
        };
    return reader;
  }

  private static Query createLatestQuery() {
    return Query.withMinimumVersions("even@latest");
  }

  private static Socket connectNative(ReaderServer reader) throws IOException {
    var socket = new Socket(InetAddress.getLoopbackAddress(), reader.getAddress().port());
    socket.setSoTimeout(20_000);
    sendRequest(socket, 0, Requests.createHello(""), 60_000);
    readPayload(socket, FrameType.REPLY);
    return socket;
  }

  private static void sendRequest(
      Socket socket, int requestId, Request<?> request, int timeoutMillis) throws IOException {
    ByteBuf output = Unpooled.buffer();
    var context = RequestContext.of(new Deadline(timeoutMillis * 1_000_000L), RequestClass.CHECK);
    Frames.writeRequest(output, requestId, request, context, 0);
    output.readBytes(socket.getOutputStream(), output.readableBytes());
  }

  private static RoostException readError(Socket socket) throws IOException {
    RoostException error = Requests.readError(readPayload(socket, FrameType.ERROR));
    assertThat(error.getCode()).isEqualTo(ErrorCode.OVERLOADED);
    return error;
  }

  private static ByteBuf readPayload(Socket socket, FrameType expectedType) throws IOException {
    InputStream input = socket.getInputStream();
    ByteBuf header = Unpooled.wrappedBuffer(input.readNBytes(Frames.HEADER_LENGTH));
    assertThat(Frames.getType(header, 0)).isEqualTo(expectedType);
    return Unpooled.wrappedBuffer(input.readNBytes((int) Frames.getPayloadLength(header, 0)));
  }
}
