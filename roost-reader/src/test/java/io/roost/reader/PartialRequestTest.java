package io.roost.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.wire.FrameType;
import io.roost.protocol.wire.Frames;
import io.roost.protocol.wire.Requests;
import java.io.IOException;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What becomes of a partial request when later ones exceed the buffer budget. */
@Timeout(120)
class PartialRequestTest {
  private static final int STALLED_REQUEST_COUNT = 50;
  private static final String PARTIAL_ECHO =
      "*2\r\n$4\r\nECHO\r\n$300000\r\n" + "x".repeat(250_000);

  private final ReaderFleet fleet = new ReaderFleet();
  private final HostPort address = fleet.startReader().getAddress();
  private final List<AutoCloseable> sockets = new ArrayList<>();

  @AfterEach
  void closeResources() throws Exception {
    fleet.close();
    for (AutoCloseable socket : sockets) {
      socket.close();
    }
  }

  @Test
  void refusesRespCommandAndKeepsItsConnection() throws Exception {
    TextSocket first = stallRequests(PARTIAL_ECHO);
    assertThat(first.readLine()).startsWith("-TRYAGAIN overloaded retry_after_ms=");
    assertThat(sendText("").executeCommand("GETBIT", "even", "2")).isEqualTo(":1");
    first.sendText("x".repeat(50_000) + "\r\n");
    assertThat(first.executeCommand("GETBIT", "even", "2")).isEqualTo(":1");
  }

  @Test
  void evictsNoSmallRequest() throws Exception {
    TextSocket small = sendText("PING\r\n*3\r\n$6\r\nGETBIT\r\n");
    assertThat(small.readLine()).isEqualTo("+PONG");
    assertThat(stallRequests(PARTIAL_ECHO).readLine()).startsWith("-TRYAGAIN");
    small.sendText("$4\r\neven\r\n$1\r\n2\r\n");
    assertThat(small.readLine()).isEqualTo(":1");
  }

  @Test
  void chargesHttpRequestsForTheirParsedHeaders() throws Exception {
    assertThat(stallRequests("GET / HTTP/1.1\r\n" + "a:b\r\n".repeat(1500)).readLine())
        .startsWith("HTTP/1.1 429");
  }

  @Test
  void refusesNativeRequestAndKeepsItsConnection() throws Exception {
    int sentBytes = 250_000;
    ByteBuf requests = Unpooled.buffer();
    Frames.writeRequest(requests, 1, Requests.createHello(""));
    Frames.writeRequest(requests, 2, Requests.createPeerMessage(new byte[300_000]));
    Frames.writeRequest(requests, 3, Requests.PING);
    for (int index = 0; index < STALLED_REQUEST_COUNT; index++) {
      var socket = new Socket(address.host(), address.port());
      sockets.add(socket);
      socket.setSoTimeout(60_000);
      requests.getBytes(0, socket.getOutputStream(), sentBytes);
      readPayload(socket, FrameType.REPLY, 1);
    }
    var first = (Socket) sockets.getFirst();
    assertThat(Requests.readError(readPayload(first, FrameType.ERROR, 2)).getCode())
        .isEqualTo(ErrorCode.OVERLOADED);
    requests.getBytes(sentBytes, first.getOutputStream(), requests.writerIndex() - sentBytes);
    readPayload(first, FrameType.REPLY, 3);
  }

  private static ByteBuf readPayload(Socket socket, FrameType expectedType, int expectedRequestId)
      throws IOException {
    var input = socket.getInputStream();
    ByteBuf header = Unpooled.wrappedBuffer(input.readNBytes(Frames.HEADER_LENGTH));
    assertThat(Frames.getType(header, 0)).isEqualTo(expectedType);
    assertThat(Frames.getRequestId(header, 0)).isEqualTo(expectedRequestId);
    return Unpooled.wrappedBuffer(input.readNBytes((int) Frames.getPayloadLength(header, 0)));
  }

  /** Sends {@code partialRequest} on many connections, and returns the first. */
  private TextSocket stallRequests(String partialRequest) throws IOException {
    TextSocket first = sendText(partialRequest);
    for (int index = 1; index < STALLED_REQUEST_COUNT; index++) {
      sendText(partialRequest);
    }
    return first;
  }

  private TextSocket sendText(String text) throws IOException {
    var socket = new TextSocket(address);
    sockets.add(socket);
    socket.sendText(text);
    return socket;
  }
}
