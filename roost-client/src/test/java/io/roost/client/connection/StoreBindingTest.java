package io.roost.client.connection;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.roost.protocol.wire.Frames;
import io.roost.protocol.wire.ReplyWriter;
import io.roost.protocol.wire.Requests;
import java.util.List;
import org.junit.jupiter.api.Test;

class StoreBindingTest {
  private static final List<String> FINGERPRINT = List.of("ffffffff00000001-url");

  @Test
  void aClientWithAFingerprintUsesOlderReadersOfItsUrl() {
    var binding = new StoreBinding();
    assertThat(binding.bindOrDescribeMismatch(FINGERPRINT, true)).isNull();

    assertThat(binding.bindOrDescribeMismatch(List.of(), false)).isNull();
    assertThat(binding.bindOrDescribeMismatch(List.of("1234-url"), false)).isNull();
    assertThat(binding.bindOrDescribeMismatch(List.of("1234-other"), false)).isNotNull();
    assertThat(binding.bindOrDescribeMismatch(List.of(), true)).isNotNull();
    assertThat(binding.bindOrDescribeMismatch(List.of("ffffffff00000002-url"), true)).isNotNull();
  }

  @Test
  void anOlderClientGetsNoFingerprintToBindTo() {
    ByteBuf reply = Unpooled.buffer();
    new ReplyWriter(() -> 0).writeHello(reply, 0, FINGERPRINT);
    reply.skipBytes(Frames.HEADER_LENGTH);

    assertThat(Requests.readStoreIds(reply)).isEmpty();
    assertThat(Requests.readStoreIds(reply)).isEqualTo(FINGERPRINT);
  }
}
