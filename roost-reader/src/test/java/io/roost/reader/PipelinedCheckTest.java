package io.roost.reader;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.roost.protocol.wire.FrameType;
import io.roost.protocol.wire.Frames;
import io.roost.protocol.wire.Query;
import io.roost.protocol.wire.Requests;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class PipelinedCheckTest {
  private static final List<String> EXPRESSIONS =
      List.of("even", "even", "triple", "even AND triple", "misspelt");

  /** The first round misses, and the later ones are answered from the cache. */
  @Test
  void everyNativeCheckOfOneWriteGetsItsOwnAnswer() throws IOException {
    try (var fleet = new ReaderFleet();
        var socket =
            new Socket(InetAddress.getLoopbackAddress(), fleet.startReader().getAddress().port())) {
      ByteBuf output = Unpooled.buffer();
      Frames.writeRequest(output, 0, Requests.createHello(""));
      for (int round = 0; round < 3; round++) {
        Map<Integer, String> expected = new HashMap<>(round == 0 ? Map.of(0, "other") : Map.of());
        for (int id = 1; id <= 400; id++) {
          if (id % 150 == 0) {
            Frames.writeRequest(output, id, Requests.PING);
            expected.put(id, "other");
            continue;
          }
          String text = EXPRESSIONS.get(id % EXPRESSIONS.size());
          Frames.writeRequest(
              output, id, Requests.createContains(Query.withMinimumVersions(text), id));
          int divisor = (text.contains("even") ? 2 : 1) * (text.contains("triple") ? 3 : 1);
          expected.put(id, text.equals("misspelt") ? "error" : String.valueOf(id % divisor == 0));
        }
        output.readBytes(socket.getOutputStream(), output.readableBytes());
        assertThat(readReplies(socket.getInputStream(), expected.size())).isEqualTo(expected);
      }
    }
  }

  private static Map<Integer, String> readReplies(InputStream input, int count) throws IOException {
    Map<Integer, String> replies = new HashMap<>();
    for (int i = 0; i < count; i++) {
      ByteBuf header = Unpooled.wrappedBuffer(input.readNBytes(Frames.HEADER_LENGTH));
      byte[] payload = input.readNBytes((int) Frames.getPayloadLength(header, 0));
      int requestId = Frames.getRequestId(header, 0);
      if (Frames.getType(header, 0) == FrameType.ERROR) {
        replies.put(requestId, "error");
      } else {
        replies.put(
            requestId,
            requestId % 150 == 0 ? "other" : String.valueOf(payload[payload.length - 1] == 1));
      }
    }
    return replies;
  }
}
