package io.roost.reader.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.roost.cache.WarmHint;
import io.roost.protocol.ErrorCode;
import io.roost.protocol.HostPort;
import io.roost.protocol.RoostException;
import io.roost.protocol.wire.Frames;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.provider.MethodSource;

class PeerMessageTest {
  private static final WarmHint HINT = new WarmHint("s".repeat(128), 32_768, 65_535, 65_535, 0.5f);

  static List<byte[]> createSeedInputs() {
    return List.of(createMessage(0).encode(), createMessage(2).encode());
  }

  @Test
  void decodesWhatItEncodes() {
    assertThat(PeerMessage.decode(createMessage(3).encode())).isEqualTo(createMessage(3));
  }

  @Test
  void dropsTheLastHintsToFitOneFrame() {
    byte[] encoded = createMessage(100_000).encode();
    assertThat(encoded.length).isLessThanOrEqualTo(Frames.MAX_REQUEST_PAYLOAD_LENGTH);
    assertThat(PeerMessage.decode(encoded).hints()).hasSizeGreaterThan(4000).allMatch(HINT::equals);
  }

  @MethodSource("createSeedInputs")
  @FuzzTest(maxDuration = "1m")
  void decodesOrRefusesAnyInput(byte[] input) {
    try {
      PeerMessage message = PeerMessage.decode(input);
      assertThat(PeerMessage.decode(message.encode()).hints()).isEqualTo(message.hints());
    } catch (RoostException refusal) {
      assertThat(refusal.getCode()).isEqualTo(ErrorCode.INVALID_ARGUMENT);
    }
  }

  private static PeerMessage createMessage(int hintCount) {
    Registration sender = new Registration(HostPort.parse("127.0.0.1:7400"), -1);
    return new PeerMessage(
        PeerMessage.Type.HAND_OVER,
        sender,
        "reader-1",
        MemberState.DRAINING,
        Collections.nCopies(hintCount, HINT));
  }
}
