package io.roost.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.roost.protocol.Expression;
import io.roost.protocol.wire.Frames;
import io.roost.protocol.wire.Query;
import io.roost.protocol.wire.Request;
import io.roost.protocol.wire.Requests;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class MergedCheckFrameTest {
  private final Map<Integer, ByteBuf> payloadsByRequestId = new HashMap<>();

  @ParameterizedTest
  @ValueSource(strings = {"opted-out OR even", "opted-out@latest OR even"})
  void answersCachedIdsWhileOthersWaitForTheStore(String expression) throws IOException {
    var storeAvailability = new CompletableFuture<Boolean>();
    try (var fleet = new ReaderFleet();
        var socket =
            new Socket(InetAddress.getLoopbackAddress(), fleet.startReader().getAddress().port())) {
      fleet.storeHook =
          key -> {
            if (key.contains("/even")) {
              storeAvailability.join();
            }
          };
      var single = Requests.createContains(Query.withMinimumVersions("opted-out"), 6);
      sendRequest(socket, 0, Requests.createHello(""));
      sendRequest(socket, 1, single);
      readPayload(socket, 1);

      var merged = Requests.createMergedChecks(Query.withMinimumVersions(expression), 6, 7, 8, 12);
      var other = Requests.createMergedChecks(Query.withMinimumVersions(expression), 10, 6);
      // In one write, so that the reader probes the frames together.
      ByteBuf output = Unpooled.buffer();
      Frames.writeRequest(output, 20, other);
      Frames.writeRequest(output, 2, single);
      Frames.writeRequest(output, 10, merged);
      output.readBytes(socket.getOutputStream(), output.readableBytes());
      assertThat(other.readReply(readPayload(socket, 20)).getValue())
          .containsExactly(Expression.UNKNOWN, Expression.TRUE);
      assertThat(single.readReply(readPayload(socket, 2)).getValue()).containsExactly(true);
      byte[] answers = merged.readReply(readPayload(socket, 10)).getValue();
      storeAvailability.complete(true);

      assertThat(answers)
          .containsExactly(
              Expression.TRUE, Expression.UNKNOWN, Expression.UNKNOWN, Expression.TRUE);
      assertThat(single.readReply(readPayload(socket, 21)).getValue()).containsExactly(true);
      assertThat(single.readReply(readPayload(socket, 12)).getValue()).containsExactly(false);
      assertThat(single.readReply(readPayload(socket, 13)).getValue()).containsExactly(true);
    }
  }

  private static void sendRequest(Socket socket, int requestId, Request<?> request)
      throws IOException {
    ByteBuf output = Unpooled.buffer();
    Frames.writeRequest(output, requestId, request);
    output.readBytes(socket.getOutputStream(), output.readableBytes());
  }

  private ByteBuf readPayload(Socket socket, int requestId) throws IOException {
    while (!payloadsByRequestId.containsKey(requestId)) {
      ByteBuf header =
          Unpooled.wrappedBuffer(socket.getInputStream().readNBytes(Frames.HEADER_LENGTH));
      byte[] payload = socket.getInputStream().readNBytes((int) Frames.getPayloadLength(header, 0));
      payloadsByRequestId.put(Frames.getRequestId(header, 0), Unpooled.wrappedBuffer(payload));
    }
    return payloadsByRequestId.get(requestId);
  }
}
