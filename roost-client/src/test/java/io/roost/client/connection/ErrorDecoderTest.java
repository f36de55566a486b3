package io.roost.client.connection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.Frames;
import io.roost.protocol.wire.ReplyWriter;
import org.junit.jupiter.api.Test;

class ErrorDecoderTest {
  @Test
  void sharesARefusalOnlyWithAnEqualPayload() {
    ByteBuf refusal = Unpooled.buffer();
    new ReplyWriter(() -> 0, () -> false)
        .writeError(refusal, 1, new RoostException(ErrorCode.OVERLOADED, "full"));
    refusal.skipBytes(Frames.HEADER_LENGTH);
    var decoder = new ErrorDecoder();
    RoostException first = decoder.decodeError(refusal.slice());

    for (int i = 0; i < 2; i++) {
      assertThatThrownBy(() -> decoder.decodeError(refusal.slice(refusal.readerIndex(), 2)))
          .isInstanceOf(IndexOutOfBoundsException.class);
    }

    assertThat(decoder.decodeError(refusal.slice())).isSameAs(first);
  }
}
